package dev.pmesh.kafka;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.protocol.tls.Credentials;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serializer;

/** Makes a service's producers, consumers and keyed state for one Kafka cluster. */
public final class GuardedKafka {
  private static final int MAX_TOPICS_KEPT = 10_000;
  private static final int OWN_WAIT_MILLIS = 15_000;

  private final Gate gate;
  private final Clients clients;
  private final Map<String, Topic> topics = new ConcurrentHashMap<>();

  /** Connects to nothing yet, so there is nothing to close. */
  public GuardedKafka(Enforcer enforcer, String bootstrap) {
    this(enforcer.gate(), enforcer.credentials(), bootstrap);
  }

  /**
   * For brokers that pmesh did not start, which tell an adapter from a stock client by its
   * certificate.
   *
   * @param adapter what {@code pmesh cert service .kafka} issued. Give it to no other client.
   */
  public GuardedKafka(Enforcer enforcer, String bootstrap, Credentials adapter) {
    this(enforcer.gate(), new Clients(adapter, bootstrap, BrokerTls.Proof.CERTIFICATE));
  }

  GuardedKafka(Gate gate, Credentials service, String bootstrap) {
    this(gate, new Clients(service, bootstrap, BrokerTls.Proof.MARK));
  }

  private GuardedKafka(Gate gate, Clients clients) {
    this.gate = gate;
    this.clients = clients;
  }

  /** A producer that owns the serializers, which must be configured already. */
  public <K, V> GuardedProducer<K, V> producer(Serializer<K> keys, Serializer<V> values) {
    return producer(keys, values, Map.of());
  }

  /** As above, with Kafka settings on top of {@link KafkaSettings#producer}. */
  public <K, V> GuardedProducer<K, V> producer(
      Serializer<K> keys, Serializer<V> values, Map<String, ?> overrides) {
    Map<String, Object> settings = new HashMap<>(overrides);
    return new GuardedProducer<>(this, () -> clients.producer(settings), settings, keys, values);
  }

  /**
   * A producer for the adapter's own transactions. Its waits are short, as a consumer shares them.
   */
  GuardedProducer<byte[], byte[]> ownProducer(String transactionalId, Map<String, ?> overrides) {
    Map<String, Object> settings = new HashMap<>(overrides);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    settings.put(ProducerConfig.LINGER_MS_CONFIG, 0);
    settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, OWN_WAIT_MILLIS);
    settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, OWN_WAIT_MILLIS);
    return producer(new ByteArraySerializer(), new ByteArraySerializer(), settings);
  }

  /** One that no rival can have. */
  static String newTransactionalId() {
    return "pmesh/" + UUID.randomUUID();
  }

  /** Begins to describe a member of a consumer group. The deserializers must be configured. */
  public <K, V> ConsumerBuilder<K, V> consumer(
      String group, Deserializer<K> keys, Deserializer<V> values) {
    return new ConsumerBuilder<>(this, group, keys, values);
  }

  /**
   * Rebuilds keyed state from one partition of a changelog topic, whose records must never expire.
   * Opened on a consumer's thread, as in {@link PartitionListener#assigned}, it ends the writes of
   * the partition's former owner.
   *
   * @throws dev.pmesh.enforcer.RefusedException if records can expire, or have been lost
   * @throws StoppedPartitionException if a record's label is missing or damaged
   */
  public <K, V> KeyedState<K, V> state(TopicPartition changelog, Serde<K> keys, Serde<V> values) {
    return new KeyedState<>(this, changelog, keys, values);
  }

  Gate gate() {
    return gate;
  }

  Topic topic(String name) {
    Topic known = topics.get(name);
    if (known != null) {
      return known;
    }
    if (topics.size() >= MAX_TOPICS_KEPT) {
      topics.clear();
    }
    return topics.computeIfAbsent(name, n -> new Topic(n, gate.target(n).asStore()));
  }

  LabelReader labelReader() {
    return new LabelReader(gate, clients);
  }

  Clients clients() {
    return clients;
  }
}
