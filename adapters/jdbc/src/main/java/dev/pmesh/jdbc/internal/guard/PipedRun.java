package dev.pmesh.jdbc.internal.guard;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.check.GivenValues;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.Lookup;
import dev.pmesh.jdbc.internal.guard.plan.Mode;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.Planner;
import dev.pmesh.jdbc.internal.guard.plan.ReadPlan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Step.Phase;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Steps.Way;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose steps need no connection of its own, for any driver to send in auto-commit
 * mode: a {@link Lookup} or a {@link SelfCommit}. Its result has one row at most, with two columns
 * of text after the caller's. Nothing here waits. End it with one call of {@link #answered} or
 * {@link #failed}.
 */
public final class PipedRun {
  /** Nothing has changed or been delivered. Run the caller's statement on a guarded connection. */
  public static final int GENERAL = -1;

  /** A server that crashes in a commit may say that it lacks resources, or that it is broken. */
  private static final List<String> CRASHES = List.of("53", "58", "XX");

  private final Run run;
  private final Plan plan;
  private final Database.Current current;
  private final List<@Nullable Object> values;
  private final Zone zone;
  private final GivenValues given = new GivenValues();
  private final @Nullable SelfCommit commit;
  private final Object[] own;
  private final Sql sql;

  private PipedRun(
      Guard guard,
      Plans plans,
      Database.Current current,
      Steps steps,
      List<@Nullable Object> values)
      throws SQLException {
    Database database = guard.database();
    this.plan = steps.plan();
    this.current = current;
    this.values = values;
    this.zone = guard.gate().zone();
    run = new Run(null, plans, database, guard.service().about(steps.attribution()), given, steps);
    run.perform(Phase.BEFORE);
    if (plan instanceof ReadPlan read) {
      commit = null;
      own = new Object[0];
      sql = requireNonNull(read.lookup()).sql();
      return;
    }
    sql = run.write().sql().in(steps.form().as(SelfCommit.sent(database), null));
    commit = run.beginSelfCommit();
    if (commit == null) {
      throw new Run.NeedsSession();
    }
    own = commit.own(run.own(steps.entries().get(0)));
  }

  /** Null if it must run on a guarded connection. */
  static @Nullable PipedRun of(
      Guard guard,
      Plans plans,
      Database.Current current,
      Plan plan,
      List<@Nullable Object> values) {
    Gate gate = guard.gate();
    try {
      Entry entry = new Entry(Parameters.of(values), gate.zone().learnt().subjects());
      if (values.size() != plan.analysis().parameterCount()
          || !plan.footprint().rangesHold(entry.values())) {
        return null;
      }
      Steps steps =
          Planner.steps(plan, List.of(entry), gate.policy(), Mode.piped(gate.self()), null);
      return steps.way() == Way.LOOKUP || steps.way() == Way.SELF_COMMIT
          ? new PipedRun(guard, plans, current, steps, values)
          : null;
    } catch (Run.NeedsSession | SQLException metAgainThere) {
      return null;
    }
  }

  /** One of a few objects, however often a statement runs. */
  public Sql sql() {
    return sql;
  }

  /** For a lookup only: see {@link Lookup#onStandby}. Its answer is judged like any other. */
  public Sql onStandby() {
    return requireNonNull(((ReadPlan) plan).lookup()).onStandby();
  }

  /** The value for one of {@link Sql#parameters}. */
  public @Nullable Object value(int number) {
    return number > 0 ? values.get(number - 1) : own[-number - 1];
  }

  /** The number of the caller's columns. */
  public int width() {
    return plan.width();
  }

  public boolean writes() {
    return commit != null;
  }

  /**
   * A write's deadline by the server's two clocks. Of those that share a commit, the earliest must
   * run last.
   *
   * @param parameters those of its SQL, among which the uptime is {@link WriteSql#UPTIME}
   */
  public record Limit(double wall, double uptime, List<Integer> parameters) {
    public static final Limit NONE =
        new Limit(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, List.of());

    /** What to send for a parameter, if another write follows in the same transaction. */
    public @Nullable Object before(Limit last, int position, @Nullable Object value) {
      // To read the uptime is a fifth of a write's work, and the last one's check covers this
      // one's.
      return (last.uptime <= uptime
              && position < parameters.size()
              && parameters.get(position) == WriteSql.UPTIME)
          ? (Object) Double.POSITIVE_INFINITY
          : value;
    }
  }

  /** Null unless it inserts or upserts one row or fails, and so always checks its deadline. */
  public @Nullable Limit appendsBy() {
    return commit != null && run.write().appends()
        ? new Limit(commit.deadline(), (Double) own[-WriteSql.UPTIME - 1], sql.parameters())
        : null;
  }

  /** If it has a lease, the sender must see that this has not run out. */
  public Database.Current current() {
    return current;
  }

  /**
   * Checks the result, and joins it into the current zone. For a write, call it after the commit.
   * It takes the guard's two columns, or nulls if there was no row.
   *
   * @return the number of rows that the caller has found or written, or {@link #GENERAL}
   * @throws dev.pmesh.jdbc.ResultWithheldException if a write stands but its result is forbidden
   */
  public int answered(@Nullable String first, @Nullable String second) throws SQLException {
    if (commit == null) {
      Lookup lookup = requireNonNull(((ReadPlan) plan).lookup());
      try {
        run.judge(new Answer(null, -1, lookup.labels(first, requireNonNull(second))));
        return first == null ? 0 : 1;
      } catch (Run.NeedsSession turnedDown) {
        return GENERAL;
      }
    } else if (first == null) {
      commit.metNoRow();
      return GENERAL;
    }
    try {
      RowLabels inputs = new RowLabels(plan.footprint());
      run.committed(commit, new Answer(null, 1, inputs, List.of(first), "", List.of()), second);
      return 1;
    } finally {
      given.raise(zone);
    }
  }

  /**
   * Gives true for {@link #GENERAL}, and false for a write whose outcome is unknown. The server's
   * error has no label, so never show it. Any thread may call this.
   */
  public boolean failed(@Nullable String sqlState) {
    if (commit == null) {
      return true;
    }
    SQLException error =
        new SQLException("", mayBeCrash(sqlState) ? Queries.OUTCOME_UNKNOWN : sqlState);
    commit.failed(error);
    if (!Deadline.isOutcomeUnknown(error)) {
      return true;
    }
    given.raise(zone);
    return false;
  }

  public static boolean mayBeCrash(@Nullable String sqlState) {
    return sqlState == null || CRASHES.stream().anyMatch(sqlState::startsWith);
  }
}
