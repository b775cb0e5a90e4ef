package dev.pmesh.stores.postgres;

import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import java.security.cert.X509Certificate;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** For the driver, which makes it by name: takes a server at any address, unless it is revoked. */
public final class UnlessRevoked implements HostnameVerifier {
  @Override
  public boolean verify(String host, SSLSession session) {
    try {
      return !Revoked.has(RevocationLists.key((X509Certificate) session.getPeerCertificates()[0]));
    } catch (SSLPeerUnverifiedException anonymous) {
      return false;
    }
  }
}
