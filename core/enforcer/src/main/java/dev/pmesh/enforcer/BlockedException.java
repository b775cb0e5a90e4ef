package dev.pmesh.enforcer;

import dev.pmesh.protocol.audit.AuditId;

/** The policy forbids the transfer. The audit has the record, and retrying does not help. */
public final class BlockedException extends FlowException {
  private final AuditId auditId;

  public BlockedException(AuditId auditId) {
    // No stack trace: it would be the audit thread's, and a storm makes millions of these.
    super("blocked by policy; see 'pmesh why " + auditId + "'", false);
    this.auditId = auditId;
  }

  /** The durable record of this block. */
  public AuditId auditId() {
    return auditId;
  }
}
