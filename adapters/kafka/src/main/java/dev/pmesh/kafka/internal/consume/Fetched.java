package dev.pmesh.kafka.internal.consume;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.policy.Label;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** A record between the poll and its handler. */
final class Fetched extends RecordItem.Read {
  final Lane lane;
  final long arrivedNanos;

  /** Its own. Null until it has been read, and for good if it is missing or damaged. */
  @Nullable Label label;

  /** What its last screening gave, unless that denied it. */
  ReadBatch.@Nullable Screened screened;

  /** Set while the record is not to be handed over. */
  @Nullable Denial denial;

  /** Why it can never be handled as things are. */
  @Nullable String fault;

  /** Whether its partition waits here, so that the offset must not move past it. */
  boolean stops;

  /** Whether it has no valid label of its own, and so passes only while the service observes. */
  boolean observed;

  /** Whether the application has had its arrays, and so may have changed them. */
  boolean lent;

  Fetched(Lane lane, ConsumerRecord<byte[], byte[]> raw, long arrivedNanos) {
    super(raw);
    this.lane = lane;
    this.arrivedNanos = arrivedNanos;
  }

  @Override
  public Position position() {
    return new Position(lane.name, raw.offset());
  }

  /** The label under which it is handed over. */
  Label screenedLabel() {
    return Objects.requireNonNull(screened).label();
  }

  /** The position of this record, or with 1 of the next, and the epoch that proves it. */
  OffsetAndMetadata at(int ahead) {
    return new OffsetAndMetadata(raw.offset() + ahead, raw.leaderEpoch(), lane.topicMark);
  }
}
