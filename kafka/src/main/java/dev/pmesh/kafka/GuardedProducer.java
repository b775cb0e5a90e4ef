package dev.pmesh.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka producer that checks the current zone before each send and seals its label to the record.
 * The check comes before Kafka's client sees the record, since an interceptor cannot stop a send.
 */
public final class GuardedProducer<K, V> implements Producer<K, V> {
  static final String COMPACTED_RULE = "a compacted topic's source label must cover every write";

  private final GuardedKafka kafka;
  private final Gate gate;
  private final Supplier<Producer<byte[], byte[]>> clients;
  private final Serializer<K> keys;
  private final Serializer<V> values;
  private volatile Producer<byte[], byte[]> wire;
  private boolean closed;

  GuardedProducer(
      GuardedKafka kafka,
      Supplier<Producer<byte[], byte[]>> clients,
      Serializer<K> keys,
      Serializer<V> values) {
    this.kafka = kafka;
    this.gate = kafka.gate();
    this.clients = clients;
    this.wire = clients.get();
    this.keys = keys;
    this.values = values;
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record) {
    return send(record, null);
  }

  /**
   * Sends a record, or a tombstone, under the current zone's label. The callback runs in that zone.
   *
   * @throws BlockedException once the block is in the audit
   * @throws RefusedException if the enforcer cannot decide now
   */
  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record, @Nullable Callback callback) {
    Zone zone = gate.zone();
    ProducerRecord<byte[], byte[]> bytes = serialize(record);
    Denial.requireNone(seal(zone, bytes));
    return wire.send(bytes, callback == null ? null : inZone(zone, callback));
  }

  /**
   * As {@link #send}, for code that must not wait for the audit. The callback runs in no zone.
   *
   * @return null if the record is on its way; otherwise the callback is never called
   */
  public @Nullable Denial trySend(
      Zone zone, ProducerRecord<K, V> record, @Nullable Callback callback) {
    ProducerRecord<byte[], byte[]> bytes = serialize(record);
    Denial denial = seal(zone, bytes);
    if (denial == null) {
      Future<RecordMetadata> unused = wire.send(bytes, callback);
    }
    return denial;
  }

  /** Fetches these topics' metadata now, so that the first send to each does not wait for it. */
  public void prepare(Collection<String> topics) {
    topics.forEach(wire::partitionsFor);
  }

  /** Comes before the check, because a serializer is application code and may raise the zone. */
  private ProducerRecord<byte[], byte[]> serialize(ProducerRecord<K, V> record) {
    String topic = record.topic();
    Headers headers = new RecordHeaders(record.headers());
    byte[] key = keys.serialize(topic, headers, record.key());
    byte[] value = values.serialize(topic, headers, record.value());
    return new ProducerRecord<>(topic, record.partition(), record.timestamp(), key, value, headers);
  }

  private @Nullable Denial seal(Zone zone, ProducerRecord<byte[], byte[]> record) {
    Topic topic = kafka.topic(record.topic());
    Label label = zone.label();
    Policy policy;
    try {
      policy = gate.policy();
      if (!topic.under(policy).survivesCompaction(label)) {
        return gate.reject(gate.self().name(), topic.name, COMPACTED_RULE, zone.id());
      }
    } catch (RefusedException noLease) {
      return gate.refuse(noLease.reason());
    }
    if (!policy.knows(label)) {
      return gate.refuse(RefusedException.Reason.STALE_POLICY);
    }
    Denial denial = gate.trySend(policy, zone, label, topic.target);
    if (denial == null) {
      LabelHeader.add(record, topic, label, policy);
    }
    return denial;
  }

  private static Callback inZone(Zone zone, Callback callback) {
    return (metadata, failure) -> {
      try (Scope scope = zone.bind()) {
        callback.onCompletion(metadata, failure);
      }
    };
  }

  /**
   * Goes on with a new client. Kafka first ends the old one's transaction, one way or the other.
   */
  void restartTransactions() {
    synchronized (this) {
      if (closed) {
        throw new Transaction.Failed(new IllegalStateException("the producer is closed"), true);
      }
      wire.close(Duration.ZERO);
      wire = clients.get();
    }
    initTransactions();
  }

  @Override
  public void initTransactions() {
    wire.initTransactions();
  }

  @Override
  public void beginTransaction() {
    wire.beginTransaction();
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    if (offsets.values().stream().anyMatch(offset -> !offset.metadata().isEmpty())) {
      throw new IllegalArgumentException("an offset's metadata would travel without a label");
    }
    wire.sendOffsetsToTransaction(offsets, group);
  }

  @Override
  public void commitTransaction() {
    wire.commitTransaction();
  }

  @Override
  public void abortTransaction() {
    wire.abortTransaction();
  }

  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {
    wire.registerMetricForSubscription(metric);
  }

  @Override
  public void unregisterMetricFromSubscription(KafkaMetric metric) {
    wire.unregisterMetricFromSubscription(metric);
  }

  @Override
  public void flush() {
    wire.flush();
  }

  @Override
  public List<PartitionInfo> partitionsFor(String topic) {
    return wire.partitionsFor(topic);
  }

  @Override
  public Map<MetricName, ? extends Metric> metrics() {
    return wire.metrics();
  }

  @Override
  public Uuid clientInstanceId(Duration timeout) {
    return wire.clientInstanceId(timeout);
  }

  @Override
  public void close() {
    close(Duration.ofMillis(Long.MAX_VALUE));
  }

  @Override
  public void close(Duration timeout) {
    synchronized (this) {
      closed = true;
    }
    try (keys;
        values) {
      wire.close(timeout);
    }
  }
}
