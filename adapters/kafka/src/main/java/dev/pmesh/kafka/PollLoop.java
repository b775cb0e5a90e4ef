package dev.pmesh.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.kafka.admin.TopicDecisions;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A consumer's thread: polls, hands over, commits, and keeps its place in the group meanwhile. */
final class PollLoop implements ConsumerRebalanceListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PollLoop.class);
  private static final long LONGEST_POLL_NANOS = MILLISECONDS.toNanos(200);
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long ASK_ADMIN_NANOS = SECONDS.toNanos(1);
  private static final long LONGEST_TURN_NANOS = SECONDS.toNanos(1);
  private static final long LOG_GAP_NANOS = SECONDS.toNanos(10);

  private record Rewind(Instant time, CompletableFuture<Void> done) {}

  private final List<String> topics;
  private final Lanes lanes;
  private final LabelReader labels;
  private final Backlog backlog;
  private final Delivery<?, ?> delivery;
  private final PartitionListener listener;
  private final Queue<Rewind> rewinds = new ConcurrentLinkedQueue<>();
  private final Set<TopicPartition> announced = new HashSet<>();
  private final Set<TopicPartition> unannounced = new HashSet<>();
  private boolean fenced;

  /** What broke the transactions' client, until it is known that no rival has its id. */
  private Transaction.@Nullable Failed broken;

  /** Whether a transaction may have committed offsets beyond those that count as done here. */
  private boolean unsettled;

  /** Whether the group has given the present client its share, which may be empty. */
  private boolean joined;

  /** Zero unless the last round failed. */
  private long pauseNanos;

  /** Whether the last turn of the handler ran out of time. */
  private boolean behind;

  private boolean paused;
  private long askedAdminNanos = System.nanoTime();
  private long loggedNanos = System.nanoTime() - LOG_GAP_NANOS;

  PollLoop(
      List<String> topics,
      Lanes lanes,
      LabelReader labels,
      Backlog backlog,
      Delivery<?, ?> delivery,
      PartitionListener listener) {
    this.topics = topics;
    this.lanes = lanes;
    this.labels = labels;
    this.backlog = backlog;
    this.delivery = delivery;
    this.listener = listener;
  }

  void run() {
    lanes.consumer().subscribe(topics, this);
    while (!lanes.isClosing()) {
      try {
        if (unsettled) {
          settle();
        }
        if (fenced) {
          rejoin();
        }
        round();
      } catch (FencedInstanceIdException | UnreleasedInstanceIdException e) {
        LOG.warn("The consumer of {} was fenced, and rejoins without its instance id", topics);
        fenced = true;
      } catch (InterruptException fatal) {
        throw fatal;
      } catch (Transaction.Failed e) {
        if (e.fatal && unsettled) {
          throw e;
        }
        if (e.fatal) {
          unsettled = true;
          broken = e;
        }
        backOff(e);
      } catch (RuntimeException e) {
        backOff(e);
      }
    }
  }

  /** Starts again from the committed offsets, so what was not committed comes once more. */
  private void rejoin() {
    joined = false;
    onPartitionsLost(Sets.union(announced, unannounced));
    lanes.replaceFenced();
    lanes.consumer().subscribe(topics, this);
    fenced = false;
  }

  /** Has Kafka end the transaction, and passes over its records if it committed. */
  private void settle() {
    GuardedProducer<?, ?> producer = Objects.requireNonNull(lanes.transactions);
    if (broken != null && !Fencing.leavesIdFree(broken, producer, lanes.kafka.clients())) {
      throw broken;
    }
    broken = null;
    producer.restartTransactions();
    if (!fenced) {
      readOnFrom(lanes.committedAhead());
    }
    unsettled = false;
  }

  private void readOnFrom(Map<TopicPartition, Long> offsets) {
    offsets.forEach(lanes::seek);
    backlog.drop(offsets.keySet());
    lanes.resume();
  }

  /**
   * Goes back to an input whose output failed after its handler had returned. The later ones come
   * again as well, so that a key's last output is still that of its last input.
   */
  private void repeatFailedCall() {
    Unconfirmed.Call call = lanes.unconfirmed.failed();
    if (call != null) {
      LOG.warn(
          "The consumer of {} goes back to {}, whose output failed",
          topics,
          call.first(),
          call.attempt().failure());
      call.first()
          .keySet()
          .forEach(at -> lanes.of(at).waryThrough = call.last().getOrDefault(at, Lane.NONE));
      Map<TopicPartition, Long> oldest = lanes.unconfirmed.oldest();
      oldest.replaceAll((at, offset) -> Math.min(offset, lanes.of(at).done));
      readOnFrom(oldest);
      lanes.unconfirmed.drop(oldest.keySet());
    }
  }

  private void round() {
    repeatFailedCall();
    poll();
    lanes.commit();
    if (!unannounced.isEmpty()) {
      listener.assigned(Set.copyOf(unannounced));
      announced.addAll(unannounced);
      unannounced.clear();
    }
    if (joined) {
      serveRewinds();
    }
    if (delivery.nanosUntilScreening() <= 0) {
      handOver();
      lanes.commit();
    }
    if (paused && !behind) {
      paused = false;
      lanes.resume();
    }
    pauseNanos = 0;
    restartDecidedLanes();
  }

  /**
   * A slow handler's turn ends before the records do. If one poll's took longer than {@code
   * max.poll.interval.ms}, the group would reject their commit, and they would come again for ever.
   */
  private void handOver() {
    backlog.screen();
    long began = System.nanoTime();
    while (!behind
        && !lanes.isClosing()
        && lanes.unconfirmed.failed() == null
        && delivery.nanosUntilDue() <= 0) {
      delivery.step();
      behind = System.nanoTime() - began > LONGEST_TURN_NANOS;
    }
  }

  /** While it cannot hand over, or has enough to, the consumer still polls but fetches nothing. */
  private void poll() {
    long waitNanos = Math.max(0, Math.min(delivery.nanosUntilScreening(), LONGEST_POLL_NANOS));
    if (pauseNanos > 0 || behind) {
      lanes.pause();
      paused = true;
      behind = false;
      waitNanos = 0;
    }
    // Kafka waits whole milliseconds, and rounding down would spin through the last one.
    Duration wait = Duration.ofMillis((waitNanos + 999_999) / 1_000_000);
    ConsumerRecords<byte[], byte[]> records = lanes.consumer().poll(wait);
    labels.forget();
    long now = System.nanoTime();
    for (TopicPartition partition : records.partitions()) {
      Lane lane = lanes.of(partition);
      for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
        backlog.add(new Fetched(lane, record, now));
      }
    }
  }

  private void backOff(RuntimeException cause) {
    pauseNanos = Math.min(Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos), LONGEST_PAUSE_NANOS);
    if (System.nanoTime() - loggedNanos >= LOG_GAP_NANOS) {
      loggedNanos = System.nanoTime();
      if (cause instanceof RefusedException) {
        LOG.warn("The consumer of {} waits: {}", topics, cause.getMessage());
      } else {
        LOG.warn("The consumer of {} will try again", topics, cause);
      }
    }
    LockSupport.parkNanos(pauseNanos);
  }

  private void restartDecidedLanes() {
    if (System.nanoTime() - askedAdminNanos < ASK_ADMIN_NANOS) {
      return;
    }
    askedAdminNanos = System.nanoTime();
    for (Lane lane : lanes.stopped()) {
      TopicDecisions decided = labels.decisions(lane.topic.name);
      int partition = lane.partition.partition();
      if (lane.done == lane.stoppedAt
          && (decided.skips(partition, lane.stoppedAt)
              || (lane.stoppedBare && decided.assumesLabel(partition, lane.stoppedAt)))) {
        lane.stoppedAt = Lane.NONE;
        lanes.resume();
      }
    }
  }

  CompletableFuture<Void> rewind(Instant time) {
    Rewind rewind = new Rewind(time, new CompletableFuture<>());
    rewinds.add(rewind);
    return rewind.done();
  }

  private void serveRewinds() {
    for (Rewind rewind = rewinds.peek(); rewind != null; rewind = rewinds.peek()) {
      Map<TopicPartition, Long> passed = lanes.passedSince(rewind.time());
      // Never forwards: records that were polled and not handled may lie before that time.
      passed.replaceAll(backlog::oldest);
      readOnFrom(passed);
      lanes.commitNow();
      rewinds.remove().done().complete(null);
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    joined = true;
    unannounced.addAll(partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    if (!fenced && !unsettled) {
      lanes.commitIfPossible();
    }
    onPartitionsLost(partitions);
  }

  /** Records that are held for a partition that has gone are the new owner's to handle. */
  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    Set<TopicPartition> gone = Set.copyOf(partitions);
    backlog.drop(gone);
    lanes.release(gone);
    unannounced.removeAll(gone);
    List<TopicPartition> known = gone.stream().filter(announced::contains).toList();
    if (announced.removeAll(gone)) {
      listener.revoked(known);
    }
  }

  void stop() {
    lanes.beginClosing();
  }

  /** Closing Kafka's consumer revokes its partitions, which commits. */
  @Override
  public void close() {
    try (labels;
        delivery) {
      lanes.consumer().close();
    }
  }
}
