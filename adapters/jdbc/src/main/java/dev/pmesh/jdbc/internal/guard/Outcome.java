package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import java.sql.ResultSet;
import java.sql.SQLWarning;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a statement gave, already checked and joined into the zone.
 *
 * @param count the rows that it changed, or -1 for a query
 */
record Outcome(@Nullable Rows rows, long count, @Nullable SQLWarning warning) {
  record Rows(ResultSet physical, Plan plan, Clearance clearance, @Nullable RowMembers members) {}

  static Outcome count(long count) {
    return new Outcome(null, count, null);
  }

  static Outcome of(Plan plan, ResultSet rows, Clearance clearance, long count) {
    boolean none = plan instanceof WritePlan write && !write.write().returning();
    return new Outcome(none ? null : new Rows(rows, plan, clearance, null), count, null);
  }

  /** A query's, whose rows are dropped if one of their members withdraws before they are read. */
  Outcome watching(RowMembers members) {
    Rows all = Objects.requireNonNull(rows);
    return new Outcome(new Rows(all.physical, all.plan, all.clearance, members), count, warning);
  }

  /** With no more of a write's rows than a limit, which is none if it is 0. */
  Outcome limitedTo(int maxRows) {
    if (rows == null || maxRows == 0 || count <= maxRows) {
      return this;
    }
    ResultSet first = new FirstRows(rows.physical, maxRows).as(ResultSet.class);
    return new Outcome(new Rows(first, rows.plan, rows.clearance, null), count, warning);
  }

  Outcome warning(String text) {
    return new Outcome(rows, count, new SQLWarning(text, "01000"));
  }
}
