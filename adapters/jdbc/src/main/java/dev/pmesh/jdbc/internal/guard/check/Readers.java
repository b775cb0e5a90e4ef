package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.plan.Attribution;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a connection's results reach: this service, and maybe one on whose behalf it asks. */
public record Readers(Gate gate, List<Target> targets, Attribution attribution) {
  public static Readers of(Gate gate, @Nullable String other) {
    return new Readers(
        gate,
        other == null ? List.of(gate.self()) : List.of(gate.self(), gate.target(other)),
        Attribution.UNKNOWN);
  }

  /** The same, for a statement about these members. */
  @SuppressWarnings("ReferenceEquality") // It only saves a copy.
  public Readers about(Attribution members) {
    return members == attribution ? this : new Readers(gate, targets, members);
  }

  /** For data that stays in the database. */
  public Readers nobody() {
    return new Readers(gate, List.of(), attribution);
  }

  /** Checks a label that belongs to no input, and joins it into the zone. */
  public void gain(Label label, String origin) {
    Zone zone = gate.zone();
    if (!zone.label().covers(label)) {
      for (Target reader : targets) {
        gate.check(label, reader, origin, zone.id());
      }
      zone.join(label, origin);
    }
  }

  /** A count of the rows that a zone wrote gives it none of their members' values to copy. */
  public static void joinWritten(Zone zone, Label rows, String origin) {
    if (rows.subjects().hasMembers()) {
      zone.join(rows.apartFromConsent(), origin);
      zone.joinHeld(rows, origin);
    } else {
      zone.join(rows, origin);
    }
  }

  /** Whether all of them may see a label. Nothing is audited. */
  public boolean allow(Policy policy, Label label) {
    for (Target target : targets) {
      if (target.under(policy).check(label) != Verdict.ALLOW) {
        return false;
      }
    }
    return true;
  }

  /** Blocks a label, or records that it is only observed, for each reader who may not see it. */
  public void require(Label label, String origin, List<AuditEvent.Entry> parts) {
    for (Target reader : targets) {
      if (reader.under(gate.policy()).check(label) != Verdict.ALLOW) {
        gate.check(label, reader, origin, gate.zone().id(), parts);
      }
    }
  }

  /** The same for those who only observe, and so have had nothing left out. */
  public void observe(Policy policy, Label label, String origin) {
    for (Target reader : targets) {
      if (reader.under(policy).observes() && reader.under(policy).check(label) != Verdict.ALLOW) {
        gate.check(label, reader, origin, gate.zone().id());
      }
    }
  }

  /** The record of so many rows of a table that were left out. */
  public AuditEvent omission(Table table, Label label, String rule, long rows) {
    long version = gate.policy().version();
    return new AuditEvent(
        AuditEvent.Kind.OMISSION,
        label,
        table.name(),
        last().name(),
        rule,
        version,
        gate.zone().id(),
        List.of(),
        rows);
  }

  /** Counts a refusal, and gives it with its cure. */
  public RefusedException refuse(RefusedException.Reason reason, String cure) {
    gate.refuse(reason).await();
    return new RefusedException(reason, cure);
  }

  /** Refuses a value that code in no zone gave, unless the service only observes. */
  public void requireObserved(String cure) {
    if (!gate.observes() || !gate.observeZoneless(gate.zone(), "a value of an SQL statement")) {
      throw refuse(RefusedException.Reason.NO_ZONE, cure);
    }
  }

  /** The label that a zone's statement has from values that it did not set. */
  public Label ofOthers(Parameters values, Zone zone) {
    return values.setOutside(
        zone,
        () ->
            requireObserved(
                "a parameter was set outside one; set it in the zone that its value comes from"));
  }

  public Target last() {
    return targets.get(targets.size() - 1);
  }
}
