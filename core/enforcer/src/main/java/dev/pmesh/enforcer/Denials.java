package dev.pmesh.enforcer;

import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.internal.audit.ExitNames;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditSink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the two outcomes that stop a transfer: a block is audited, and a refusal is counted.
 *
 * @param gathers whether blocks wait for the audit's next flush
 */
record Denials(ControlLink link, AuditSink audit, Lease lease, Tallies tallies, boolean gathers) {

  RefusedException refusal(Reason reason) {
    tallies.refused(reason);
    if (reason == Reason.NO_LEASE || reason == Reason.STALE_POLICY) {
      link.renewSoon();
    }
    return new RefusedException(reason);
  }

  Denial refuse(Reason reason) {
    return new Denial(CompletableFuture.completedFuture(refusal(reason)));
  }

  AuditEvent named(AuditEvent event) {
    Policy policy = lease.held().policy();
    return ExitNames.veil(event.namedBy(policy), policy);
  }

  Denial block(
      @Nullable Label label,
      String source,
      String destination,
      String rule,
      long version,
      String reference,
      List<AuditEvent.Entry> trail) {
    var event =
        new AuditEvent(
            AuditEvent.Kind.BLOCK, label, source, destination, rule, version, reference, trail, 1);
    return new Denial(
        (gathers ? audit.gather(named(event)) : audit.append(named(event)))
            .handle(
                (id, failure) ->
                    failure == null ? new BlockedException(id) : refusal(Reason.NO_AUDIT)));
  }
}
