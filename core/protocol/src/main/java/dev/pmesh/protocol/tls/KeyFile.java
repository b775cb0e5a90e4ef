package dev.pmesh.protocol.tls;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A private key in PEM. The JDK reads only PKCS#8, and cert-manager writes PKCS#1 and SEC1. */
final class KeyFile {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (RSA |EC )?PRIVATE KEY-----([\\w+/=\\s]+)-----END");
  private static final int SEQUENCE = 0x30;
  private static final int OCTETS = 0x04;
  private static final byte[] VERSION = {2, 1, 0};

  private KeyFile() {}

  /** The key whose public half is given. */
  static PrivateKey read(Path file, PublicKey half) throws IOException, GeneralSecurityException {
    if (!Set.of("RSA", "EC").contains(half.getAlgorithm())) {
      throw new GeneralSecurityException(
          "the key must be RSA or ECDSA, not " + half.getAlgorithm());
    }
    Matcher block = BLOCK.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (!block.find()) {
      throw new GeneralSecurityException(file + " holds no unencrypted key in PEM");
    }
    byte[] key = Base64.getMimeDecoder().decode(block.group(2));
    if (block.group(1) != null) {
      key = der(SEQUENCE, Bytes.concat(VERSION, algorithm(half), der(OCTETS, key)));
    }
    return KeyFactory.getInstance(half.getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(key));
  }

  /** As PKCS#8. */
  static String text(PrivateKey key) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(key.getEncoded());
    return "-----BEGIN PRIVATE KEY-----\n" + lines + "\n-----END PRIVATE KEY-----\n";
  }

  /** The first field of a public key's encoding, which is shorter than 128 bytes. */
  private static byte[] algorithm(PublicKey half) {
    byte[] whole = half.getEncoded();
    int start = 2 + (whole[1] < 0 ? whole[1] & 0x7f : 0);
    return Arrays.copyOfRange(whole, start, start + 2 + whole[start + 1]);
  }

  private static byte[] der(int tag, byte[] content) {
    int size = content.length;
    List<Integer> head =
        size < 0x80
            ? List.of(tag, size)
            : size < 0x100 ? List.of(tag, 0x81, size) : List.of(tag, 0x82, size >> 8, size);
    return Bytes.concat(Bytes.toArray(head), content);
  }
}
