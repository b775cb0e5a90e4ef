package dev.pmesh.kafka;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.KafkaAdapterMark;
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
 * TLS for Kafka clients, which accepts only a store as a broker. Kafka's own check of the host name
 * would also accept any service on the same machine. Public only so that Kafka can create it.
 */
public final class BrokerTls implements SslEngineFactory {
  static final String CREDENTIALS = "pmesh.credentials";
  static final String PROOF = "pmesh.proof";

  /** How one of the adapter's clients shows that it is one. No text in a setting stands for it. */
  enum Proof {
    /** The service's own certificate, with the {@link KafkaAdapterMark}. */
    MARK,
    /** A certificate that only adapters use. */
    CERTIFICATE
  }

  private @Nullable SSLContext context;
  private boolean marked;

  public BrokerTls() {}

  @Override
  public void configure(Map<String, ?> settings) {
    Path folder = Path.of(String.valueOf(settings.get(CREDENTIALS)));
    context = Credentials.load(folder).sslContext(peer -> peer.role() == Role.STORE);
    marked = settings.get(PROOF) == Proof.MARK;
  }

  @Override
  public SSLEngine createClientSslEngine(String host, int port, String hostNameCheck) {
    SSLEngine engine = Objects.requireNonNull(context).createSSLEngine(host, port);
    engine.setUseClientMode(true);
    if (marked) {
      KafkaAdapterMark.putOn(engine);
    }
    return engine;
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    throw new UnsupportedOperationException("these settings are for clients");
  }

  /** Credentials pick up replaced files by themselves. */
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
