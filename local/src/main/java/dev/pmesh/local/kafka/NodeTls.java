package dev.pmesh.local.kafka;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/**
 * A node's TLS, which follows its credentials folder. Kafka's own reads a certificate and its
 * authorities once. Public only so that Kafka can create it.
 */
public final class NodeTls implements SslEngineFactory {
  static final String CREDENTIALS = "pmesh.credentials";

  private @Nullable SSLContext toPeers;
  private @Nullable SSLContext fromAnyone;

  public NodeTls() {}

  @Override
  public void configure(Map<String, ?> settings) {
    Credentials own = Credentials.load(Path.of(String.valueOf(settings.get(CREDENTIALS))));
    toPeers = own.sslContext(peer -> peer.role() == Role.STORE);
    fromAnyone = own.sslContext(client -> true);
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String hostNameCheck) {
    SSLEngine engine = Objects.requireNonNull(toPeers).createSSLEngine(host, port);
    engine.setUseClientMode(true);
    return engine;
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    SSLEngine engine = Objects.requireNonNull(fromAnyone).createSSLEngine(host, port);
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    return engine;
  }

  @Override
  public boolean shouldBeRebuilt(Map<String, Object> settings) {
    return false;
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return Set.of();
  }

  @Override
  public @Nullable KeyStore keystore() {
    return null;
  }

  @Override
  public @Nullable KeyStore truststore() {
    return null;
  }

  @Override
  public void close() {}
}
