package dev.pmesh.protocol.tls;

import dev.pmesh.protocol.internal.link.Revoked;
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
    checkClient(chain, authType, null);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClient(chain, authType, socket);
    neverResume(socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClient(chain, authType, engine);
    neverResume(engine);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkServer(chain, authType, null);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServer(chain, authType, socket);
    neverResume(socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServer(chain, authType, engine);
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

  private void checkClient(X509Certificate[] chain, String authType, @Nullable Object connection)
      throws CertificateException {
    material.get().authorities().checkClientTrusted(chain, authType);
    checkIdentity(chain[0]);
    Revoked.admit(chain[0], connection);
  }

  private void checkServer(X509Certificate[] chain, String authType, @Nullable Object connection)
      throws CertificateException {
    material.get().authorities().checkServerTrusted(chain, authType);
    checkIdentity(chain[0]);
    Revoked.admit(chain[0], connection);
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
