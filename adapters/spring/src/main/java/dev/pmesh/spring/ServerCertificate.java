package dev.pmesh.spring;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509KeyManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.boot.ssl.DefaultSslBundleRegistry;
import org.springframework.boot.ssl.SslBundle;
import org.springframework.boot.ssl.SslBundles;
import org.springframework.boot.ssl.SslStoreBundle;

/**
 * The service's certificate and authorities as a bundle, which Boot's server reloads on a change.
 */
final class ServerCertificate implements AutoCloseable {
  static final String BUNDLE = "pmesh";

  private static final Logger LOG = LoggerFactory.getLogger(ServerCertificate.class);
  private static final int LOOK_MILLIS = 250;

  private final Credentials own;
  private final X509KeyManager keys;
  private final DefaultSslBundleRegistry bundles;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-certificate").build());
  private Material served;

  private record Material(String alias, List<X509Certificate> authorities) {}

  ServerCertificate(Credentials own) {
    this.own = own;
    this.keys = own.keyManager();
    this.served = newest();
    this.bundles = new DefaultSslBundleRegistry(BUNDLE, bundle(served));
    var unused =
        timer.scheduleWithFixedDelay(this::follow, LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  SslBundles bundles() {
    return bundles;
  }

  private void follow() {
    try {
      Material now = newest();
      if (!now.equals(served)) {
        bundles.updateBundle(BUNDLE, bundle(now));
        served = now;
      }
    } catch (RuntimeException e) {
      LOG.warn("The web server could not take up its new certificate, and tries again", e);
    }
  }

  private Material newest() {
    return new Material(
        keys.chooseServerAlias("", null, null), List.of(own.trustManager().getAcceptedIssuers()));
  }

  private SslBundle bundle(Material material) {
    try {
      KeyStore identity = emptyStore();
      identity.setKeyEntry(
          BUNDLE,
          keys.getPrivateKey(material.alias),
          new char[0],
          keys.getCertificateChain(material.alias));
      KeyStore trusted = emptyStore();
      for (X509Certificate authority : material.authorities) {
        trusted.setCertificateEntry("authority-" + trusted.size(), authority);
      }
      return SslBundle.of(SslStoreBundle.of(identity, "", trusted));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot use the credentials in " + own.dir(), e);
    }
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
