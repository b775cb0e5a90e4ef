package dev.pmesh.stores.kafka;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.KafkaTls;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/**
 * A node's TLS, which follows its credentials folder. Kafka's own reads a certificate and its
 * authorities once. Public only so that Kafka can create it.
 */
public final class NodeTls extends KafkaTls implements SslEngineFactory {
  private @Nullable SSLContext fromAnyone;

  public NodeTls() {}

  @Override
  protected void configure(Credentials own, Map<String, ?> settings) {
    fromAnyone = own.sslContext(client -> true);
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    SSLEngine engine = Objects.requireNonNull(fromAnyone).createSSLEngine(host, port);
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    return forKafka(engine);
  }
}
