package dev.pmesh.kafka.internal.consume;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.BlockedRecord;
import dev.pmesh.kafka.StoppedPartitionException;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that are polled but not done, in order. They are screened ahead of the hand-over, so
 * that a batch's blocks share one wait for the audit. Screening permits nothing: {@link #admit} is
 * the check that counts.
 */
final class Backlog {
  private static final Logger LOG = LoggerFactory.getLogger(Backlog.class);

  private final ReadBatch reads;
  private final LabelReader labels;
  private final Lanes lanes;
  private final Consumer<BlockedRecord> onBlocked;
  private final Consumer<StoppedPartitionException> onStopped;
  private final Deque<Fetched> fresh = new ArrayDeque<>();
  private final Deque<Fetched> screened = new ArrayDeque<>();
  private final List<ReadBatch.Screened> due = new ArrayList<>();
  private int permitted;

  Backlog(
      Boundary boundary,
      LabelReader labels,
      Lanes lanes,
      Consumer<BlockedRecord> onBlocked,
      Consumer<StoppedPartitionException> onStopped) {
    this.reads = boundary.newReadBatch();
    this.labels = labels;
    this.lanes = lanes;
    this.onBlocked = onBlocked;
    this.onStopped = onStopped;
  }

  void add(Fetched record) {
    fresh.add(record);
    if (Agent.tracesArrivals()) {
      labelItsSpan(record);
    }
  }

  /** A tracer has a span for each record while the poll's result is walked, long before a check. */
  private void labelItsSpan(Fetched record) {
    Topic topic = record.lane.topic;
    try {
      Store.Rules rules = topic.store.rules();
      Label own = LabelHeader.take(record, topic);
      record.label = own;
      Agent.labelArrival(own == null ? null : rules.labelOf(record, own));
    } catch (RefusedException screenedLater) {
      Agent.labelArrival(null);
    }
  }

  /** The screened records, permitted or not, oldest first. */
  Deque<Fetched> screened() {
    return screened;
  }

  /** How many of them were not denied. */
  int permitted() {
    return permitted;
  }

  /** The records that are still to be screened, oldest first. */
  Deque<Fetched> fresh() {
    return fresh;
  }

  /** Whether the version that screened the records lets this service have a label. */
  boolean admits(Label label) {
    return reads.fits(label);
  }

  /**
   * Whether the enforcer holds the version that screened the batch, and no choice of a member has
   * forbidden a record since. Otherwise all is screened again, so a late block takes the way of any
   * other.
   *
   * @throws RefusedException if there is no lease
   */
  boolean stands(List<Fetched> batch) {
    return reads.stands(screeningsOf(batch)) || screenAgain();
  }

  /** The same as the check that counts, straight before the handler gets the batch in a zone. */
  boolean admit(Zone zone, List<Fetched> batch, boolean sealed) {
    Decision<Void> decision =
        sealed
            ? reads.admitSealed(zone, screeningsOf(batch))
            : reads.admit(zone, screeningsOf(batch));
    if (decision instanceof Decision.Refused<Void> refused
        && refused.cause().reason() == RefusedException.Reason.STALE_POLICY) {
      return screenAgain();
    }
    decision.orThrow();
    return true;
  }

  private List<ReadBatch.Screened> screeningsOf(List<Fetched> batch) {
    due.clear();
    for (Fetched record : batch) {
      due.add(Objects.requireNonNull(record.screened));
    }
    return due;
  }

  private boolean screenAgain() {
    unscreen();
    screen();
    return false;
  }

  /** Screens what is new, and everything if the policy has changed. */
  void screen() {
    if (reads.refresh()) {
      unscreen();
    }
    try {
      screenFresh();
    } finally {
      reads.flush();
    }
  }

  private void screenFresh() {
    for (Fetched record = fresh.peek(); record != null; record = fresh.peek()) {
      if (!record.lane.stopped() || record.raw.offset() <= record.lane.stoppedAt) {
        if (record.denial == null) {
          record.denial = judge(record);
        }
        permitted += record.denial == null ? 1 : 0;
        screened.add(record);
      }
      fresh.remove();
    }
  }

  /** Has every record screened again. Blocks that are on their way to the audit stand. */
  void unscreen() {
    while (!screened.isEmpty()) {
      fresh.addFirst(screened.removeLast());
    }
    permitted = 0;
  }

  private @Nullable Denial judge(Fetched record) {
    Topic topic = record.lane.topic;
    if (record.fault != null) {
      return reject(record, record.fault);
    }
    if (record.observed) {
      record.label = null;
    }
    Label own = record.label != null ? record.label : labels.read(topic, record);
    record.observed = own == null;
    own = own != null ? own : labels.observe(topic, record.raw);
    if (own == null) {
      return reject(record, LabelReader.fault(record.raw));
    }
    record.label = own;
    Decision<ReadBatch.Screened> decision = reads.screenLabelled(topic.store, record, own);
    record.screened =
        decision instanceof Decision.Allowed<ReadBatch.Screened> allowed ? allowed.value() : null;
    return decision.denial();
  }

  /** Has a permitted record stop its partition, unless an admin has decided to pass over it. */
  void stopAt(Fetched record, String fault) {
    record.fault = fault;
    unscreen();
    screen();
  }

  /** Stops a partition at an offset that its log no longer has, after the records before that. */
  void stopWhereLogWentBack(Lane lane, long offset) {
    Optional<Integer> epoch =
        waiting(lane.partition)
            .reduce((earlier, later) -> later)
            .map(last -> last.raw.leaderEpoch())
            .orElse(lane.epoch);
    var place =
        new ConsumerRecord<byte[], byte[]>(
            lane.topic.name,
            lane.partition.partition(),
            offset,
            ConsumerRecord.NO_TIMESTAMP,
            TimestampType.NO_TIMESTAMP_TYPE,
            0,
            0,
            null,
            null,
            new RecordHeaders(),
            epoch);
    Fetched missing = new Fetched(lane, place, System.nanoTime());
    missing.stops = true;
    missing.fault = Positions.GONE_BACK;
    lane.stoppedBare = false;
    lanes.stop(lane, offset);
    add(missing);
  }

  private Denial reject(Fetched record, String fault) {
    if (!record.stops && !labels.skips(record.raw)) {
      record.stops = true;
      record.fault = fault;
      record.lane.stoppedBare = record.label == null && !LabelHeader.isOn(record.raw);
      lanes.stop(record.lane, record.raw.offset());
    }
    return LabelReader.reject(record.lane.topic, record.raw, fault, !record.stops);
  }

  /**
   * Waits until a denied record's block is durable.
   *
   * @throws RefusedException if it was refused instead; the record is then judged again
   */
  BlockedRecord settle(Fetched record, Denial denial) {
    try {
      return LabelReader.awaitBlock(record.raw, denial);
    } catch (RefusedException refusal) {
      // An outage refuses many at once, and finding that out one pause at a time would be slow.
      for (Fetched other : screened) {
        if (other.denial != null && other.denial.await() instanceof RefusedException) {
          other.denial = null;
        }
      }
      unscreen();
      throw refusal;
    }
  }

  /** Marks the oldest records as done, and tells the listeners of those that were denied. */
  void finish(int count) {
    for (int i = 0; i < count; i++) {
      Fetched record = screened.element();
      BlockedRecord blocked = record.denial == null ? null : settle(record, record.denial);
      screened.remove();
      record.lane.doneUpTo(record.raw.offset() + (record.stops ? 0 : 1), record.raw.leaderEpoch());
      if (blocked == null) {
        permitted--;
      } else {
        report(record, blocked);
      }
    }
  }

  private void report(Fetched record, BlockedRecord blocked) {
    try {
      if (record.stops) {
        String fault = Objects.requireNonNull(record.fault);
        var stopped =
            fault.equals(Positions.GONE_BACK)
                ? new StoppedPartitionException(fault, blocked, Positions.CURE)
                : new StoppedPartitionException(fault, blocked);
        LOG.error("{}", stopped.getMessage());
        onStopped.accept(stopped);
      } else {
        onBlocked.accept(blocked);
      }
    } catch (RuntimeException e) {
      LOG.warn("A listener failed on {}", record.reference(), e);
    }
  }

  private Stream<Fetched> waiting(TopicPartition partition) {
    return Stream.concat(screened.stream(), fresh.stream())
        .filter(record -> record.lane.partition.equals(partition));
  }

  /** The oldest position of a partition that is not done, or the fallback if that is older. */
  OffsetAndMetadata oldest(TopicPartition partition, OffsetAndMetadata fallback) {
    return waiting(partition)
        .findFirst()
        .filter(record -> record.raw.offset() < fallback.offset())
        .map(record -> record.at(0))
        .orElse(fallback);
  }

  /** Reads a record's partition again, from its oldest record that is not done. */
  void fetchAgain(Fetched record) {
    TopicPartition partition = record.lane.partition;
    lanes.seek(partition, oldest(partition, record.at(0)));
    drop(List.of(partition));
    lanes.resume();
  }

  void drop(Collection<TopicPartition> partitions) {
    unscreen();
    fresh.removeIf(record -> partitions.contains(record.lane.partition));
  }
}
