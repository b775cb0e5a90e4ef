package dev.pmesh.protocol.tls;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder with {@code ca.pem}, {@code cert.pem} and {@code key.pem}, or with their like from
 * cert-manager or SPIFFE. Handshakes pick up replaced files within two seconds, so certificates
 * rotate without a restart.
 */
public final class Credentials {
  /** Where a renewal keeps the new certificate until its key is in place. */
  public static final String NEXT_CERTIFICATE = "cert.next.pem";

  private static final Logger log = LoggerFactory.getLogger(Credentials.class);

  private final Path dir;
  private final FileNames names;
  private final Map<String, Path> keyCopies = new HashMap<>();
  private final Identity identity;
  private final Supplier<KeyMaterial> material =
      Suppliers.memoizeWithExpiration(this::reread, Duration.ofSeconds(2));
  private volatile KeyMaterial lastGood;

  private Credentials(Path dir) throws IOException, GeneralSecurityException {
    this.dir = dir.toAbsolutePath();
    this.names = FileNames.in(dir);
    this.lastGood = readFinishingRenewal();
    Instant end = lastGood.chain().get(0).getNotAfter().toInstant();
    if (end.isBefore(Instant.now())) {
      throw new CertificateExpiredException(certFile() + " expired at " + end);
    }
    this.identity = lastGood.identity();
  }

  /**
   * Reads a folder.
   *
   * @throws IllegalArgumentException if a file is missing or unreadable, or the certificate has
   *     expired
   */
  public static Credentials load(Path dir) {
    try {
      return new Credentials(dir);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("no credentials: " + e.getFile() + " is missing", e);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot read the credentials in " + dir + ": " + e, e);
    }
  }

  public Identity identity() {
    return identity;
  }

  /** The one that handshakes show now. */
  public X509Certificate certificate() {
    return material.get().chain().get(0);
  }

  public Path dir() {
    return dir;
  }

  public Path caFile() {
    return dir.resolve(names.authorities());
  }

  public Path certFile() {
    return dir.resolve(names.certificate());
  }

  public Path keyFile() {
    return dir.resolve(names.key());
  }

  /**
   * The key as PostgreSQL's clients take it: in PKCS#8, and for its owner alone. A mounted key is
   * often neither, and then this is a copy that lasts as long as the process.
   */
  public synchronized Path privateKeyFile() {
    String text = KeyFile.text(reread().key());
    try {
      if (PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile())).endsWith("------")
          && Files.readString(keyFile(), StandardCharsets.ISO_8859_1).equals(text)) {
        return keyFile();
      }
      Path copy = keyCopies.get(text);
      if (copy == null || !Files.exists(copy)) {
        copy = Files.writeString(Files.createTempFile("pmesh-key", ".pem"), text);
        copy.toFile().deleteOnExit();
        keyCopies.put(text, copy);
      }
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + keyFile() + ": " + e, e);
    }
  }

  /** When they expire, if the certificate or its authority is in the last twelfth of its life. */
  public Optional<Instant> nearingEnd() {
    return material.get().nearingEnd(Instant.now());
  }

  public X509ExtendedKeyManager keyManager() {
    return new SoleKeyManager(material);
  }

  /** Trusts every identity that the authority issued. The caller must then judge the peer. */
  public X509ExtendedTrustManager trustManager() {
    return trustManager(peer -> true);
  }

  /** Fails the handshake with any other peer than the accepted ones. */
  public X509ExtendedTrustManager trustManager(Predicate<Identity> accepted) {
    return new IdentityTrustManager(material, accepted);
  }

  public SSLContext sslContext(Predicate<Identity> accepted) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {keyManager()}, new TrustManager[] {trustManager(accepted)}, null);
      // Under TLS 1.3 the JDK can resume even an invalidated session. But it neither gives nor
      // keeps a ticket if its cache would outlast the seven days which that protocol allows.
      int tooLong = (int) Duration.ofDays(8).toSeconds();
      context.getClientSessionContext().setSessionTimeout(tooLong);
      context.getServerSessionContext().setSessionTimeout(tooLong);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM has no TLS 1.3", e);
    }
  }

  /** A renewal that was cut short may have replaced the key, and not yet the certificate. */
  private KeyMaterial readFinishingRenewal() throws IOException, GeneralSecurityException {
    try {
      return KeyMaterial.read(caFile(), certFile(), keyFile());
    } catch (NoSuchFileException | GeneralSecurityException unfit) {
      Path next = dir.resolve(NEXT_CERTIFICATE);
      try {
        var unused = KeyMaterial.read(caFile(), next, keyFile());
        Files.move(next, certFile(), StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException | GeneralSecurityException noRenewal) {
        log.debug("No renewal to finish in {}", dir, noRenewal);
      }
      return KeyMaterial.read(caFile(), certFile(), keyFile());
    }
  }

  private KeyMaterial reread() {
    try {
      KeyMaterial fresh = KeyMaterial.read(caFile(), certFile(), keyFile());
      if (!fresh.identity().equals(identity)) {
        throw new GeneralSecurityException("the new certificate names " + fresh.identity());
      }
      lastGood = fresh;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      log.warn("Keeping the loaded credentials of {}: {}", identity, e.toString());
    }
    return lastGood;
  }
}
