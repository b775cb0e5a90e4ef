package dev.pmesh.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.internal.call.Refusals;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.produce.Interceptors;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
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
import org.apache.kafka.common.errors.TransactionAbortableException;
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
  private static final AtomicInteger UNNAMED = new AtomicInteger();

  final Writer writer;
  private final Boundary boundary;
  private final Serializer<K> keys;
  private final Serializer<V> values;
  private final Interceptors<K, V> interceptors;

  GuardedProducer(
      Guard kafka, Map<String, Object> settings, Serializer<K> keys, Serializer<V> values) {
    if (settings.containsKey(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG)) {
      // Kafka promises them the client's id, and they are made before the client.
      Object name =
          settings.getOrDefault(
              ProducerConfig.TRANSACTIONAL_ID_CONFIG, "guarded-" + UNNAMED.incrementAndGet());
      settings.putIfAbsent(ProducerConfig.CLIENT_ID_CONFIG, "producer-" + name);
    }
    this.boundary = kafka.boundary();
    this.keys = keys;
    this.values = values;
    this.interceptors = new Interceptors<>(kafka.clients().producerSettings(settings));
    List<?> others = Stream.concat(Stream.of(values), interceptors.all().stream()).toList();
    this.writer = new Writer(kafka, settings, List.of(keys), others);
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
    Zone zone = Refusals.zoneIn(boundary);
    ProducerRecord<K, V> given = interceptors.onSend(record);
    try {
      ProducerRecord<byte[], byte[]> bytes = serialize(given);
      return writer.send(zone, given, bytes, interceptors.before(callback, bytes.headers()));
    } catch (RuntimeException e) {
      interceptors.onThrown(given, e);
      throw e;
    }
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
      ProducerRecord<K, V> given = interceptors.onSend(record);
      ProducerRecord<byte[], byte[]> bytes = serialize(given);
      return writer.trySend(sender, given, bytes, interceptors.before(callback, bytes.headers()));
    }
  }

  /**
   * Fetches these topics' metadata now, so that the first send to each does not wait for it. It
   * waits for at least 10 s, also in a producer whose sends never wait.
   */
  public void prepare(Collection<String> topics) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
    while (true) {
      try {
        topics.forEach(writer::prepare);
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
    return new ProducerRecord<>(topic, record.partition(), record.timestamp(), key, value, headers);
  }

  @Override
  public void initTransactions() {
    writer.initTransactions();
  }

  @Override
  public void beginTransaction() {
    writer.beginTransaction();
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    if (offsets.values().stream().anyMatch(offset -> !offset.metadata().isEmpty())) {
      throw new IllegalArgumentException("an offset's metadata would travel without a label");
    }
    writer.sendOffsetsToTransaction(offsets, group);
  }

  /**
   * Commits, if each record has the label that the current zone has by now. Otherwise it aborts.
   *
   * @throws FlowException if that label is blocked or refused
   * @throws TransactionAbortableException if it is allowed: make the transaction again in this zone
   */
  @Override
  public void commitTransaction() {
    writer.commitTransaction();
  }

  @Override
  public void abortTransaction() {
    writer.abortTransaction();
  }

  /** Always throws, since the brokers would get the metric's value with no label. */
  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {
    throw new UnsupportedOperationException(
        "a metric would reach the brokers without a label: send its value as a record");
  }

  @Override
  public void unregisterMetricFromSubscription(KafkaMetric metric) {
    writer.client().unregisterMetricFromSubscription(metric);
  }

  @Override
  public void flush() {
    writer.client().flush();
  }

  @Override
  public List<PartitionInfo> partitionsFor(String topic) {
    return writer.client().partitionsFor(topic);
  }

  @Override
  public Map<MetricName, ? extends Metric> metrics() {
    return writer.client().metrics();
  }

  @Override
  public Uuid clientInstanceId(Duration timeout) {
    return writer.client().clientInstanceId(timeout);
  }

  @Override
  public void close() {
    close(Duration.ofMillis(Long.MAX_VALUE));
  }

  @Override
  public void close(Duration timeout) {

    try (keys;
        values;
        interceptors) {
      writer.close(timeout);
    }
  }
}
