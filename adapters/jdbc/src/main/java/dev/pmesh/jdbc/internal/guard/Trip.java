package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Lookup} or a {@link ShortWrite}, for any driver to send in auto-commit mode. Its result
 * has one row at most, with two columns of text after the caller's. Nothing here waits. End it with
 * one call of {@link #answered} or {@link #failed}.
 */
public final class Trip {
  /** Nothing has changed or been delivered. Run the caller's statement on a guarded connection. */
  public static final int GENERAL = -1;

  /** A server that crashes in a commit may say that it lacks resources, or that it is broken. */
  private static final List<String> CRASHES = List.of("53", "58", "XX");

  private final Readers readers;
  private final Database.Current current;
  private final Plan plan;
  private final Sql sql;
  private final List<@Nullable Object> values;
  private final @Nullable Writing writing;

  /** The last is the label of the {@link GivenValues}. */
  private record Writing(ShortWrite write, Zone zone, Label sent, Label given) {}

  private Trip(
      Readers readers,
      Database.Current current,
      Plan plan,
      Sql sql,
      List<@Nullable Object> values,
      @Nullable Writing writing) {
    this.readers = readers;
    this.current = current;
    this.plan = plan;
    this.sql = sql;
    this.values = values;
    this.writing = writing;
  }

  static @Nullable Trip of(
      Readers service,
      Database database,
      Database.Current current,
      Plan plan,
      List<@Nullable Object> values)
      throws SQLException {
    Zone zone = service.gate().zone();
    Policy policy = service.gate().policy();
    Parameters parameters = Parameters.of(values);
    Readers readers =
        policy.consent().isUsed()
            ? service.about(Attribution.pinned(policy, plan, List.of(parameters)))
            : service;
    if (values.size() != plan.analysis().parameterCount()
        || plan.analysis().readsClock()
        || (policy.consent().isUsed() && !plan.footprint().sources(policy).areSwept())
        || ErasedRows.areAmong(policy, plan, List.of(parameters))
        || (plan instanceof WritePlan any
            && Strangers.of(policy, any, parameters, zone).arePossible())
        || !parameters.namedTypes().isEmpty()
        || !plan.footprint().rangesHold(parameters, true)
        || !(plan.isBlind() || readers.allow(policy, plan.footprint().sources(policy).all()))) {
      return null;
    }
    if (plan instanceof WritePlan written) {
      Label given =
          GivenValues.attributed(
              readers, written.table(), written.givenSources(policy, parameters));
      Label sent = zone.label();
      ShortWrite write = begin(readers, database, written, sent, policy);
      return write == null
          ? null
          : new Trip(
              readers,
              current,
              plan,
              written.shortPlan().sql(database),
              values,
              new Writing(write, zone, sent, given));
    }
    Lookup lookup = plan instanceof ReadPlan read ? read.lookup() : null;
    // On a guarded connection, the row itself can say whose it is.
    return lookup == null
            || readers.attribution().known().values().stream().anyMatch(Subjects::isUnscreened)
        ? null
        : new Trip(readers, current, plan, lookup.sql(), values, null);
  }

  /** Null wherever {@link Writes} would wait, or turn the write down. */
  private static @Nullable ShortWrite begin(
      Readers readers, Database database, WritePlan plan, Label sent, Policy checked)
      throws SQLException {
    Label label = plan.labelFrom(readers.gate().policy(), sent);
    if (!plan.shortPlan().isPossible()
        || !plan.table().highWater().covers(label.anonymous())
        || !database.clock().hasSample()
        || !database.tryNoteWrite()) {
      return null;
    }
    return ShortWrite.begin(readers, database, plan, label, checked);
  }

  /** One of a few objects, however often a statement runs. */
  public Sql sql() {
    return sql;
  }

  /** The value for one of {@link Sql#parameters}. */
  public @Nullable Object value(int number) {
    return number > 0
        ? values.get(number - 1)
        : Objects.requireNonNull(writing).write.own()[-number - 1];
  }

  /** The number of the caller's columns. */
  public int width() {
    return plan.width();
  }

  public boolean writes() {
    return writing != null;
  }

  /** Whether it inserts or upserts one row or fails, so that it always checks its deadline. */
  public boolean appends() {
    return plan instanceof WritePlan written
        && plan.analysis().kind() == Analysis.Kind.INSERT
        && written.write().flat()
        && written.write().onConflict() != Write.OnConflict.DO_NOTHING
        && !written.write().conflictFilter();
  }

  /** By the server's clock. Of the appends that share a commit, the earliest must run last. */
  public double deadline() {
    return writing == null ? Double.POSITIVE_INFINITY : writing.write.deadline();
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
    if (writing == null) {
      Lookup lookup = Objects.requireNonNull(((ReadPlan) plan).lookup());
      RowLabels labels = lookup.labels(first, Objects.requireNonNull(second));
      return !new Clearance(readers, plan.footprint(), labels).tryDeliver()
          ? GENERAL
          : first == null ? 0 : 1;
    } else if (first == null) {
      writing.write.metNoRow();
      return GENERAL;
    }
    writing.write.countSent(writing.sent);
    try {
      writing.write.committed(first, second);
      return 1;
    } finally {
      raiseWriter(writing);
    }
  }

  /**
   * Gives true for {@link #GENERAL}, and false for a write whose outcome is unknown. The server's
   * error has no label, so never show it. Any thread may call this.
   */
  public boolean failed(@Nullable String sqlState) {
    if (writing == null) {
      return true;
    }
    SQLException error =
        new SQLException("", mayBeCrash(sqlState) ? Queries.OUTCOME_UNKNOWN : sqlState);
    writing.write.failed(error);
    if (!Deadline.isOutcomeUnknown(error)) {
      return true;
    }
    raiseWriter(writing);
    return false;
  }

  public static boolean mayBeCrash(@Nullable String sqlState) {
    return sqlState == null || CRASHES.stream().anyMatch(sqlState::startsWith);
  }

  private void raiseWriter(Writing done) {
    if (!done.given.equals(Label.PUBLIC)) {
      done.zone.joinHeld(done.given, ((WritePlan) plan).table().name());
    }
  }
}
