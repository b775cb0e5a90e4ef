package dev.pmesh.kafka;

import dev.pmesh.protocol.tls.Credentials;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the clients of Kafka's that the adapter works through. They are the only ones of a service
 * that brokers answer, so none of them may reach application code.
 */
record Clients(Credentials credentials, String bootstrap, BrokerTls.Proof proof) {

  Producer<byte[], byte[]> producer(Map<String, ?> overrides) {
    Map<String, Object> settings = KafkaSettings.producer(credentials, bootstrap);
    settings.putAll(overrides);
    settings.remove(Interceptors.SETTING);
    return SilentBrokers.leftBy(
        new KafkaProducer<>(
            proven(settings), new ByteArraySerializer(), new ByteArraySerializer()));
  }

  Consumer<byte[], byte[]> member(String group, Map<String, ?> overrides) {
    Object autoCommit =
        parse(overrides, ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, ConfigDef.Type.BOOLEAN);
    if (Boolean.TRUE.equals(autoCommit)) {
      throw new IllegalArgumentException(
          "enable.auto.commit cannot be set to true: it would commit unhandled records."
              + " The consumer commits by itself");
    }
    if (parse(overrides, ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, ConfigDef.Type.LIST)
            instanceof List<?> classes
        && !classes.isEmpty()) {
      throw new IllegalArgumentException(
          "interceptor.classes cannot be set: they would see unchecked records."
              + " Call them from the handler");
    }
    Map<String, Object> settings = KafkaSettings.consumer(credentials, bootstrap, group);
    if (overrides.containsKey(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG)) {
      // It was chosen for Kafka's own, much longer session.
      settings.remove(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG);
    }
    if (parse(overrides, ConsumerConfig.GROUP_PROTOCOL_CONFIG, ConfigDef.Type.STRING)
            instanceof String protocol
        && protocol.equalsIgnoreCase(GroupProtocol.CONSUMER.name)) {
      // In this protocol they are the brokers' to set.
      settings.remove(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG);
      settings.remove(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG);
    }
    settings.putAll(overrides);
    // Positions decides instead.
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    return consumer(settings);
  }

  /** A setting as Kafka will read it, or null. */
  private static @Nullable Object parse(
      Map<String, ?> overrides, String name, ConfigDef.Type type) {
    return ConfigDef.parseType(name, overrides.get(name), type);
  }

  /** A reader in no group, which fails where records have gone from under it. */
  Consumer<byte[], byte[]> reader() {
    return reader(KafkaSettings.reader(credentials, bootstrap));
  }

  private Consumer<byte[], byte[]> reader(Map<String, Object> settings) {
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    // Closing waits for the last fetch.
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50);
    return consumer(settings);
  }

  /** As {@link #reader()}, for a producer's own records that it has aborted. */
  Consumer<byte[], byte[]> readerOfAborted() {
    Map<String, Object> settings = KafkaSettings.reader(credentials, bootstrap);
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
    return reader(settings);
  }

  private Consumer<byte[], byte[]> consumer(Map<String, Object> settings) {
    return SilentBrokers.leftBy(
        new KafkaConsumer<>(
            proven(settings), new ByteArrayDeserializer(), new ByteArrayDeserializer()));
  }

  Admin admin() {
    Map<String, Object> settings = KafkaSettings.client(credentials, bootstrap);
    settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, 15_000);
    return SilentBootstrap.leftBy(Admin.create(proven(settings)));
  }

  boolean sharesBrokersWith(Clients other) {
    return bootstrap.equals(other.bootstrap);
  }

  Map<String, Object> proven(Map<String, Object> settings) {
    settings.put(BrokerTls.PROOF, proof);
    return settings;
  }
}
