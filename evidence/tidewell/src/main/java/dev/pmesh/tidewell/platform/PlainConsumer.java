package dev.pmesh.tidewell.platform;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.kafka.FetchPacing;
import dev.pmesh.kafka.SilentBrokers;
import dev.pmesh.tidewell.workload.Flow;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The baseline's consumer: batches by size and age, at least once. Several may be under way, and
 * each is committed once it and all before it have ended.
 */
final class PlainConsumer implements Platform.Subscription, ConsumerRebalanceListener {
  private static final Logger log = LoggerFactory.getLogger(PlainConsumer.class);
  private static final Duration IDLE_POLL = Duration.ofMillis(100);

  private static final Duration ROOM_WAIT = Duration.ofMillis(10);
  private static final Duration LEAVING_WAIT = Duration.ofSeconds(10);

  /** A batch under way, with its first and last offset in each partition. */
  private record Call(
      CompletableFuture<?> end, Map<TopicPartition, Long> first, Map<TopicPartition, Long> last) {}

  private final Deque<Call> calls = new ArrayDeque<>();
  private final KafkaConsumer<byte[], byte[]> kafka;
  private final Flow.Consumer flow;
  private final Platform.Subscriber subscriber;
  private final long waitNanos;
  private final Thread thread;
  private final List<ConsumerRecord<byte[], byte[]>> waiting = new ArrayList<>();
  private final Map<TopicPartition, OffsetAndMetadata> handled = new HashMap<>();
  private final AtomicReference<@Nullable Instant> rewindTo = new AtomicReference<>();
  private final RateLimiter commits = RateLimiter.create(FetchPacing.COMMITS_A_SECOND);
  private long dueNanos;
  private boolean uncommitted;
  private boolean committing;
  private volatile boolean closed;

  PlainConsumer(Map<String, Object> settings, Flow.Consumer flow, Platform.Subscriber subscriber) {
    FetchPacing pacing = FetchPacing.of(flow.batch(), Duration.ofMillis(flow.maxWaitMillis()));
    settings.putAll(pacing.settings());
    this.waitNanos = pacing.waitAfterFetch().toNanos();
    this.kafka =
        SilentBrokers.leftBy(
            new KafkaConsumer<>(
                settings, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
    this.flow = flow;
    this.subscriber = subscriber;
    this.thread = new Thread(this::run, "consumer-" + flow.name());
    thread.start();
  }

  private void run() {
    try (kafka) {
      kafka.subscribe(List.of(flow.topic()), this);
      while (!closed) {
        try {
          turn();
        } catch (RuntimeException e) {
          log.debug("{} will try again", flow.name(), e);
          LockSupport.parkNanos(IDLE_POLL.toNanos());
        }
      }
    }
  }

  private void turn() {
    Instant to = rewindTo.getAndSet(null);
    if (to != null) {
      seek(to);
    }
    retire(calls.size() < Platform.Subscriber.MOST_BATCHES ? Duration.ZERO : ROOM_WAIT);
    commit();
    if (calls.size() >= Platform.Subscriber.MOST_BATCHES) {
      kafka.pause(kafka.assignment());
      kafka.poll(Duration.ZERO).forEach(waiting::add);
      kafka.resume(kafka.paused());
      return;
    }
    boolean full = waiting.size() >= flow.batch();
    long left = dueNanos - System.nanoTime();
    if (full || (!waiting.isEmpty() && left <= 0)) {
      handleBatch();
      return;
    }
    // A poll counts whole milliseconds, and would spin through the last one.
    for (var record :
        kafka.poll(waiting.isEmpty() ? IDLE_POLL : Duration.ofNanos(left + 999_999))) {
      if (waiting.isEmpty()) {
        dueNanos = System.nanoTime() + waitNanos;
      }
      waiting.add(record);
    }
  }

  private void handleBatch() {
    var batch = waiting.subList(0, Math.min(waiting.size(), flow.batch()));
    var records = List.copyOf(batch);
    CompletableFuture<?> end = subscriber.handle(() -> records).toCompletableFuture();
    Call call = new Call(end, new HashMap<>(), new HashMap<>());
    for (var record : records) {
      TopicPartition partition = partition(record);
      call.first.putIfAbsent(partition, record.offset());
      call.last.put(partition, record.offset());
    }
    calls.add(call);
    batch.clear();
    dueNanos = System.nanoTime() + waitNanos;
  }

  /** Takes the oldest batches that have ended. It waits so long for the first. */
  private void retire(Duration wait) {
    for (Call call = calls.peek(); call != null; call = calls.peek(), wait = Duration.ZERO) {
      if (!call.end.isDone() && (wait.isZero() || !endsWithin(call, wait))) {
        return;
      }
      if (call.end.isCompletedExceptionally()) {
        goBack();
        return;
      }
      calls.remove().last.forEach((at, last) -> handled.put(at, new OffsetAndMetadata(last + 1)));
      uncommitted = true;
    }
  }

  private static boolean endsWithin(Call call, Duration wait) {
    try {
      Uninterruptibles.getUninterruptibly(call.end, wait);
    } catch (ExecutionException | TimeoutException seenBelow) {
      log.trace("A batch has failed or is late", seenBelow);
    }
    return call.end.isDone();
  }

  /** Reads all unfinished batches again, so that a key's last write is still its last event's. */
  private void goBack() {
    Map<TopicPartition, Long> oldest = new HashMap<>();
    calls.forEach(call -> call.first.forEach(oldest::putIfAbsent));
    calls.clear();
    waiting.removeIf(record -> oldest.containsKey(partition(record)));
    oldest.forEach(kafka::seek);
    LockSupport.parkNanos(IDLE_POLL.toNanos());
  }

  /** One at a time: more would queue behind the broker's flushes and delay the heartbeats. */
  private void commit() {
    if (uncommitted && !committing && commits.tryAcquire()) {
      uncommitted = false;
      committing = true;
      kafka.commitAsync(
          Map.copyOf(handled),
          (offsets, failure) -> {
            committing = false;
            uncommitted |= failure != null;
          });
    }
  }

  private void seek(Instant to) {
    Map<TopicPartition, Long> times = new HashMap<>();
    kafka.assignment().forEach(partition -> times.put(partition, to.toEpochMilli()));
    kafka
        .offsetsForTimes(times)
        .forEach(
            (partition, found) -> {
              var next = handled.get(partition);
              if (found != null && next != null && found.offset() < next.offset()) {
                onPartitionsLost(List.of(partition));
                kafka.seek(partition, found.offset());
              }
            });
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    long deadline = System.nanoTime() + LEAVING_WAIT.toNanos();
    while (!calls.isEmpty() && System.nanoTime() - deadline < 0) {
      retire(ROOM_WAIT);
    }
    try {
      kafka.commitSync(handled, Duration.ofSeconds(5));
    } catch (KafkaException e) {
      log.debug("{} could not commit, so some records will come again", flow.name(), e);
    }
    onPartitionsLost(partitions);
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    waiting.removeIf(record -> partitions.contains(partition(record)));
    partitions.forEach(handled::remove);
    for (Call call : calls) {
      call.first.keySet().removeAll(partitions);
      call.last.keySet().removeAll(partitions);
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

  private static TopicPartition partition(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }

  @Override
  public void rewind(Instant to) {
    rewindTo.set(to);
  }

  @Override
  public void close() {
    closed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
