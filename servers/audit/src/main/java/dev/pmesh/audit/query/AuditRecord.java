package dev.pmesh.audit.query;

import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.Batch;
import java.time.Instant;

/**
 * A stored event.
 *
 * @param time the writer's clock, read after the decision and before its effect
 * @param service the name in the writer's certificate, or {@code admin:NAME} for an admin
 */
public record AuditRecord(AuditId id, Instant time, String service, AuditEvent event) {

  static AuditRecord at(Batch batch, int position, AuditEvent event) {
    return new AuditRecord(
        new AuditId(batch.getIncarnation(), batch.getFirstSequence() + position),
        Instant.ofEpochMilli(batch.getTimeMillis()),
        batch.getWriter(),
        event);
  }
}
