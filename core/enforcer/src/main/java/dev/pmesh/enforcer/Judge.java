package dev.pmesh.enforcer;

import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides each transfer, counts it, and audits it unless the rules allow it. */
final class Judge {
  /**
   * A transfer that the rules do not allow.
   *
   * @param via how a block goes to the audit
   * @param parts where the label came from, if no zone tells
   */
  private record Case(
      Label label,
      Target to,
      String source,
      @Nullable Zone zone,
      String reference,
      Denials via,
      List<AuditEvent.Entry> parts) {
    String request() {
      return zone == null ? reference : zone.id();
    }

    List<AuditEvent.Entry> trail() {
      if (zone != null) {
        return zone.trail();
      }
      return parts.isEmpty() ? List.of(new AuditEvent.Entry(source, label)) : parts;
    }

    /** Whether no data moves, or another check counts the transfer if it goes ahead. */
    boolean isPreliminary() {
      return via.gathers()
          || !parts.isEmpty()
          || Qualifier.bare(source).equals(Qualifier.bare(to.name()));
    }
  }

  private final Target self;
  private final Lease lease;
  private final FlowCounter flows;
  private final Denials denials;
  private final Observations observations;

  Judge(Target self, Denials denials) {
    this.self = self;
    this.lease = denials.lease();
    this.flows = denials.tallies().flows();
    this.denials = denials;
    this.observations =
        new Observations(event -> denials.audit().append(denials.named(event)), HolderClock::nanos);
  }

  /** Work that began under an older policy must not leave a service that may no longer hold it. */
  @Nullable Denial leave(
      Policy policy, Label label, Target target, @Nullable Zone zone, String reference) {
    return self.allows(policy, label)
        ? check(policy, label, target, self.name(), zone, reference, denials, List.of())
        : leaveForbidden(policy, label, target, zone, reference);
  }

  private @Nullable Denial leaveForbidden(
      Policy policy, Label label, Target target, @Nullable Zone zone, String reference) {
    // A block must not wait for an observation.
    Target first =
        self.letsThrough(policy, label) && !target.letsThrough(policy, label) ? target : self;
    Denial denial = check(policy, label, first, self.name(), zone, reference, denials, List.of());
    return denial != null
        ? denial
        : check(
            lease.held().policy(), label, target, self.name(), zone, reference, denials, List.of());
  }

  @Nullable Denial check(
      Policy policy,
      Label label,
      Target to,
      String source,
      @Nullable Zone zone,
      String reference,
      Denials via,
      List<AuditEvent.Entry> parts) {
    if (to.allows(policy, label)) {
      flows.count(source, to, label, Outcome.ALLOWED);
      return null;
    }
    return decide(policy, new Case(label, to, source, zone, reference, via, parts));
  }

  /** Checks what this service has sent already, and so does not count it if it goes ahead. */
  @Nullable Denial checkAgain(Policy policy, Label label, Target to, String reference) {
    if (to.allows(policy, label)) {
      return null;
    }
    var whole = List.of(new AuditEvent.Entry(self.name(), label));
    return decide(policy, new Case(label, to, self.name(), null, reference, denials, whole));
  }

  private @Nullable Denial decide(Policy policy, Case it) {
    if (!policy.knows(it.label)) {
      return denials.refuse(Reason.STALE_POLICY);
    }
    if (!it.to.letsThrough(policy, it.label)) {
      flows.count(it.source, it.to, it.label, Outcome.BLOCKED);
      String rule = it.to.under(policy).rule(it.label);
      return it.via.block(
          it.label, it.source, it.to.name(), rule, policy.version(), it.request(), it.trail());
    }
    if (!isObserved(policy, it)) {
      return denials.refuse(Reason.NO_AUDIT);
    }
    // The record may have taken long.
    LeasedPolicy now = lease.held();
    if (!now.valid()) {
      return denials.refuse(Reason.NO_LEASE);
    }
    if (now.policy().edition() != policy.edition()) {
      return check(
          now.policy(), it.label, it.to, it.source, it.zone, it.reference, it.via, it.parts);
    }
    if (!it.isPreliminary()) {
      flows.count(it.source, it.to, it.label, Outcome.OBSERVED);
    }
    return null;
  }

  private boolean isObserved(Policy policy, Case it) {
    String rule = it.to.under(policy).rule(it.label);
    return observations.record(
        new Observations.Flow(
            it.label.withoutSubjects(),
            it.source,
            it.to.name(),
            rule,
            policy.version(),
            it.trail()),
        it::request);
  }

  /** Writes the records that {@link #leave} would wait for. */
  @Nullable Denial observeAhead(Zone zone, Label label, Target target) {
    Policy policy = lease.held().policy();
    if (mayWait(policy, target) && lease.held().valid() && lease.allows(policy, label, target)) {
      for (Target to : List.of(self, target)) {
        if (!to.allows(policy, label)
            && !isObserved(
                policy, new Case(label, to, self.name(), zone, "", denials, List.of()))) {
          return denials.refuse(Reason.NO_AUDIT);
        }
      }
    }
    return null;
  }

  boolean mayWait(Policy policy, Target target) {
    return self.under(policy).observes() || target.under(policy).observes();
  }

  /** See {@link Gate#observeUntraced}. */
  boolean observeUntraced(Label label, String source, String rule, String reference) {
    while (true) {
      LeasedPolicy held = lease.held();
      if (!self.under(held.policy()).observesUntraced()) {
        return false;
      }
      if (!held.valid()) {
        throw denials.refusal(Reason.NO_LEASE);
      }
      long version = held.policy().version();
      if (!observations.record(
          new Observations.Flow(
              label.withoutSubjects(), source, self.name(), rule, version, List.of()),
          () -> reference)) {
        throw denials.refusal(Reason.NO_AUDIT);
      }
      LeasedPolicy now = lease.held();
      if (now.valid() && now.policy().version() == version) {
        return true;
      }
    }
  }
}
