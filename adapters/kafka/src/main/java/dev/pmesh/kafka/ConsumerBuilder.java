package dev.pmesh.kafka;

import dev.pmesh.enforcer.Sealed;
import dev.pmesh.kafka.internal.client.Overrides;
import dev.pmesh.kafka.internal.consume.Batching;
import dev.pmesh.kafka.internal.consume.PollLoop;
import dev.pmesh.kafka.internal.consume.Subscription;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Describes a consumer and starts it. Each permitted record reaches the handler at least once.
 *
 * <p>When a handler has returned, its tasks have ended and what they sent is stored, its input is
 * done. So is a single record whose handler lets an audited block escape; the records of a batch
 * are then handed over again, one at a time. After a refusal it gets the same input again. So it
 * does after any other failure, unless there is a {@link #deadLetters dead-letter topic}.
 */
public final class ConsumerBuilder<K, V> {
  private static final int MAX_CALLS = 10_000;

  private final Guard kafka;
  private final String group;
  private final Deserializer<K> keys;
  private final Deserializer<V> values;
  private final Map<String, Object> settings = new HashMap<>();
  private List<String> topics = List.of();
  private Consumer<BlockedRecord> onBlocked = blocked -> {};
  private Consumer<StoppedPartitionException> onStopped = stopped -> {};
  private PartitionListener partitions = new PartitionListener() {};
  private @Nullable String retryTopic;
  private int retries;
  private @Nullable String deadLetterTopic;
  private @Nullable Writer transactions;

  ConsumerBuilder(Guard kafka, String group, Deserializer<K> keys, Deserializer<V> values) {
    this.kafka = kafka;
    this.group = group;
    this.keys = keys;
    this.values = values;
  }

  public ConsumerBuilder<K, V> topics(String... names) {
    topics = List.of(names);
    return this;
  }

  /** Kafka settings on top of {@link KafkaSettings#consumer}. */
  public ConsumerBuilder<K, V> settings(Map<String, ?> overrides) {
    settings.putAll(overrides);
    return this;
  }

  /** Hears of each record that is skipped, after its audit record is durable. */
  public ConsumerBuilder<K, V> onBlocked(Consumer<BlockedRecord> listener) {
    onBlocked = listener;
    return this;
  }

  /**
   * Hears when a partition stops at a record that has no valid label, or whose output is too large.
   * The error is logged as well.
   */
  public ConsumerBuilder<K, V> onStopped(Consumer<StoppedPartitionException> listener) {
    onStopped = listener;
    return this;
  }

  public ConsumerBuilder<K, V> onPartitions(PartitionListener listener) {
    partitions = listener;
    return this;
  }

  /**
   * Parks a record that fails, with its error text and under the label that its handling reached.
   * The records of a batch that fails are first tried one by one.
   */
  public ConsumerBuilder<K, V> deadLetters(String topic) {
    deadLetterTopic = topic;
    return this;
  }

  /**
   * Before a record is parked, sends it this often through a topic that the consumer also reads.
   */
  public ConsumerBuilder<K, V> retries(String topic, int times) {
    kafka.clients().requireTransactions("retries");
    retryTopic = topic;
    retries = times;
    return this;
  }

  /**
   * Runs each call of the handler in a transaction of this producer, which also commits the
   * offsets. Call its {@code initTransactions} first, and use it from the handler only.
   */
  public ConsumerBuilder<K, V> transactions(GuardedProducer<?, ?> producer) {
    if (!producer.writer.usesBrokersOf(kafka.clients())) {
      throw new IllegalArgumentException(
          "a producer on other brokers cannot commit this consumer's offsets: make both from one GuardedKafka");
    }
    transactions = producer.writer;
    return this;
  }

  /** Starts a thread that hands over one record at a time, each in a zone of its own. */
  public GuardedConsumer start(Handler<ConsumerRecord<K, V>> handler) {
    return launchSingles(MAX_CALLS, batch -> noStageOf(handler, batch.get(0)));
  }

  /**
   * As {@link #start}, for a handler that returns a stage.
   *
   * @param maxCalls how many calls may be unfinished at once, up to 10,000. With transactions or
   *     keyed state there is one.
   */
  public GuardedConsumer startAsync(int maxCalls, AsyncHandler<ConsumerRecord<K, V>> handler) {
    return launchSingles(maxCalls, batch -> stageOf(handler, batch.get(0)));
  }

  /**
   * Starts a thread that hands over a batch when it is full or its first record has waited long
   * enough. A batch ends early where one more label would make a forbidden combination.
   */
  public GuardedConsumer startBatches(
      int maxRecords, Duration maxWait, Handler<List<ConsumerRecord<K, V>>> handler) {
    Subscription.OpenCall<K, V> call = batch -> noStageOf(handler, batch);
    return launchBatches(maxRecords, maxWait, MAX_CALLS, call);
  }

  /** As {@link #startBatches} and {@link #startAsync} together. */
  public GuardedConsumer startBatchesAsync(
      int maxRecords,
      Duration maxWait,
      int maxCalls,
      AsyncHandler<List<ConsumerRecord<K, V>>> handler) {
    Subscription.OpenCall<K, V> call = batch -> stageOf(handler, batch);
    return launchBatches(maxRecords, maxWait, maxCalls, call);
  }

  /**
   * As {@link #startBatches}, for a handler that stores each record under its member. Its zone has
   * the batch's categories and no member. Open each record in a {@code subZone}, which then has
   * that record's member alone, so that the batch stays whole under consent.
   */
  public GuardedConsumer startSealedBatches(
      int maxRecords, Duration maxWait, Handler<List<Sealed<ConsumerRecord<K, V>>>> handler) {
    Subscription.SealedCall<K, V> call = batch -> noStageOf(handler, batch);
    return launchBatches(maxRecords, maxWait, MAX_CALLS, call);
  }

  /** As {@link #startSealedBatches} and {@link #startAsync} together. */
  public GuardedConsumer startSealedBatchesAsync(
      int maxRecords,
      Duration maxWait,
      int maxCalls,
      AsyncHandler<List<Sealed<ConsumerRecord<K, V>>>> handler) {
    Subscription.SealedCall<K, V> call = batch -> stageOf(handler, batch);
    return launchBatches(maxRecords, maxWait, maxCalls, call);
  }

  private static <T> @Nullable CompletionStage<?> noStageOf(Handler<T> handler, T input)
      throws Exception {
    handler.handle(input);
    return null;
  }

  private static <T> CompletionStage<?> stageOf(AsyncHandler<T> handler, T input) throws Exception {
    return Objects.requireNonNull(handler.handle(input), "the handler returned no stage");
  }

  private GuardedConsumer launchSingles(int maxCalls, Subscription.OpenCall<K, V> handler) {
    return launch(new Batching(1, 0, false, maxCalls), Map.of(), handler);
  }

  private GuardedConsumer launchBatches(
      int maxRecords, Duration maxWait, int maxCalls, Subscription.Call<K, V> handler) {
    if (maxRecords < 1 || maxWait.isNegative()) {
      throw new IllegalArgumentException("a batch needs a size of 1 or more, and no negative wait");
    }
    FetchPacing pacing = FetchPacing.of(maxRecords, maxWait);
    if (!Collections.disjoint(settings.keySet(), pacing.settings().keySet())) {
      pacing = new FetchPacing(Map.of(), maxWait);
    }
    Batching batching = new Batching(maxRecords, pacing.waitAfterFetch().toNanos(), true, maxCalls);
    return launch(batching, pacing.settings(), handler);
  }

  private GuardedConsumer launch(
      Batching batching, Map<String, Object> fetching, Subscription.Call<K, V> handler) {
    if (batching.maxCalls() < 1 || batching.maxCalls() > MAX_CALLS) {
      throw new IllegalArgumentException("maxCalls must be in 1.." + MAX_CALLS);
    }
    if (topics.isEmpty()) {
      throw new IllegalArgumentException("group " + group + " names no topic");
    }
    if (retryTopic != null && deadLetterTopic == null) {
      throw new IllegalArgumentException("retries need a dead-letter topic to end in");
    }
    Map<String, Object> chosen = Overrides.ofConsumer(kafka.clients(), group, settings);
    chosen.putAll(fetching);
    List<String> all =
        Stream.concat(topics.stream(), Stream.ofNullable(retryTopic)).distinct().toList();
    var failures =
        deadLetterTopic == null
            ? null
            : new Subscription.Failures(retryTopic, retries, deadLetterTopic);
    var listeners = new Subscription.Listeners(onBlocked, onStopped, partitions);
    var wanted =
        new Subscription<>(
            group, all, chosen, keys, values, batching, handler, transactions, failures, listeners);
    return new GuardedConsumer(group, new PollLoop(kafka, wanted));
  }
}
