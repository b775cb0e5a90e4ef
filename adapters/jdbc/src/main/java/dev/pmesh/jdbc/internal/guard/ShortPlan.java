package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.LastCommit;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A write of one row as one statement that commits by itself. It carries what the guard assumes,
 * and fails with no effect unless that holds: no lock keeps it waiting, the row's label is within a
 * {@link Ceiling}, and a deadline has not passed. See journal/one-statement.md.
 *
 * <p>It takes the label, the ceiling, and the deadline by the wall clock and as an uptime. After
 * the caller's columns it gives the row's label, and its {@linkplain LastCommit#POSITION position}
 * or null.
 */
final class ShortPlan {
  /** Long enough for another write of the same row to be committed. */
  static final String PATIENCE = "50";

  static final String IMPATIENT =
      "set_config('lock_timeout', '" + PATIENCE + "', true) IS NOT NULL";

  /** See {@code pmesh.on_last_step}. */
  private static final Sql LAST_STEP =
      Sql.of(
          "), last AS (DELETE FROM pmesh.tombstones WHERE false) SELECT * FROM w"
              + " WHERE set_config('pmesh.deadline', ARRAY[?::float8, ?::float8]::text, true) IS NOT NULL",
          -3,
          -4);

  private final WritePlan plan;
  private final Supplier<Sql> plain = Suppliers.memoize(() -> render("NULL"));
  private final Supplier<Sql> witnessed = Suppliers.memoize(() -> render(LastCommit.POSITION));
  private final boolean possible;
  private volatile @Nullable Ceiling last;

  ShortPlan(WritePlan plan) {
    this.plan = plan;
    this.possible =
        plan.isSelfLabelled()
            && !plan.isAttended()
            && plan.writesOneRow()
            && !plan.table().defers()
            && !plan.wastesSequence()
            && plain.get().parameters().size() <= Limits.PARAMETERS;
  }

  /** The last checks, as an expression that gives the label. */
  static Sql settled(Sql label) {
    return Sql.concat(
        "pmesh.settled(", label, Sql.of(", ?::text, ?::float8, ?::float8)", -2, -3, -4));
  }

  boolean isPossible() {
    return possible;
  }

  Sql sql(Database database) {
    return (database.lastCommit().isWanted() ? witnessed : plain).get();
  }

  Ceiling ceiling(Gate gate, Policy policy) throws SQLException {
    Ceiling known = last;
    Label highWater = plan.table().highWater();
    if (known == null || !known.isFor(policy, highWater)) {
      known = new Ceiling(gate, policy, plan, highWater);
      last = known;
    }
    return known;
  }

  private Sql render(String position) {
    boolean inserts = plan.analysis().kind() == Analysis.Kind.INSERT;
    Rewrite filter =
        new Rewrite() {
          @Override
          public @Nullable Sql rowFilter(Scan scan) {
            return inserts ? null : Sql.of(IMPATIENT);
          }
        };
    Sql write =
        plan.render(
            filter,
            UnaryOperator.identity(),
            inserts
                ? Sql.concat("CASE WHEN " + IMPATIENT + " THEN ", WritePlan.LABEL, " END")
                : WritePlan.LABEL,
            label -> Sql.concat(settled(label), ", (" + position + ")::text"));
    return plan.table().neighbours().isEmpty()
        ? write
        : Sql.concat("WITH w AS (", write, LAST_STEP);
  }
}
