package dev.pmesh.kafka;

import org.apache.kafka.common.KafkaException;

/**
 * A record has no valid label, or an output that Kafka will never take, or the log has lost records
 * that were read. The partition is not read past that place until somebody decides.
 */
public final class StoppedPartitionException extends KafkaException {
  private final BlockedRecord record;

  StoppedPartitionException(String fault, BlockedRecord record) {
    super(
        ("%1$s-%2$d is stopped at offset %3$d: %4$s (audit id %5$s). "
                + (fault.equals(Positions.GONE_BACK)
                    ? "To go on, rewind the consumer to before the loss, or reset its group's offsets"
                    : "To pass over the record, run: pmesh kafka skip %1$s --partition %2$d"
                        + " --offset %3$d"))
            .formatted(
                record.topic(), record.partition(), record.offset(), fault, record.auditId()));
    this.record = record;
  }

  public BlockedRecord record() {
    return record;
  }
}
