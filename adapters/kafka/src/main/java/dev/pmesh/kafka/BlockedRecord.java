package dev.pmesh.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.protocol.audit.AuditId;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Where a record is that a consumer was not given, and the audit record that says why. */
public record BlockedRecord(String topic, int partition, long offset, AuditId auditId) {

  /** Waits until a denial is a durable block, and throws the refusal if it is not. */
  static BlockedRecord await(ConsumerRecord<?, ?> record, Denial denial) {
    FlowException outcome = denial.await();
    if (outcome instanceof BlockedException blocked) {
      return new BlockedRecord(
          record.topic(), record.partition(), record.offset(), blocked.auditId());
    }
    throw outcome;
  }
}
