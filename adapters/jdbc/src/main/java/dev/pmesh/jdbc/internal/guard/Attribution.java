package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Scan;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whose rows a statement has to do with, in the tables that the policy lists under {@code
 * subjects}.
 *
 * @param others for the tables that are not among the known ones
 */
record Attribution(Map<Table, Subjects> known, Subjects others) {
  static final Attribution UNKNOWN = new Attribution(Map.of(), Subjects.UNKNOWN);
  static final Attribution NOBODY = new Attribution(Map.of(), Subjects.NOBODY);

  /** As far as the statement's own values tell, for one run or for a batch. */
  static Attribution pinned(Policy policy, Plan plan, List<Parameters> entries)
      throws SQLException {
    Map<Table, Subjects> known = new HashMap<>();
    Footprint.Sources sources = plan.footprint().sources(policy);
    for (Parameters entry : entries) {
      for (Scan scan : plan.analysis().scans()) {
        Input input = plan.footprint().inputs().get(scan.index());
        Whose whose = sources.whose().get(input.table());
        if (whose != null && input.probed()) {
          known.merge(
              input.table(), Whose.subjects(policy, whose.pinned(scan, entry)), Subjects::join);
        }
      }
      if (plan instanceof WritePlan write && plan.analysis().kind() == Kind.INSERT) {
        Whose whose = sources.whose().get(write.table());
        if (whose != null) {
          known.merge(
              write.table(),
              Whose.subjects(policy, whose.inserted(write.write(), entry)),
              Subjects::join);
        }
      }
    }
    sources.impersonal().forEach(table -> known.put(table, Subjects.NOBODY));
    return new Attribution(known, Subjects.UNKNOWN);
  }

  Subjects of(Table table) {
    return known.getOrDefault(table, others);
  }
}
