package dev.pmesh.protocol.tls;

import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The part of Kafka's {@code SslEngineFactory} that brokers and their clients share. It follows a
 * credentials folder, and accepts only a store as a broker: Kafka's own check of the host name
 * would also accept any service on the same machine.
 */
public abstract class KafkaTls {
  /** The setting that names the folder. */
  public static final String CREDENTIALS = "pmesh.credentials";

  private @Nullable SSLContext toBrokers;

  protected KafkaTls() {}

  /** Takes what else is needed from the settings. */
  protected abstract void configure(Credentials own, Map<String, ?> settings);

  public final void configure(Map<String, ?> settings) {
    Credentials own = Credentials.load(Path.of(String.valueOf(settings.get(CREDENTIALS))));
    toBrokers = own.sslContext(peer -> peer.role() == Role.STORE);
    configure(own, settings);
  }

  public SSLEngine createClientSslEngine(String host, int port, String hostNameCheck) {
    SSLEngine engine = Objects.requireNonNull(toBrokers).createSSLEngine(host, port);
    engine.setUseClientMode(true);
    return forKafka(engine);
  }

  /** The same engine, made to send each of Kafka's messages in few packets. */
  protected static SSLEngine forKafka(SSLEngine engine) {
    return new WholeMessages(engine);
  }

  /** Credentials pick up replaced files by themselves. */
  public final boolean shouldBeRebuilt(Map<String, Object> settings) {
    return false;
  }

  public final Set<String> reconfigurableConfigs() {
    return Set.of();
  }

  public final @Nullable KeyStore keystore() {
    return null;
  }

  public final @Nullable KeyStore truststore() {
    return null;
  }

  public final void close() {}
}
