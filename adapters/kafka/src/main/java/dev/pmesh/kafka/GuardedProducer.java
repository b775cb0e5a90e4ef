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
import dev.pmesh.kafka.admin.Probe;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final Map<String, Object> settings;
  private final Serializer<K> keys;
  private final Serializer<V> values;
  private final Interceptors interceptors;
  private volatile Producer<byte[], byte[]> wire;
  private volatile @Nullable Uncommitted uncommitted;

  /** Whether a commit has aborted the transaction, so that the caller's abort has nothing to do. */
  private volatile boolean abortedInCommit;

  private volatile boolean initialised;
  private boolean closed;

  GuardedProducer(
      GuardedKafka kafka,
      Supplier<Producer<byte[], byte[]>> clients,
      Map<String, Object> settings,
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
    Zone zone = Attempt.zoneIn(gate);
    ProducerRecord<byte[], byte[]> bytes = serialize(record);
    Output output = new Output(zone, interceptors.before(callback, bytes.headers()));
    return Attempt.heeding(
        zone,
        () -> {
          Denial.requireNone(trySend(zone, zone.label(), bytes, output));
          return output;
        });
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
      Denial denial = trySend(sender, sender.label(), bytes, output);
      if (denial != null) {
        Attempt.heed(sender, denial);
      }
      return denial;
    }
  }

  private @Nullable Denial trySend(
      Zone zone, Label label, ProducerRecord<byte[], byte[]> record, Output output) {
    Denial denial = trySeal(zone, label, record);
    if (denial == null) {
      Uncommitted transaction = uncommitted;
      Attempt attempt = Attempt.of(zone);
      if (attempt != null && attempt.transactions == this && attempt.isFinished()) {
        throw new IllegalStateException(
            "a task cannot send in the consumer's transaction once its handler's call has ended");
      }
      if (transaction != null) {
        Attempt waiting = attempt == null || attempt.transactions == this ? null : attempt;
        transaction.add(waiting, zone, label, kafka.topic(record.topic()), record, output);
      }
      output.send(wire, record, transaction != null);
    }
    return denial;
  }

  private @Nullable Denial trySeal(Zone zone, Label label, ProducerRecord<byte[], byte[]> record) {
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
    }
    return denial;
  }

  /**
   * Sends in the open transaction, under a label that the commit does not raise. Call {@link
   * #decide} first if the transaction has other records.
   */
  Future<RecordMetadata> sendDecided(
      Zone zone, Label label, ProducerRecord<byte[], byte[]> record) {
    Denial.requireNone(trySeal(zone, label, record));
    return wire.send(record);
  }

  /** The first half of a commit: gives the records the label that the current zone has by now. */
  void decide() {
    Uncommitted transaction = uncommitted;
    if (transaction != null) {
      transaction.carryDecision(wire);
    }
  }

  /** See {@link Probe#ends}. */
  long probe(TopicPartition partition, Runnable meanwhile) {
    return Objects.requireNonNull(Probe.ends(wire, List.of(partition), meanwhile).get(partition));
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

  boolean usesBrokersOf(Clients other) {
    return kafka.clients().sharesBrokersWith(other);
  }

  /** Who the client takes itself for, which is what a fencing was aimed at. */
  Fencing identity() {
    return Fencing.of(wire);
  }

  String transactionalId() {
    return String.valueOf(settings.get(ProducerConfig.TRANSACTIONAL_ID_CONFIG)).trim();
  }

  @Nullable Object chosenTransactionMillis() {
    return settings.get(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
  }

  Duration transactionTimeout() {
    Object millis =
        Objects.requireNonNullElse(chosenTransactionMillis(), KafkaSettings.TRANSACTION_MILLIS);
    return Duration.ofMillis(Long.parseLong(String.valueOf(millis).trim()));
  }

  /** Gives the next client Kafka's own, longer timeout, unless the application has chosen one. */
  void allowLongTransactions() {
    String name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
    settings.putIfAbsent(name, ProducerConfig.configDef().defaultValues().get(name));
  }

  /** For the adapter's own producers, which ask nothing of the brokers until they are needed. */
  void initTransactionsOnce() {
    if (!initialised) {
      initTransactions();
    }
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
      endTransaction(false);
    }
    initTransactions();
  }

  @Override
  public void initTransactions() {
    wire.initTransactions();
    initialised = true;
  }

  @Override
  public void beginTransaction() {
    wire.beginTransaction();
    uncommitted = new Uncommitted(gate, kafka.clients(), transactionTimeout());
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
   * rises by that are sent again, so their offsets are not those that their futures gave before.
   *
   * @throws FlowException if that is blocked or refused; the transaction is then aborted
   */
  @Override
  public void commitTransaction() {
    try {
      decide();
    } catch (FlowException denied) {
      Zone.find().ifPresent(zone -> Attempt.heed(zone, denied));
      abortTransaction();
      abortedInCommit = true;
      throw denied;
    }
    wire.commitTransaction();
    endTransaction(true);
  }

  private void endTransaction(boolean committed) {
    Uncommitted transaction = uncommitted;
    uncommitted = null;
    if (transaction != null) {
      transaction.ended(committed);
    }
  }

  @Override
  public void abortTransaction() {
    if (!abortedInCommit) {
      wire.abortTransaction();
    }
    abortedInCommit = false;
    endTransaction(false);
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
    } finally {
      endTransaction(false);
    }
  }
}
