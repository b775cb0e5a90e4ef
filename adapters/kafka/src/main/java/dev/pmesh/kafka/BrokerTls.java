package dev.pmesh.kafka;

import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.KafkaAdapterMark;
import dev.pmesh.protocol.tls.KafkaTls;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.security.auth.SslEngineFactory;

/** TLS for Kafka clients. Public only so that Kafka can create it. */
public final class BrokerTls extends KafkaTls implements SslEngineFactory {
  private boolean marked;

  public BrokerTls() {}

  @Override
  protected void configure(Credentials own, Map<String, ?> settings) {
    marked = settings.get(Clients.PROOF) == Clients.Proof.MARK;
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String hostNameCheck) {
    SSLEngine engine = super.createClientSslEngine(host, port, hostNameCheck);
    if (marked) {
      KafkaAdapterMark.putOn(engine);
    }
    return engine;
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    throw new UnsupportedOperationException("these settings are for clients");
  }
}
