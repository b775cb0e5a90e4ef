package dev.pmesh.kafka;

import dev.pmesh.protocol.audit.AuditId;

/** Where a record is that a consumer was not given, and the audit record that says why. */
public record BlockedRecord(String topic, int partition, long offset, AuditId auditId) {}
