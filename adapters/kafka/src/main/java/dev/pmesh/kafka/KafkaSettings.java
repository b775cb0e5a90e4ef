package dev.pmesh.kafka;

import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.protocol.tls.Credentials;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;

/**
 * Settings for Kafka's own clients. Each call returns a new map to add to. They make no adapter of
 * a client: with a service's certificate, brokers take it for a plain peer.
 */
public final class KafkaSettings {
  /**
   * A producer's number among its service's instances. Its records with no key then go to one
   * broker while that answers, which divides a fleet's connections by the number of brokers. It is
   * unset because a few such producers would leave some partitions' consumers idle: set it if there
   * are several for each broker. See journal/emits.md.
   */
  public static final String HOME_BROKER = "home.broker";

  /** Readers wait so long behind the open transaction of a producer that has died. */
  private static final int TRANSACTION_MILLIS = 10_000;

  private KafkaSettings() {}

  /** Whether a setting says how to reach brokers. One that Kafka does not know may be a login's. */
  public static boolean isForConnecting(String name) {
    return name.matches(
            "bootstrap.servers|client.dns.lookup|config.providers|(security|sasl|ssl)[.].*")
        || !(ProducerConfig.configNames().contains(name)
            || ConsumerConfig.configNames().contains(name));
  }

  /** Mutual TLS with brokers that hold a store's certificate, and a quick return after failover. */
  public static Map<String, Object> client(Credentials credentials, String bootstrap) {
    return client(Clients.withCertificate(credentials, bootstrap));
  }

  /** As above, for brokers that are reached with the given settings. */
  public static Map<String, Object> client(Map<String, ?> connection) {
    Map<String, Object> settings = new HashMap<>();
    settings.put(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG, 250);
    settings.put(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG, 500);
    settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, 5000);
    // The kernel sizes these. With Kafka's fixed ones, a large batch can stall TCP for 200 ms.
    settings.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, -1);
    settings.put(CommonClientConfigs.SEND_BUFFER_CONFIG, -1);
    settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
    settings.putAll(connection);
    return settings;
  }

  /** A send is acknowledged by every copy in sync, and a retry does not double it. */
  public static Map<String, Object> producer(Credentials credentials, String bootstrap) {
    return producer(Clients.withCertificate(credentials, bootstrap));
  }

  public static Map<String, Object> producer(Map<String, ?> connection) {
    Map<String, Object> settings = client(connection);
    settings.put(ProducerConfig.ACKS_CONFIG, "all");
    settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, TRANSACTION_MILLIS);
    // These also pace the search for a partition's new leader, while a request waits for its send.
    settings.put(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, 20);
    settings.put(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG, 100);
    // A broker serves one request of a connection at a time. More would only queue there, while
    // records that wait here can still share a batch.
    settings.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
    // Enough for the records of one request to go together. Kafka's 5 ms mostly add to the wait.
    settings.put(ProducerConfig.LINGER_MS_CONFIG, 1);
    settings.put(ProducerConfig.BATCH_SIZE_CONFIG, 64 << 10);
    return settings;
  }

  /** Reads committed records from the earliest, and leaves commits to the caller. */
  public static Map<String, Object> consumer(
      Credentials credentials, String bootstrap, String group) {
    return consumer(Clients.withCertificate(credentials, bootstrap), group);
  }

  public static Map<String, Object> consumer(Map<String, ?> connection, String group) {
    Map<String, Object> settings = reader(connection);
    settings.put(ConsumerConfig.GROUP_ID_CONFIG, group);
    settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 6000);
    settings.put(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, 1000);
    return settings;
  }

  /** As {@link #consumer}, for a reader in no group, which picks its own partitions. */
  public static Map<String, Object> reader(Credentials credentials, String bootstrap) {
    return reader(Clients.withCertificate(credentials, bootstrap));
  }

  public static Map<String, Object> reader(Map<String, ?> connection) {
    Map<String, Object> settings = client(connection);
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return settings;
  }
}
