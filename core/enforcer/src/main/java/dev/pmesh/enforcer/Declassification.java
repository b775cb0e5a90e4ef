package dev.pmesh.enforcer;

import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.policy.Declassifier;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** One use of a declassifier: a check, a durable record, and a second check. */
record Declassification(Gate gate, Zone zone, Label label, String name) {

  /** A zone with the lowered label, or else a {@link FlowException}. */
  CompletableFuture<Zone> run() {
    return checked(
        (policy, declassifier) -> {
          Label recorded = declassifier.apply(label);
          return gate.recordAsync(event(policy, declassifier))
              .thenCompose(id -> checked((now, again) -> release(recorded, again)));
        });
  }

  /** The policy may have changed while the record was written. The stricter result stands. */
  private CompletableFuture<Zone> release(Label recorded, Declassifier declassifier) {
    Label lowered = recorded.join(declassifier.apply(label));
    var consent = gate.lastPolicy().consent();
    if (consent.isUsed()) {
      // Unknown ones too, though no category is left.
      lowered = consent.releasedBy(name, label, lowered);
    }
    gate.tallies().flows().count(service(), gate.target(name), label, Outcome.DECLASSIFIED);
    return CompletableFuture.completedFuture(zone.lowered(label, lowered, "declassifier " + name));
  }

  private CompletableFuture<Zone> checked(
      BiFunction<Policy, Declassifier, CompletableFuture<Zone>> next) {
    LeasedPolicy held = gate.lease().held();
    Policy policy = held.policy();
    if (!held.valid()) {
      return fail(gate.refuse(Reason.NO_LEASE));
    }
    if (!policy.knows(label)) {
      return fail(gate.refuse(Reason.STALE_POLICY));
    }
    if (!gate.self().letsThrough(policy, label)) {
      return block(policy, Outcome.BLOCKED, service(), gate.self().under(policy).why(label).rule());
    }
    Optional<Declassifier> usable = policy.declassifier(name).filter(d -> d.usableBy(service()));
    return usable.isPresent()
        ? next.apply(policy, usable.get())
        : block(policy, Outcome.NOT_DECLASSIFIED, name, "declassifiers/" + name);
  }

  private CompletableFuture<Zone> block(
      Policy policy, Outcome outcome, String destination, String rule) {
    gate.tallies().flows().count(service(), gate.target(destination), label, outcome);
    return fail(
        gate.denials()
            .block(label, service(), destination, rule, policy.version(), zone.id(), zone.trail()));
  }

  private AuditEvent event(Policy policy, Declassifier declassifier) {
    return new AuditEvent(
        AuditEvent.Kind.DECLASSIFY,
        label,
        service(),
        name,
        declassifier.rule(),
        policy.version(),
        zone.id(),
        zone.trail(),
        1);
  }

  private String service() {
    return gate.self().name();
  }

  private static CompletableFuture<Zone> fail(Denial denial) {
    return denial.settled().thenCompose(CompletableFuture::failedFuture);
  }
}
