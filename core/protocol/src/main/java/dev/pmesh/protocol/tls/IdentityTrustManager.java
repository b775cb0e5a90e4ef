package dev.pmesh.protocol.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Validates the peer's chain, then judges the peer by its identity in place of its address. It is
 * not asked about a resumed session, so it lets none be resumed.
 */
final class IdentityTrustManager extends X509ExtendedTrustManager {
  private final Supplier<KeyMaterial> material;
  private final Predicate<Identity> accepted;

  IdentityTrustManager(Supplier<KeyMaterial> material, Predicate<Identity> accepted) {
    this.material = material;
    this.accepted = accepted;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    material.get().authorities().checkClientTrusted(chain, authType);
    checkIdentity(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
    neverResume(socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
    neverResume(engine);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    material.get().authorities().checkServerTrusted(chain, authType);
    checkIdentity(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
    neverResume(socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
    neverResume(engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return material.get().authorities().getAcceptedIssuers();
  }

  private static void neverResume(@Nullable Socket socket) {
    if (socket instanceof SSLSocket tls) {
      neverResume(tls.getHandshakeSession());
    }
  }

  /** Netty's native engines ignore this, and {@link FullHandshakes} sees to them. */
  private static void neverResume(@Nullable SSLEngine engine) {
    if (engine != null) {
      neverResume(engine.getHandshakeSession());
    }
  }

  /** The connection goes on. */
  private static void neverResume(@Nullable SSLSession session) {
    if (session != null) {
      session.invalidate();
    }
  }

  private void checkIdentity(X509Certificate certificate) throws CertificateException {
    Identity peer;
    try {
      peer = Identity.of(certificate);
    } catch (IllegalArgumentException e) {
      throw new CertificateException(e.getMessage(), e);
    }
    if (!accepted.test(peer)) {
      throw new CertificateException("the peer is " + peer + ", which is not expected here");
    }
  }
}
