package dev.pmesh.kafka.internal.consume;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.internal.call.Floors;
import dev.pmesh.kafka.internal.label.Topic;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One partition that a consumer holds, and how far it has got there. */
final class Lane {
  static final long NONE = -1;
  private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CLOSED_REST_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  final TopicPartition partition;
  final Topic topic;
  final String name;

  /** Every record before this offset has been handled or audited. */
  long done = NONE;

  /**
   * The leader epoch of the last record that is done, or a later one. With it, Kafka's client knows
   * a leader that is out of date, and a log that has gone back.
   */
  Optional<Integer> epoch = Optional.empty();

  /** Which topic of its name the offsets are of: see {@link TopicIds}. */
  String topicMark = TopicIds.UNKNOWN;

  /** Whether the listener has yet to take the partition. */
  boolean heldBack;

  /** Whether the partition is left alone until {@link #restsUntilNanos}. */
  boolean resting;

  private long restsUntilNanos;

  /** The version of the policy with which the rest ends early. */
  private long closedUnder = NONE;

  private long restNanos;
  private long restedAt = NONE;

  /** Up to this offset, an output has failed before, so the consumer waits for each call's. */
  long waryThrough = NONE;

  /** The offset last sent to be committed. */
  long sent = NONE;

  /** Whether a plain commit has failed in a way that leaves open whether it is still on its way. */
  boolean commitMayArrive;

  /** The record at which the partition waits for an admin. */
  long stoppedAt = NONE;

  /** Whether that record has no label at all, so that adopting the topic also ends the wait. */
  boolean stoppedBare;

  /** The last record of which Kafka has turned down an output. */
  long unsendableAt = NONE;

  /** The last record whose transaction took too long. */
  long overdueAt = NONE;

  /** What the records' next calls start from, by offset. */
  private final RangeMap<Long, Floors> floors = TreeRangeMap.create();

  private long floorsThrough = NONE;

  private long loggedNanos = System.nanoTime() - LOG_GAP_NANOS;

  Lane(TopicPartition partition, Topic topic) {
    this.partition = partition;
    this.topic = topic;
    this.name = partition.toString();
  }

  OffsetAndMetadata at(long offset) {
    return new OffsetAndMetadata(offset, epoch, topicMark);
  }

  void doneUpTo(OffsetAndMetadata position) {
    doneUpTo(position.offset(), position.leaderEpoch());
  }

  void doneUpTo(long offset, Optional<Integer> leaderEpoch) {
    done = offset;
    epoch = leaderEpoch;
  }

  /** Each rest at one place is twice as long as the last. */
  void rest() {
    restNanos =
        Math.min(
            LONGEST_REST_NANOS, Math.max(FIRST_REST_NANOS, restedAt == done ? 2 * restNanos : 0));
    restedAt = done;
    resting = true;
    restsUntilNanos = System.nanoTime() + restNanos;
    closedUnder = NONE;
  }

  /** Draws the rest out while this version bars the topic, as Kafka logs each denied fetch. */
  void restWhileClosed(long version) {
    restsUntilNanos = System.nanoTime() + CLOSED_REST_NANOS;
    closedUnder = version;
  }

  boolean hasRested(Boundary boundary) {
    return System.nanoTime() - restsUntilNanos >= 0
        || (closedUnder != NONE && closedUnder != boundary.lastPolicy().version());
  }

  void keepFloors(long first, long last, Floors needed) {
    floors.put(Range.closedOpen(first, last + 1), needed);
    floorsThrough = Math.max(floorsThrough, last);
  }

  Floors takeFloors(long offset) {
    if (offset > floorsThrough) {
      return Floors.NONE;
    }
    Floors kept = floors.get(offset);
    floors.remove(Range.lessThan(offset + 1));
    return kept == null ? Floors.NONE : kept;
  }

  boolean fetches() {
    return !stopped() && !heldBack && !resting;
  }

  /** Keeps a trouble that lasts from flooding the log. */
  boolean isTimeToLog() {
    boolean due = System.nanoTime() - loggedNanos >= LOG_GAP_NANOS;
    if (due) {
      loggedNanos = System.nanoTime();
    }
    return due;
  }

  boolean stopped() {
    return stoppedAt != NONE;
  }
}
