package dev.pmesh.kafka;

import org.apache.kafka.common.KafkaException;

/**
 * A record has no valid label, or an output that Kafka will never take, or the log has lost records
 * that were read. The partition is not read past that place until somebody decides.
 */
public final class StoppedPartitionException extends KafkaException {
  private final BlockedRecord record;

  /** For a record that an admin can pass over. */
  public StoppedPartitionException(String fault, BlockedRecord record) {
    this(
        fault,
        record,
        "To pass over the record, run: pmesh kafka skip %s --partition %d --offset %d"
            .formatted(record.topic(), record.partition(), record.offset()));
  }

  public StoppedPartitionException(String fault, BlockedRecord record, String cure) {
    super(
        "%s-%d is stopped at offset %d: %s (audit id %s). %s"
            .formatted(
                record.topic(),
                record.partition(),
                record.offset(),
                fault,
                record.auditId(),
                cure));
    this.record = record;
  }

  public BlockedRecord record() {
    return record;
  }
}
