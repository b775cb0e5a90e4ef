package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
import java.sql.SQLException;
import java.util.List;

/** Keeps a late request or a consumer that lags from putting an erased member's row back. */
final class ErasedRows {
  private static final String RULE = "an erased member can have no rows";

  private ErasedRows() {}

  /** As far as the statement's own values tell. */
  static boolean areAmong(Policy policy, Plan plan, List<Parameters> entries) throws SQLException {
    if (!(plan instanceof WritePlan write)
        || plan.analysis().kind() != Kind.INSERT
        || !policy.choices().hasErasures()) {
      return false;
    }
    Whose whose = plan.footprint().sources(policy).whose().get(write.table());
    for (Parameters entry : entries) {
      List<Long> members = whose == null ? null : whose.inserted(write.write(), entry);
      if (members != null && members.stream().anyMatch(policy.choices()::isErasedAsWritten)) {
        return true;
      }
    }
    return false;
  }

  static void block(Gate gate, Plan plan, List<Parameters> entries) throws SQLException {
    if (plan instanceof WritePlan write && areAmong(gate.policy(), plan, entries)) {
      Zone zone = gate.zone();
      throw gate.reject(zone, zone.label(), write.whole().store(), RULE).await();
    }
  }
}
