package dev.pmesh.kafka.internal.consume;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.Probe;
import dev.pmesh.kafka.admin.TopicDecisions;
import dev.pmesh.kafka.internal.call.Floors;
import dev.pmesh.kafka.internal.call.Membership;
import dev.pmesh.kafka.internal.label.ClosedTopics;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A consumer's thread: polls, hands over, commits, and keeps its place in the group meanwhile. */
public final class PollLoop implements ConsumerRebalanceListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PollLoop.class);
  private static final long LONGEST_POLL_NANOS = MILLISECONDS.toNanos(200);
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long ASK_ADMIN_NANOS = SECONDS.toNanos(1);
  private static final long LONGEST_TURN_NANOS = SECONDS.toNanos(1);
  private static final long LEAVING_NANOS = SECONDS.toNanos(10);
  private static final long LOG_GAP_NANOS = SECONDS.toNanos(10);

  private record Rewind(long millis, CompletableFuture<Void> done) {}

  private final List<String> topics;
  private final Lanes lanes;
  private final LabelReader labels;
  private final ClosedTopics closed;
  private final Backlog backlog;
  private final Delivery<?, ?> delivery;
  private final Announcer announcer;
  private final Positions positions;
  private final Membership membership;
  private final Queue<Rewind> rewinds = new ConcurrentLinkedQueue<>();
  private boolean fenced;

  /** Whether the member is being replaced, though it was not fenced. */
  private boolean leaving;

  /** What broke the transactions' client, until it is known that no rival has its id. */
  private Transaction.@Nullable Failed broken;

  /** The producer whose transaction may have committed more than counts as done here. */
  private @Nullable Writer unsettled;

  /** Whether the client has its share, which may be empty, and is not waiting for a new one. */
  private boolean joined;

  /** Zero unless the last round failed. */
  private long pauseNanos;

  /** Whether the last turn of the handler ran out of time. */
  private boolean behind;

  private boolean paused;
  private long askedAdminNanos = System.nanoTime();
  private long loggedNanos = System.nanoTime() - LOG_GAP_NANOS;

  public PollLoop(Guard kafka, Subscription<?, ?> wanted) {
    var start = Start.of(wanted.settings());
    Subscription.Listeners listeners = wanted.listeners();
    this.topics = wanted.topics();
    this.lanes = new Lanes(kafka, wanted);
    this.labels = kafka.labelReader();
    this.closed = new ClosedTopics(kafka.boundary());
    this.backlog =
        new Backlog(kafka.boundary(), labels, lanes, listeners.blocked(), listeners.stopped());
    this.delivery = new Delivery<>(backlog, lanes, wanted);
    this.positions = new Positions(lanes, backlog, start, new NewGroup(wanted));
    this.announcer = new Announcer(lanes, listeners.partitions());
    this.membership =
        new Membership(kafka.clients(), Membership.Place.of(lanes.consumer()), lanes.terms);
  }

  public void run() {
    lanes.consumer().subscribe(topics, this);
    while (!lanes.isClosing()) {
      try {
        if (unsettled != null) {
          settle(unsettled);
        }
        if (!fenced && lanes.mustRejoin()) {
          LOG.warn("The consumer of {} rejoins, to void a commit that got no answer", topics);
          lanes.commitIfPossible(announcer.held());
          leaving = true;
        }
        if (fenced || leaving) {
          rejoin();
        }
        round();
      } catch (FencedInstanceIdException | UnreleasedInstanceIdException e) {
        LOG.warn("The consumer of {} was fenced, and rejoins without its instance id", topics);
        fenced = true;
      } catch (InterruptException fatal) {
        throw fatal;
      } catch (Transaction.Failed e) {
        if (e.fatal && unsettled != null) {
          throw e;
        }
        if (e.fatal) {
          unsettled = e.producer;
          // No rival has the id of a producer that the adapter made.
          broken = e.producer == lanes.transactions ? e : null;
        }
        backOff(e);
      } catch (RuntimeException e) {
        backOff(e);
      }
    }
    commitBeforeLeaving();
  }

  /**
   * In a rebalance Kafka turns commits down, and closing would then give the partitions up as lost.
   */
  private void commitBeforeLeaving() {
    long deadline = System.nanoTime() + LEAVING_NANOS;
    while (!fenced && !leaving && unsettled == null && deadline - System.nanoTime() > 0) {
      try {
        lanes.commitNow(announcer.held());
        return;
      } catch (RebalanceInProgressException e) {
        lanes.pause();
        fetch(Duration.ofMillis(50));
      } catch (KafkaException leftToTheRevocation) {
        return;
      }
    }
  }

  /** Starts again from the committed offsets, so what was not committed comes once more. */
  private void rejoin() {
    onPartitionsLost(announcer.held());
    lanes.replaceMember(fenced);
    lanes.consumer().subscribe(topics, this);
    fenced = false;
    leaving = false;
  }

  /** Has Kafka end the transaction, and passes over its records if it committed. */
  private void settle(Writer producer) {
    if (broken != null && !Fencing.leavesIdFree(broken, producer, lanes.kafka.clients())) {
      throw broken;
    }
    broken = null;
    if (!producer.restartTransactions()) {
      throw Transaction.Failed.forGood(new IllegalStateException("the producer is closed"));
    }
    if (!fenced) {
      readOnFrom(lanes.committedAhead());
    }
    unsettled = null;
  }

  private void readOnFrom(Map<TopicPartition, OffsetAndMetadata> offsets) {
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
      LOG.error(
          "The consumer of {} goes back to {}, whose output or task failed",
          topics,
          call.first(),
          call.attempt().failure());
      lanes.unconfirmed.suspects(call).forEach((at, last) -> lanes.of(at).waryThrough = last);
      lanes.unconfirmed.all().forEach(this::keepFloors);
      Map<TopicPartition, OffsetAndMetadata> oldest = new HashMap<>();
      lanes
          .unconfirmed
          .oldest()
          .forEach(
              (at, offset) -> oldest.put(at, lanes.of(at).at(Math.min(offset, lanes.of(at).done))));
      readOnFrom(oldest);
      lanes.unconfirmed.drop(oldest.keySet());
    }
  }

  private void keepFloors(Unconfirmed.Call call) {
    Floors needed = call.attempt().floors();
    if (!needed.equals(Floors.NONE)) {
      call.first()
          .forEach(
              (at, first) ->
                  lanes.of(at).keepFloors(first, call.last().getOrDefault(at, first), needed));
    }
  }

  private void round() {
    repeatFailedCall();
    lanes.unconfirmed.reportIfLate();
    poll();
    lanes.commit();
    announcer.announce();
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
    lanes.wakeRested();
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
      if (!lanes.unconfirmed.awaitRoom()) {
        behind = true;
        return;
      }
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
    positions.beforePoll();
    ConsumerRecords<byte[], byte[]> records = fetch(wait);
    membership.renew(Membership.Place.of(lanes.consumer()));
    labels.forget();
    long now = System.nanoTime();
    for (TopicPartition partition : records.partitions()) {
      Lane lane = lanes.of(partition);
      for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
        if (!Probe.is(record)) {
          backlog.add(new Fetched(lane, record, now));
        }
      }
    }
    positions.followRemadeTopics(topic -> Calls.topicId(labels.admin(), topic));
    positions.noteBeginnings();
  }

  private ConsumerRecords<byte[], byte[]> fetch(Duration wait) {
    try {
      return lanes.consumer().poll(wait);
    } catch (NoOffsetForPartitionException missing) {
      positions.begin(missing);
    } catch (OffsetOutOfRangeException outside) {
      positions.recover(outside);
    } catch (TopicAuthorizationException denied) {
      waitFor(denied);
    }
    return ConsumerRecords.empty();
  }

  /** The consumer's other topics go on, and these keep their offsets until they are opened. */
  private void waitFor(TopicAuthorizationException denied) {
    List<Lane> waiting =
        lanes.consumer().assignment().stream()
            .filter(partition -> denied.unauthorizedTopics().contains(partition.topic()))
            .map(lanes::of)
            .toList();
    if (waiting.isEmpty()) {
      throw denied;
    }
    for (Lane lane : waiting) {
      lanes.rest(lane);
      long version = lanes.kafka.boundary().lastPolicy().version();
      if (closed.denied(lane.topic)) {
        lane.restWhileClosed(version);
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

  public CompletableFuture<Void> rewind(Instant time) {
    Instant last = Instant.ofEpochMilli(Long.MAX_VALUE);
    long millis = Comparators.min(Comparators.max(time, Instant.EPOCH), last).toEpochMilli();
    Rewind rewind = new Rewind(millis, new CompletableFuture<>());
    rewinds.add(rewind);
    return rewind.done();
  }

  private void serveRewinds() {
    for (Rewind rewind = rewinds.peek(); rewind != null; rewind = rewinds.peek()) {
      try {
        Map<TopicPartition, OffsetAndMetadata> passed = lanes.passedSince(rewind.millis());
        // Never forwards: records that were polled and not handled may lie before that time.
        passed.replaceAll(backlog::oldest);
        readOnFrom(passed);
        lanes.commitRewind();
        rewinds.remove().done().complete(null);
      } catch (AuthorizationException lasting) {
        rewinds.remove().done().completeExceptionally(lasting);
      } catch (UnsupportedVersionException lasting) {
        // One catch for both would name a superclass that they do not share in Kafka's client 3.9.
        rewinds.remove().done().completeExceptionally(lasting);
      }
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    joined = true;
    announcer.gained(partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    if (!fenced && !leaving && unsettled == null) {
      lanes.commitIfPossible(partitions);
    }
    onPartitionsLost(partitions);
  }

  /** Records that are held for a partition that has gone are the new owner's to handle. */
  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    joined = false;
    Set<TopicPartition> gone = Set.copyOf(partitions);
    backlog.drop(gone);
    lanes.release(gone);
    announcer.lost(gone);
  }

  public void stop() {
    lanes.beginClosing();
  }

  @Override
  public void close() {
    try (labels;
        delivery) {
      lanes.close();
    }
  }
}
