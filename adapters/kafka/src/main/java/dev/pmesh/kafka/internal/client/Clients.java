package dev.pmesh.kafka.internal.client;

import com.google.common.base.Joiner;
import dev.pmesh.kafka.BrokerTls;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.SilentBrokers;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.KafkaAdapterMark;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serializer;

/**
 * Makes the clients of Kafka's that the adapter works through. They are the only ones of a service
 * that brokers answer, so none of them may reach application code.
 */
public record Clients(Map<String, Object> connection, Proof proof) {
  public static final String PROOF = "pmesh.proof";

  /** How one of the adapter's clients shows that it is one. No text in a setting stands for it. */
  public enum Proof {
    /** The service's own certificate, with the {@link KafkaAdapterMark}. */
    MARK,
    /** A certificate that only adapters use. */
    CERTIFICATE,
    /** The application's own settings, such as a SASL user's. */
    LOGIN
  }

  public Clients(Credentials credentials, String bootstrap, Proof proof) {
    this(withCertificate(credentials, bootstrap), proof);
  }

  /** The settings that connect to brokers which have the mesh's certificates. */
  public static Map<String, Object> withCertificate(Credentials credentials, String bootstrap) {
    return Map.of(
        CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG,
        bootstrap,
        CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
        "SSL",
        SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG,
        BrokerTls.class.getName(),
        BrokerTls.CREDENTIALS,
        credentials.dir().toString());
  }

  public String bootstrap() {
    return Joiner.on(',')
        .join(addresses(connection.getOrDefault(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, "")));
  }

  /**
   * Only the brokers that pmesh starts know the mark, and only those have the fix in
   * journal/bugs/lost-markers.md.
   *
   * @throws IllegalArgumentException naming the feature, on other brokers
   */
  public void requireTransactions(String feature) {
    if (!ClientVersion.IS_RECENT) {
      throw new IllegalArgumentException(
          feature
              + " needs transactions, and so kafka-clients 4.1 or later: under Spring Boot, set kafka.version");
    }
    if (proof != Proof.MARK) {
      throw new IllegalArgumentException(
          feature
              + " cannot be used on brokers that pmesh did not start: it needs transactions, and"
              + " unmodified Kafka can lose a committed one, or deliver an aborted one, when a"
              + " partition has no leader");
    }
  }

  /** Without the settings, which may hold a password. */
  @Override
  public String toString() {
    return "clients of " + bootstrap();
  }

  /** Takes the settings that {@link Overrides#ofProducer} gave. */
  public <V> KafkaProducer<byte[], V> producer(
      Map<String, ?> overrides, Serializer<byte[]> keys, Serializer<V> values) {
    Map<String, Object> settings = producerSettings(overrides);
    settings.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
    return SilentBrokers.leftBy(new KafkaProducer<>(proven(settings), keys, values));
  }

  public Map<String, Object> producerSettings(Map<String, ?> overrides) {
    return Overrides.over(KafkaSettings.producer(connection), overrides);
  }

  /** Takes the settings that {@link Overrides#ofConsumer} gave. */
  public Consumer<byte[], byte[]> member(
      String group,
      Map<String, ?> overrides,
      Deserializer<byte[]> keys,
      Deserializer<byte[]> values) {
    Map<String, Object> settings =
        Overrides.over(KafkaSettings.consumer(connection, group), overrides);
    // Positions decides instead.
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    return SilentBrokers.leftBy(new KafkaConsumer<>(proven(settings), keys, values));
  }

  /** A reader in no group, which fails where records have gone from under it. */
  public Consumer<byte[], byte[]> reader() {
    Map<String, Object> settings = KafkaSettings.reader(connection);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    // Closing waits for the last fetch.
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50);
    return SilentBrokers.leftBy(
        new KafkaConsumer<>(
            proven(settings), new ByteArrayDeserializer(), new ByteArrayDeserializer()));
  }

  public Admin admin() {
    Map<String, Object> settings = KafkaSettings.client(connection);
    settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, 15_000);
    return SilentBootstrap.leftBy(Admin.create(proven(settings)));
  }

  public boolean sharesBrokersWith(Clients other) {
    return isReachedBy(other.bootstrap());
  }

  /** Whether a value of {@code bootstrap.servers} has an address of these brokers. */
  boolean isReachedBy(Object servers) {
    return !Collections.disjoint(addresses(bootstrap()), addresses(servers));
  }

  private static List<?> addresses(Object servers) {
    return (List<?>)
        ConfigDef.parseType(
            CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, servers, ConfigDef.Type.LIST);
  }

  Map<String, Object> proven(Map<String, Object> settings) {
    settings.put(PROOF, proof);
    return settings;
  }
}
