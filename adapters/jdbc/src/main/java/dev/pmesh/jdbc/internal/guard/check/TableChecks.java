package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.spi.Divisible;
import dev.pmesh.jdbc.internal.guard.plan.ConsentFilter;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the guard asks the enforcer about a write to one table. {@link Clearance} and {@link
 * Readers} do the same for results.
 */
public record TableChecks(Gate gate, Target table) {
  /** Whether {@link #send} would pass at once. Nothing is audited or counted. */
  public boolean maySend(Label label) {
    return gate.allows(gate.policy(), label, table);
  }

  /** The same for {@link #requireHeld}. */
  public boolean mayHold(Policy policy, Label label) {
    return table.under(policy).check(label) == Verdict.ALLOW;
  }

  /** Checks and counts the zone's flow into the table, and gives its label. */
  public Label send() {
    return gate.send(table);
  }

  /** The same for a label that the service brings, in a zone or not. */
  public void send(Label label) {
    gate.check(label, table, gate.self().name(), zoneId());
  }

  /** Blocks the write unless the table may hold a label, which is made of some parts. */
  public void requireHeld(Label label, String origin, List<AuditEvent.Entry> parts) {
    gate.check(label, table, origin, zoneId(), parts);
  }

  /** Blocks the zone's write by a rule of the guard's own. */
  public FlowException reject(String rule) {
    Zone zone = gate.zone();
    return gate.reject(zone, zone.label(), table, rule).await();
  }

  /** A label with {@code Strangers}' mark. It blocks if the table's own purposes need consent. */
  public Label marked(Label label) {
    Zone zone = gate.zone();
    Denial.requireNone(gate.tryMix(zone, label, table));
    if (needsConsent()) {
      throw gate.reject(zone, label, table, Gate.MIXING_RULE).await();
    }
    return label.about(Subjects.STRANGERS);
  }

  /** The same, but null where that would block. Nothing is audited or counted. */
  public @Nullable Label tryMarked(Label label) {
    boolean divided = gate.zone().owner() instanceof Divisible batch && batch.divide();
    return divided || needsConsent() ? null : label.about(Subjects.STRANGERS);
  }

  private boolean needsConsent() {
    return ConsentFilter.enforced(gate.policy(), List.of(table)).isNeeded();
  }

  /** Checks a label once more and keeps it in flight: one that was sent, or arose in the table. */
  public Transfer beginCommit(Label label, boolean sent) {
    Transfer transfer =
        sent ? gate.tryBeginAgain(label, table, zoneId()) : gate.tryBeginAt(label, table, zoneId());
    Denial.requireNone(transfer.denial());
    return transfer;
  }

  /** Keeps a ceiling in flight. Null unless the policy is still held, and allows all of it. */
  public @Nullable Transfer beginUpTo(Policy policy, Label ceiling) {
    return gate.tryBeginUpTo(policy, ceiling, table);
  }

  private static String zoneId() {
    return Zone.find().map(Zone::id).orElse("");
  }
}
