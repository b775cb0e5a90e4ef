package dev.pmesh.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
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
  private final GuardedKafka kafka;
  private final Gate gate;
  private final Supplier<Producer<byte[], byte[]>> clients;
  private final Map<String, ?> settings;
  private final Serializer<K> keys;
  private final Serializer<V> values;
  private final Interceptors interceptors;
  private volatile Producer<byte[], byte[]> wire;
  private volatile @Nullable Uncommitted uncommitted;

  /** Whether a commit has aborted the transaction, so that the caller's abort has nothing to do. */
  private volatile boolean abortedInCommit;

  private boolean closed;

  GuardedProducer(
      GuardedKafka kafka,
      Supplier<Producer<byte[], byte[]>> clients,
      Map<String, ?> settings,
      Serializer<K> keys,
      Serializer<V> values) {
    this.kafka = kafka;
    this.gate = kafka.gate();
    this.clients = clients;
    this.settings = settings;
    this.interceptors = new Interceptors(settings);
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
    Output output = new Output(zone, interceptors.before(callback, bytes.headers()));
    Denial.requireNone(trySend(zone, zone.label(), bytes, output));
    return output;
  }

  /**
   * As {@link #send} in the given zone, for code that must not wait for the audit. If the thread is
   * in another zone, the record has both labels.
   *
   * @return null if the record is on its way; otherwise the callback is never called
   */
  @CheckReturnValue
  public @Nullable Denial trySend(
      Zone zone, ProducerRecord<K, V> record, @Nullable Callback callback) {
    try (Scope scope = Zone.find().orElse(null) == zone ? null : zone.attach()) {
      Zone sender = scope == null ? zone : scope.zone();
      ProducerRecord<byte[], byte[]> bytes = serialize(record);
      Output output = new Output(sender, interceptors.before(callback, bytes.headers()));
      return trySend(sender, sender.label(), bytes, output);
    }
  }

  private @Nullable Denial trySend(
      Zone zone, Label label, ProducerRecord<byte[], byte[]> record, Output output) {
    Policy policy;
    try {
      policy = gate.policy();
    } catch (RefusedException noLease) {
      return gate.refuse(noLease.reason());
    }
    Topic topic = kafka.topic(record.topic());
    Denial denial = topic.tryWrite(gate, policy, zone, label);
    if (denial == null) {
      LabelHeader.add(record, topic, label, policy);
      Uncommitted transaction = uncommitted;
      if (transaction != null) {
        transaction.add(zone, label, topic, record, output);
      }
      output.send(wire, record, transaction != null);
    }
    return denial;
  }

  /** Sends what a zone wrote when it had this label. */
  Future<RecordMetadata> sendBytes(Zone zone, Label label, ProducerRecord<byte[], byte[]> record) {
    Output output = new Output(zone, null);
    Denial.requireNone(trySend(zone, label, record, output));
    return output;
  }

  /**
   * Fetches these topics' metadata now, so that the first send to each does not wait for it. It
   * waits for at least 10 s, also in a producer whose sends never wait.
   */
  public void prepare(Collection<String> topics) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
    while (true) {
      try {
        topics.forEach(wire::partitionsFor);
        return;
      } catch (TimeoutException notYet) {
        if (System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }

  /** Comes before the check, because serializers and interceptors may raise the zone. */
  private ProducerRecord<byte[], byte[]> serialize(ProducerRecord<K, V> record) {
    String topic = record.topic();
    Headers headers = new RecordHeaders(record.headers());
    byte[] key = keys.serialize(topic, headers, record.key());
    byte[] value = values.serialize(topic, headers, record.value());
    return interceptors.onSend(
        new ProducerRecord<>(topic, record.partition(), record.timestamp(), key, value, headers));
  }

  boolean sharesBrokersWith(GuardedProducer<?, ?> other) {
    return kafka.clients().bootstrap().equals(other.kafka.clients().bootstrap());
  }

  String transactionalId() {
    return String.valueOf(settings.get(ProducerConfig.TRANSACTIONAL_ID_CONFIG)).trim();
  }

  Duration transactionTimeout() {
    String name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
    Object millis = settings.get(name);
    if (millis == null) {
      millis = ProducerConfig.configDef().defaultValues().get(name);
    }
    return Duration.ofMillis(Long.parseLong(String.valueOf(millis).trim()));
  }

  /**
   * Goes on with a new client. Kafka first ends the old one's transaction, one way or the other.
   */
  void restartTransactions() {
    synchronized (this) {
      if (closed) {
        throw Transaction.Failed.forGood(new IllegalStateException("the producer is closed"));
      }
      wire.close(Duration.ZERO);
      wire = clients.get();
      uncommitted = null;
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
    uncommitted = new Uncommitted(gate);
    abortedInCommit = false;
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    if (offsets.values().stream().anyMatch(offset -> !offset.metadata().isEmpty())) {
      throw new IllegalArgumentException("an offset's metadata would travel without a label");
    }
    wire.sendOffsetsToTransaction(offsets, group);
    Uncommitted transaction = uncommitted;
    if (transaction != null) {
      Map<TopicPartition, OffsetAndMetadata> copy = Map.copyOf(offsets);
      transaction.addOffsets(client -> client.sendOffsetsToTransaction(copy, group));
    }
  }

  /**
   * Commits, and gives each record the label that the current zone has by now. Records whose label
   * rises by that are sent again, so their offsets are not those that their futures gave.
   *
   * @throws FlowException if that is blocked or refused; the transaction is then aborted
   */
  @Override
  public void commitTransaction() {
    Uncommitted transaction = uncommitted;
    if (transaction != null) {
      try {
        transaction.carryDecision(wire);
      } catch (FlowException denied) {
        abortTransaction();
        abortedInCommit = true;
        throw denied;
      }
    }
    wire.commitTransaction();
    uncommitted = null;
  }

  @Override
  public void abortTransaction() {
    if (!abortedInCommit) {
      wire.abortTransaction();
    }
    abortedInCommit = false;
    uncommitted = null;
  }

  /** Always throws, since the brokers would get the metric's value with no label. */
  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {
    throw new UnsupportedOperationException(
        "a metric would reach the brokers without a label: send its value as a record");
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
        values;
        interceptors) {
      wire.close(timeout);
    }
  }
}
