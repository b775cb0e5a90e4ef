package dev.pmesh.protocol.tls;

import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/** One reading of a credentials folder. */
record KeyMaterial(PrivateKey key, List<X509Certificate> chain, X509TrustManager authorities) {

  static KeyMaterial read(Path caFile, Path certFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    for (X509Certificate authority : certificates(caFile)) {
      trusted.setCertificateEntry("authority-" + trusted.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trusted);
    List<X509Certificate> chain = certificates(certFile);
    KeyMaterial material =
        new KeyMaterial(
            KeyFile.read(keyFile, chain.get(0).getPublicKey()),
            chain,
            (X509TrustManager) factory.getTrustManagers()[0]);
    if (!material.keyFitsCertificate()) {
      throw new GeneralSecurityException(keyFile + " is not the key of " + certFile);
    }
    return material;
  }

  /** They do not fit in the middle of a renewal, which replaces one file after the other. */
  private boolean keyFitsCertificate() throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(chain.get(0).getPublicKey());
    return signature.verify(signed);
  }

  private static List<X509Certificate> certificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> certificates = List.of(CertificateUtils.getX509Certificates(in));
      if (certificates.isEmpty()) {
        throw new GeneralSecurityException(file + " holds no certificate");
      }
      return certificates;
    }
  }

  /** The first end of a certificate that the holder needs, among those that are near it. */
  Optional<Instant> nearingEnd(Instant now) {
    X500Principal issuer = chain.get(chain.size() - 1).getIssuerX500Principal();
    Optional<X509Certificate> authority =
        Stream.of(authorities.getAcceptedIssuers())
            .filter(certificate -> certificate.getSubjectX500Principal().equals(issuer))
            .max(Comparator.comparing(X509Certificate::getNotAfter));
    return Stream.concat(chain.stream(), authority.stream())
        .filter(certificate -> isNearItsEnd(certificate, now))
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder());
  }

  /** A month of a year. Automatic renewals come earlier, so those that work cause no warning. */
  private static boolean isNearItsEnd(X509Certificate certificate, Instant now) {
    Instant end = certificate.getNotAfter().toInstant();
    Duration life = Duration.between(certificate.getNotBefore().toInstant(), end);
    return now.isAfter(end.minus(life.dividedBy(12)));
  }

  Identity identity() {
    return Identity.of(chain.get(0));
  }
}
