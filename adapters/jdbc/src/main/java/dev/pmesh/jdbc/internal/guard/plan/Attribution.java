package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whose rows a statement has to do with, in the tables that the policy lists under {@code
 * subjects}.
 *
 * @param unnamed by table, what it gains from data that no row's column speaks for
 * @param others for the tables that are in neither map
 * @param echo whether its result says only what became of the writer's own values
 */
public record Attribution(
    Map<Table, Subjects> known, Map<Table, Subjects> unnamed, Subjects others, boolean echo) {
  public static final Attribution UNKNOWN = new Attribution(Map.of(), Subjects.UNKNOWN);
  public static final Attribution NOBODY = new Attribution(Map.of(), Subjects.NOBODY);

  public Attribution(Map<Table, Subjects> known, Subjects others) {
    this(known, Map.of(), others, false);
  }

  /** As far as the statement's own values tell, for one run or for a batch. */
  static Attribution pinned(Policy policy, Plan plan, List<Entry> entries) throws SQLException {
    Map<Table, Subjects> known = new HashMap<>();
    Footprint.Sources sources = plan.footprint().sources(policy);
    for (Entry each : entries) {
      Parameters entry = each.values();
      for (Scan scan : plan.analysis().scans()) {
        Input input = plan.footprint().inputs().get(scan.index());
        Whose whose = sources.whose().get(input.table());
        if (whose != null && input.probed()) {
          known.merge(
              input.table(),
              Whose.subjects(policy, whose.pinned(scan, entry), unnamed(plan, scan)),
              Subjects::join);
        }
      }
      if (plan instanceof WritePlan write && plan.analysis().kind() == Kind.INSERT) {
        Whose whose = sources.whose().get(write.table());
        if (whose != null) {
          known.merge(
              write.table(),
              Whose.subjects(policy, whose.inserted(write.write(), entry), Subjects.UNKNOWN),
              Subjects::join);
        }
      }
    }
    sources.impersonal().forEach(table -> known.put(table, Subjects.NOBODY));
    return of(plan, known, Set.of());
  }

  /**
   * With these members.
   *
   * @param sifted the scans whose rows with {@link Strangers}' data are left out, or say so
   */
  public static Attribution of(Plan plan, Map<Table, Subjects> known, Set<Integer> sifted) {
    Map<Table, Subjects> unnamed = new HashMap<>();
    for (Scan scan : plan.analysis().scans()) {
      unnamed.merge(
          plan.footprint().inputs().get(scan.index()).table(),
          sifted.contains(scan.index()) ? Subjects.NOBODY : unnamed(plan, scan),
          Subjects::join);
    }
    boolean echo =
        plan instanceof WritePlan write
            && (!write.write().returning() || (write.isRowLocal() && onlyInserts(plan)));
    return new Attribution(known, unnamed, Subjects.UNKNOWN, echo);
  }

  /**
   * Those of a scan's rows, if nothing names them. A count, or whether one table has such a row,
   * takes no member's value along into the rows that its reader goes on to write.
   */
  static Subjects unnamed(Plan plan, Scan scan) {
    boolean counts =
        scan.target()
            ? onlyInserts(plan) || scan.place() != Scan.Place.RETURNED
            : plan.analysis().kind() == Kind.SELECT
                && (scan.place() == Scan.Place.COUNTED
                    || (plan.analysis().scans().size() == 1 && onlyFilters(scan)));
    return counts ? Subjects.UNKNOWN : Subjects.MIXED;
  }

  private static boolean onlyFilters(Scan scan) {
    for (Set<Clause> uses : scan.uses().values()) {
      if (uses.size() > (uses.contains(Clause.WHERE) ? 1 : 0)) {
        return false;
      }
    }
    return true;
  }

  private static boolean onlyInserts(Plan plan) {
    return plan instanceof WritePlan write
        && plan.analysis().kind() == Kind.INSERT
        && write.write().onConflict() != Write.OnConflict.DO_UPDATE;
  }

  Attribution withMembers(Map<Table, Subjects> changed) {
    return new Attribution(replaced(known, changed), unnamed, others, echo);
  }

  Attribution withUnnamed(Map<Table, Subjects> changed) {
    return new Attribution(known, replaced(unnamed, changed), others, echo);
  }

  private static Map<Table, Subjects> replaced(
      Map<Table, Subjects> all, Map<Table, Subjects> changed) {
    Map<Table, Subjects> both = new HashMap<>(all);
    both.putAll(changed);
    return both;
  }

  public Subjects of(Table table) {
    return known.getOrDefault(table, others);
  }

  Subjects ofUnnamed(Table table) {
    return unnamed.getOrDefault(table, others);
  }
}
