package dev.pmesh.kafka;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.policy.Label;
import java.util.zip.Checksum;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A record between the poll and its handler. */
final class Fetched {
  final Lane lane;
  final ConsumerRecord<byte[], byte[]> raw;
  final long arrivedNanos;

  /** Null until it has been read, and for good if it is missing or damaged. */
  @Nullable Label label;

  /** Set while the record is not to be handed over. */
  @Nullable Denial denial;

  /** Why it can never be handled as things are. */
  @Nullable String fault;

  /** Whether its partition waits here, so that the offset must not move past it. */
  boolean stops;

  /** Of its arrays when they were first lent to the application; negative until then. */
  private long checksum = -1;

  Fetched(Lane lane, ConsumerRecord<byte[], byte[]> raw, long arrivedNanos) {
    this.lane = lane;
    this.raw = raw;
    this.arrivedNanos = arrivedNanos;
  }

  /** Call it before each hand-over. Gives false if an earlier one has changed the arrays. */
  boolean lend(Checksum sum) {
    sum.reset();
    add(sum, raw.key());
    add(sum, raw.value());
    for (Header header : raw.headers()) {
      add(sum, header.value());
    }
    if (checksum < 0) {
      checksum = sum.getValue();
    }
    return checksum == sum.getValue();
  }

  private static void add(Checksum sum, byte @Nullable [] bytes) {
    if (bytes != null) {
      sum.update(bytes);
    }
  }

  String reference() {
    return LabelReader.reference(raw);
  }
}
