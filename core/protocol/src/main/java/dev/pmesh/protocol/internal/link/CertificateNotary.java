package dev.pmesh.protocol.internal.link;

import com.google.protobuf.ByteString;
import dev.pmesh.protocol.internal.lease.Notary;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.SignedNotice;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509ExtendedKeyManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs with the key of a process's certificate. So a notice that is handed over is believed just
 * when its warden's own connection would be, and a revocation ends both.
 */
public final class CertificateNotary implements Notary {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateNotary.class);

  /** Nothing else that these keys sign begins so. */
  private static final byte[] PURPOSE = "pmesh lease notice\0".getBytes(StandardCharsets.US_ASCII);

  private final Credentials credentials;

  public CertificateNotary(Credentials credentials) {
    this.credentials = credentials;
  }

  @Override
  public SignedNotice sign(ByteString notice) {
    X509ExtendedKeyManager keys = credentials.keyManager();
    String alias = keys.chooseServerAlias("", null, null);
    PrivateKey key = keys.getPrivateKey(alias);
    try {
      Signature signature = signature(key);
      signature.initSign(key);
      feed(signature, notice);
      SignedNotice.Builder signed =
          SignedNotice.newBuilder()
              .setNotice(notice)
              .setSignature(ByteString.copyFrom(signature.sign()));
      for (X509Certificate certificate : keys.getCertificateChain(alias)) {
        signed.addCertificates(ByteString.copyFrom(certificate.getEncoded()));
      }
      return signed.build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with " + credentials.keyFile(), e);
    }
  }

  @Override
  public boolean isGenuine(SignedNotice signed) {
    try {
      X509Certificate[] chain = chain(signed);
      credentials
          .trustManager(signer -> signer.role() == Role.CONTROL)
          .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      Signature signature = signature(chain[0].getPublicKey());
      signature.initVerify(chain[0].getPublicKey());
      feed(signature, signed.getNotice());
      return signature.verify(signed.getSignature().toByteArray());
    } catch (GeneralSecurityException e) {
      LOG.warn("A peer handed over what no control node has signed: {}", e.toString());
      return false;
    }
  }

  private static X509Certificate[] chain(SignedNotice signed) throws CertificateException {
    if (signed.getCertificatesCount() == 0) {
      throw new CertificateException("it has no certificate");
    }
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    X509Certificate[] chain = new X509Certificate[signed.getCertificatesCount()];
    for (int i = 0; i < chain.length; i++) {
      chain[i] =
          (X509Certificate) factory.generateCertificate(signed.getCertificates(i).newInput());
    }
    return chain;
  }

  private static Signature signature(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
  }

  private static void feed(Signature signature, ByteString notice) throws GeneralSecurityException {
    signature.update(PURPOSE);
    signature.update(notice.toByteArray());
  }
}
