package dev.pmesh.kafka;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Credentials;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serializer;

/** Makes a service's producers, consumers and keyed state for one Kafka cluster. */
public final class GuardedKafka {
  private static final int MAX_TOPICS_KEPT = 10_000;

  private final Gate gate;
  private final Credentials credentials;
  private final String bootstrap;
  private final Map<String, Topic> topics = new ConcurrentHashMap<>();

  /** Connects to nothing yet, so there is nothing to close. */
  public GuardedKafka(Enforcer enforcer, String bootstrap) {
    this(enforcer.gate(), enforcer.credentials(), bootstrap);
  }

  GuardedKafka(Gate gate, Credentials credentials, String bootstrap) {
    this.gate = gate;
    this.credentials = credentials;
    this.bootstrap = bootstrap;
  }

  /** A producer that owns the serializers, which must be configured already. */
  public <K, V> GuardedProducer<K, V> producer(Serializer<K> keys, Serializer<V> values) {
    return producer(keys, values, Map.of());
  }

  /** As above, with Kafka settings on top of {@link KafkaSettings#producer}. */
  public <K, V> GuardedProducer<K, V> producer(
      Serializer<K> keys, Serializer<V> values, Map<String, ?> overrides) {
    Map<String, Object> settings = KafkaSettings.producer(credentials, bootstrap);
    settings.putAll(overrides);
    ByteArraySerializer bytes = new ByteArraySerializer();
    return new GuardedProducer<>(
        this, () -> new KafkaProducer<>(settings, bytes, bytes), keys, values);
  }

  boolean isMistaken(Fencing fencing) {
    try (Brokers brokers = Brokers.connect(credentials, bootstrap)) {
      return fencing.isMistaken(brokers);
    }
  }

  /** Begins to describe a member of a consumer group. The deserializers must be configured. */
  public <K, V> ConsumerBuilder<K, V> consumer(
      String group, Deserializer<K> keys, Deserializer<V> values) {
    return new ConsumerBuilder<>(this, group, keys, values);
  }

  /**
   * Rebuilds keyed state from one partition of a changelog topic.
   *
   * @throws StoppedPartitionException if a record's label is missing or damaged
   */
  public <K, V> KeyedState<K, V> state(TopicPartition changelog, Serde<K> keys, Serde<V> values) {
    return KeyedState.restore(this, changelog, keys, values);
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
    return topics.computeIfAbsent(name, n -> new Topic(n, gate.target(n)));
  }

  LabelReader labelReader() {
    return new LabelReader(gate, KafkaSettings.client(credentials, bootstrap));
  }

  Consumer<byte[], byte[]> rawReader() {
    return raw(KafkaSettings.reader(credentials, bootstrap));
  }

  Consumer<byte[], byte[]> rawConsumer(String group, Map<String, ?> overrides) {
    refuse(overrides, ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "would commit unhandled records");
    refuse(overrides, ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, "would see unchecked records");
    Map<String, Object> settings = KafkaSettings.consumer(credentials, bootstrap, group);
    settings.putAll(overrides);
    return raw(settings);
  }

  private static void refuse(Map<String, ?> overrides, String setting, String why) {
    if (overrides.containsKey(setting)) {
      throw new IllegalArgumentException(setting + " cannot be set: it " + why);
    }
  }

  private static Consumer<byte[], byte[]> raw(Map<String, Object> settings) {
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
