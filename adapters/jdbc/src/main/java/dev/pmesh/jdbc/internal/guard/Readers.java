package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a connection's results reach: this service, and maybe one on whose behalf it asks. */
record Readers(Gate gate, List<Target> targets, Attribution attribution) {
  static Readers of(Gate gate, @Nullable String other) {
    return new Readers(
        gate,
        other == null ? List.of(gate.self()) : List.of(gate.self(), gate.target(other)),
        Attribution.UNKNOWN);
  }

  /** The same, for a statement about these members. */
  Readers about(Attribution members) {
    return new Readers(gate, targets, members);
  }

  /** For data that stays in the database. */
  Readers nobody() {
    return new Readers(gate, List.of(), attribution);
  }

  /** Checks a label that belongs to no input, and joins it into the zone. */
  void gain(Label label, String origin) {
    Zone zone = gate.zone();
    if (!zone.label().covers(label)) {
      for (Target reader : targets) {
        gate.check(label, reader, origin, zone.id());
      }
      zone.join(label, origin);
    }
  }

  /** Whether all of them may see a label. Nothing is audited. */
  boolean allow(Policy policy, Label label) {
    for (Target target : targets) {
      if (target.under(policy).check(label) != Verdict.ALLOW) {
        return false;
      }
    }
    return true;
  }

  boolean areCarriers(Policy policy) {
    for (Target target : targets) {
      if (!target.under(policy).carrier()) {
        return false;
      }
    }
    return true;
  }

  /** Counts a refusal, and gives it with its cure. */
  RefusedException refuse(RefusedException.Reason reason, String cure) {
    gate.refuse(reason).await();
    return new RefusedException(reason, cure);
  }

  /** Refuses a value that code in no zone gave, unless the service only observes. */
  void requireObserved(String cure) {
    if (!gate.observes() || !gate.observeZoneless(gate.zone(), "a value of an SQL statement")) {
      throw refuse(RefusedException.Reason.NO_ZONE, cure);
    }
  }

  Target last() {
    return targets.get(targets.size() - 1);
  }
}
