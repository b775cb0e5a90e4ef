package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.pmesh.protocol.tls.Credentials;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.X509KeyManager;
import org.apache.catalina.util.CustomObjectInputStream;

/**
 * The attributes that a server must save while it has no lease. Nothing may go to a file's readers
 * then, so they are encrypted under the service's {@link SessionKey}, with their labels.
 *
 * <p>Format 1: the byte 1, a nonce of 12 bytes, and a serialized map under AES-GCM. Format 2, which
 * is the one written, has a new {@link Padlock} after the nonce. Its key is the one which that
 * shares with the service's.
 */
final class LockedAttributes {
  /** The attribute that stands for them in the file. */
  static final String NAME = "pmesh.locked";

  /** The attribute that has the service's padlock, in the file alone. */
  static final String PADLOCK = "pmesh.padlock";

  private static final byte FORMAT = 2;
  private static final int NONCE_END = 13;
  private static final int HEAD_BYTES = NONCE_END + Padlock.BYTES;
  private static final int TAG_BITS = 128;
  private static final SecureRandom NONCES = new SecureRandom();

  /** Tomcat loads sessions before it starts the filter, which would say whose they are. */
  private static final Set<Credentials> OWNERS =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private LockedAttributes() {}

  static void mayBeFor(Credentials service) {
    OWNERS.add(service);
  }

  static byte[] lock(Map<String, Object> attributes, byte[] padlock) throws IOException {
    ByteArrayOutputStream clear = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(clear)) {
      out.writeObject(new HashMap<>(attributes));
    }
    byte[] head = new byte[NONCE_END];
    byte[] secret = new byte[Padlock.BYTES];
    NONCES.nextBytes(head);
    NONCES.nextBytes(secret);
    head[0] = FORMAT;
    try {
      Cipher cipher = cipher(Cipher.ENCRYPT_MODE, Padlock.sharedKey(secret, padlock), head);
      return Bytes.concat(head, Padlock.of(secret), cipher.doFinal(clear.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt a session's attributes", e);
    }
  }

  /** Tries the keys that this process can derive, and any others given. */
  @SuppressWarnings("unchecked") // Only lock can have made it.
  static Map<String, Object> unlock(byte[] locked, ClassLoader application, byte[]... others)
      throws IOException, ClassNotFoundException {
    try (var in =
        new CustomObjectInputStream(
            new ByteArrayInputStream(decrypt(locked, others)), application)) {
      return (Map<String, Object>) in.readObject();
    }
  }

  private static byte[] decrypt(byte[] locked, byte[][] others) throws IOException {
    if (locked.length < HEAD_BYTES || locked[0] < 1 || locked[0] > FORMAT) {
      throw new IOException("they are damaged, or a later release saved them");
    }
    List<byte[]> keys = Lists.newArrayList(others);
    // No stream: the set's size counts owners that have been collected.
    OWNERS.forEach(owner -> keys.add(keyOf(owner)));
    for (byte[] key : keys) {
      try {
        return decryptWith(key, locked);
      } catch (GeneralSecurityException notThisKey) {
        // They may be those of another service in this process.
      }
    }
    throw new IOException("they are damaged, or neither this service nor the roots have their key");
  }

  private static byte[] decryptWith(byte[] secret, byte[] locked) throws GeneralSecurityException {
    int start = locked[0] == 1 ? NONCE_END : HEAD_BYTES;
    byte[] key =
        locked[0] == 1
            ? secret
            : Padlock.sharedKey(secret, Arrays.copyOfRange(locked, NONCE_END, start));
    return cipher(Cipher.DECRYPT_MODE, key, locked).doFinal(locked, start, locked.length - start);
  }

  static byte[] keyOf(Credentials service) {
    X509KeyManager keys = service.keyManager();
    byte[] secret = keys.getPrivateKey(keys.chooseServerAlias("", null, null)).getEncoded();
    return Hashing.hmacSha256(secret).hashString(NAME, UTF_8).asBytes();
  }

  private static Cipher cipher(int mode, byte[] key, byte[] head) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key, "AES"),
        new GCMParameterSpec(TAG_BITS, head, 1, NONCE_END - 1));
    return cipher;
  }
}
