package dev.pmesh.jdbc.internal.guard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.GivenValues;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Attribution;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Mode;
import dev.pmesh.jdbc.internal.guard.plan.Mode.Commits;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.Planner;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Steps.Way;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.jdbc.internal.store.Sweeps;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.schema.HiddenTables;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/** One guarded connection: it plans statements, runs them, and labels their errors. */
final class Session {
  private static final int TRIES = 6;

  private static final String ONE_SNAPSHOT = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";

  private final Guard guard;
  private final Gate gate;
  private final Connection physical;
  private final Transaction transaction;
  private final Untraced untraced;
  private final GivenValues given = new GivenValues();
  private final @Nullable Replay replay;
  private Runner runner;
  private @Nullable Kind kind;
  private Readers readers;
  private boolean permittedRowsOnly;

  interface OnPlan<T> {
    T run(Plans plans, Plan plan) throws SQLException;
  }

  Session(Guard guard, Connection physical) throws SQLException {
    this.guard = guard;
    this.gate = guard.gate();
    this.physical = physical;
    this.transaction = new Transaction(this, physical);
    this.replay = guard.isStandby() ? new Replay(physical, transaction) : null;
    this.untraced = new Untraced(this, gate);
    this.runner = new Runner(physical, guard.database());
    this.readers = Readers.of(gate, null);
  }

  Readers readers() {
    return readers;
  }

  void setReader(@Nullable String destination) {
    readers = Readers.of(gate, destination);
  }

  void setPermittedRowsOnly(boolean only) {
    permittedRowsOnly = only;
  }

  boolean hasSettings() {
    return permittedRowsOnly || readers.targets().size() > 1;
  }

  /** Call before each call of the caller's. Its timeout then holds for the guard's own work too. */
  void workFor(Runner caller) {
    runner = caller;
    kind = null;
    readers = readers.about(Attribution.UNKNOWN);
  }

  Runner runner() {
    return runner;
  }

  VisibleSchema visibleSchema() throws SQLException {
    return new VisibleSchema(physical.unwrap(BaseConnection.class), this::hiddenTables);
  }

  Transaction transaction() {
    return transaction;
  }

  boolean isOnStandby() {
    return guard.isStandby();
  }

  Database database() {
    return guard.database();
  }

  /** For the guard's own statements: this connection if it is free for them, or else a spare. */
  Access access() throws SQLException {
    return (isFree() ? Access.on(physical) : database().spare()).within(runner.timeoutSeconds);
  }

  /** The same for statements on those of the mesh's tables that the transaction may have locked. */
  Access beside() throws SQLException {
    return isFree() || guard.isStandby() || physical.isClosed()
        ? access()
        : new Beside(yielding(), physical.unwrap(BaseConnection.class).getBackendPID());
  }

  /** As {@link #access}, for work that the transaction can do without if it fails. */
  private Access yielding() throws SQLException {
    return GuardRole.isPooled(physical) && !transaction.isUntouched()
        ? database().spareInPoolWith(this).within(runner.timeoutSeconds)
        : access();
  }

  private boolean isFree() throws SQLException {
    return !guard.isStandby()
        && !physical.isClosed()
        && transaction.isAbsent()
        && !physical.isReadOnly();
  }

  /** For the guard's own statements that belong to the present transaction. */
  Access own() {
    return Access.on(physical);
  }

  /** For a statement that does not carry its footprint's check. */
  void requireFresh(Plan plan) throws SQLException {
    String check = "SELECT " + plan.footprint().check();
    transaction.beforeItBegins(() -> Queries.run(physical, check));
  }

  /** Has a table's high-water label cover a label, at the end of a transaction that wrote to it. */
  void raiseHighWater(Table table, Label label) throws SQLException {
    for (int tries = 1; !table.highWater().covers(label); tries++) {
      Plans plans = guard.plans();
      try {
        database().raise(access(), plans.schema(), table, label);
      } catch (SQLException e) {
        Stop stop = recover(e, plans);
        if (tries == TRIES) {
          throw stop.giveUp();
        }
      }
    }
  }

  /** Call before anything but a query of tables that may give a transaction its snapshot. */
  void awaitReplayIfIdle() throws SQLException {
    if (replay != null && transaction.opening() != null) {
      awaitReplay(guard.plans());
    }
  }

  void awaitReplay(Plans plans) throws SQLException {
    if (replay != null) {
      replay.await(access(), plans.schema());
    }
  }

  /** Call after a query that followed {@link #awaitReplay}, before its rows are handed on. */
  void awaitPrimary(Plans plans) throws SQLException {
    if (replay != null) {
      replay.awaitPrimary(access(), plans.schema());
    }
  }

  /** Whether this is a query of no table by code in no zone, as pools and frameworks make. */
  boolean needsNoZone(Plan plan) {
    return plan.isQueryOfNoTable() && Zone.find().isEmpty();
  }

  /**
   * Call when a statement has thrown. As in PostgreSQL, its transaction fails with it. Only a query
   * that the enforcer turned down before anything was written leaves nothing half done.
   */
  void reject(Exception cause) throws SQLException {
    boolean query = kind == Kind.SELECT || kind == Kind.EXPLAIN || kind == Kind.SCHEMA_QUERY;
    boolean harmless = query && cause instanceof FlowException && !transaction.hasWritten();
    if (!harmless && kind != Kind.COMMIT && kind != Kind.ROLLBACK) {
      transaction.reject();
    }
  }

  GivenValues given() {
    return given;
  }

  @CanIgnoreReturnValue
  ServerClock serverClock() throws SQLException {
    return database().clock().sampled(physical);
  }

  Untraced untraced() {
    return untraced;
  }

  Outcome execute(String sql, Parameters parameters) throws SQLException {
    try {
      return executeTraced(sql, parameters);
    } catch (SQLException e) {
      if (untraced.takes(sql, e)) {
        return untraced.run(sql, parameters, e);
      }
      throw e;
    }
  }

  private Outcome executeTraced(String sql, Parameters parameters) throws SQLException {
    return planned(
        sql,
        (plans, plan) ->
            switch (plan.analysis().kind()) {
              case COMMIT -> commit(plan.bare().text());
              case ROLLBACK -> {
                transaction.rollback();
                yield Outcome.count(0);
              }
              case BEGIN, SAVEPOINT -> control(plan);
              case SETTING -> {
                transaction.noteSetting(plan.bare().text().startsWith("set local"));
                yield control(plan);
              }
              default -> touchData(plans, fitted(plans, plan, sql, parameters), parameters);
            });
  }

  private Outcome control(Plan plan) throws SQLException {
    boolean failed = transaction.hasFailed();
    transaction.conflicts().noteControl(plan.bare().text());
    runner.runOwn(plan.bare());
    transaction.noteControl(plan.bare().text());
    if (plan.analysis().kind() == Kind.SAVEPOINT) {
      transaction.decision().noteControl(plan.bare().text(), failed);
    }
    return Outcome.count(0);
  }

  /** The plan, or one with no key ranges if these do not hold for the values. */
  private Plan fitted(Plans plans, Plan plan, String sql, Parameters values) throws SQLException {
    return plan.footprint().rangesHold(values) ? plan : plan(plans, Plans.UNKEYED + sql);
  }

  /**
   * Runs a batch whose labels the zone has taken on, unless each entry needs steps of its own.
   *
   * @param onlyIfBlind nor if its counts would tell of the table's rows
   */
  Optional<long[]> batch(String sql, List<Entry> entries, boolean onlyIfBlind) throws SQLException {
    return planned(
        sql,
        (plans, keyed) -> {
          Plan plan = keyed;
          for (Entry entry : entries) {
            plan = fitted(plans, plan, sql, entry.values());
          }
          if (!(plan instanceof WritePlan write && write.takesBatches())
              || (onlyIfBlind && !write.isBlind())) {
            return Optional.empty();
          }
          transaction.joinSettings(plan);
          database().requireCurrent(plans.schema());
          Steps steps = Planner.steps(plan, entries, gate.policy(), mode(), null);
          return Optional.of(new WriteSender(begin(plans, steps)).send());
        });
  }

  Outcome commit(String statement) throws SQLException {
    try {
      return transaction.commit(statement);
    } catch (SQLException e) {
      throw explain(e, null);
    }
  }

  /** An error from a statement that cannot be run again. */
  SQLException explain(SQLException error, @Nullable Plan plan) throws SQLException {
    Plans plans = guard.plans();
    try {
      return label(error, plans, plan);
    } catch (SQLException stopped) {
      return giveUp(recover(stopped, plans), plans, plan);
    }
  }

  private SQLException giveUp(Stop stop, Plans plans, @Nullable Plan plan) throws SQLException {
    try {
      return new Errors(this, plans).labelled(stop, plan);
    } catch (SQLException stale) {
      return recover(stale, plans).giveUp();
    }
  }

  /** Runs a task on a statement's plan, and again if the guard stops it and nothing is lost so. */
  <T> T planned(String sql, OnPlan<T> task) throws SQLException {
    for (int tries = 1; ; tries++) {
      boolean repeatable = transaction.hasNothingToLose();
      transaction.forgetIfOver();
      if (!transaction.hasFailed() && !transaction.isAbsent()) {
        transaction.decision().noteStatement();
      }
      Plans plans = guard.plans();
      Plan plan = null;
      SQLException error;
      try {
        plan = plan(plans, sql);
        kind = plan.analysis().kind();
        try {
          T result = task.run(plans, plan);
          if (repeatable && plan.isQueryOfNoTable()) {
            transaction.noteOpeningQuery(sql);
          }
          return result;
        } catch (SQLException e) {
          error = label(e, plans, plan);
        }
      } catch (SQLException e) {
        Stop stop = recover(e, plans);
        // A standby's transaction that has yet to read anything has nothing to lose.
        if (replay != null && transaction.isOnlyOpened() && tries < TRIES) {
          continue;
        }
        if (!repeatable) {
          transaction.fail();
          throw giveUp(stop, plans, plan);
        }
        transaction.rollback();
        if (tries == TRIES) {
          throw stop == Stop.STALE ? disown() : giveUp(stop, plans, plan);
        }
        continue;
      }
      throw error;
    }
  }

  private Outcome touchData(Plans plans, Plan plan, Parameters parameters) throws SQLException {
    transaction.joinSettings(plan);
    if (needsNoZone(plan) && parameters.holdNoZonesData()) {
      requireListedTypes(plans, parameters);
      awaitReplayIfIdle();
      runner.unprepared = plan.analysis().readsClock();
      Footprint none = plan.footprint();
      ResultSet rows = requireNonNull(probed(plan.bare(), plan, parameters).rows());
      return Outcome.of(plan, rows, new Clearance(readers, none, new RowLabels(none)), -1);
    }
    Zone zone = gate.zone();
    zone.join(readers.ofOthers(parameters, zone), "a statement's parameter");
    database().requireCurrent(plans.schema());
    Work<Outcome> statement = () -> run(plans, plan, parameters, null);
    if (plan.writes() || plan.analysis().created() != null || !transaction.isAbsent()) {
      return statement.run();
    }
    try {
      // The wait for the standby, the query and its probes must all reach one server.
      return replay != null && replay.mayWander() ? inOwnTransaction(statement) : statement.run();
    } catch (SQLException e) {
      if (Stop.of(e) != Stop.INPUT_ROSE) {
        throw e;
      }
    }
    // An erasure came between the query and its probe. The next one waits for a transaction. It
    // cannot wait for a standby's, so there both get one snapshot.
    runner.release();
    transaction.forgetIfOver();
    return inOwnTransaction(
        () -> {
          if (replay != null) {
            own().run(ONE_SNAPSHOT);
            // The wait for the standby begins the transaction anew.
            transaction.noteControl(ONE_SNAPSHOT);
          }
          return statement.run();
        });
  }

  /**
   * Plans a statement of the zone's and sends it.
   *
   * @param screened as for {@link Planner#steps}
   */
  Outcome run(Plans plans, Plan plan, Parameters values, @Nullable Attribution screened)
      throws SQLException {
    List<Entry> entry = List.of(new Entry(values, gate.zone().learnt().subjects()));
    Mode mode = mode();
    Steps steps = Planner.steps(plan, entry, gate.policy(), mode, screened);
    if (steps.way() == Way.SCREENED) {
      return new Screening(this, plans, steps, mode).run();
    }
    Run run = begin(plans, steps);
    if (!plan.writes()) {
      return new QuerySender(run, plans).send();
    }
    var unused = new WriteSender(run).send();
    return run.outcome();
  }

  private Run begin(Plans plans, Steps steps) {
    runner.unprepared = false;
    readers = readers.about(steps.attribution());
    return new Run(this, plans, database(), readers, given, steps);
  }

  private Mode mode() throws SQLException {
    Conflicts conflicts = transaction.conflicts();
    boolean alone = isFree() && readers.targets().size() == 1 && !conflicts.hasOneSnapshot();
    return new Mode(
        alone ? Commits.STATEMENT : transaction.isCallers() ? Commits.CALLER : Commits.GUARD,
        readers.targets(),
        guard.isStandby(),
        conflicts.isSerializable(),
        transaction.hasWritten(),
        transaction.isRelayed(),
        permittedRowsOnly,
        runner.fetchSize,
        runner.streams(),
        transaction.mostKeyBytes());
  }

  /** The labels of a footprint's rows as they are now, with the transaction's own. */
  RowLabels probe(Footprint footprint, Parameters values) throws SQLException {
    return transaction.ownWrites(footprint).addList(runner.probe(footprint, values));
  }

  /** Runs a statement, and then takes the same. */
  Answer probed(Sql sql, Plan plan, Parameters values, Object... own) throws SQLException {
    return runner.probed(sql, plan, transaction.ownWrites(plan.footprint()), values, own);
  }

  /** Runs a query of auto-commit mode in a transaction, which its rows must outlast. */
  private Outcome inOwnTransaction(Work<Outcome> query) throws SQLException {
    boolean whole = runner.whole;
    runner.whole = true;
    try {
      return transaction.atomically(query);
    } finally {
      runner.whole = whole;
    }
  }

  void requireSwept(Footprint footprint) throws SQLException {
    Footprint.Sources sources = footprint.sources(gate.policy());
    if (!sources.areSwept()) {
      Sweeps.admit(
          access(),
          Maps.transformValues(sources.whose(), Whose::column),
          gate::policy,
          database().hasKeepers());
    }
  }

  private Plan plan(Plans plans, String sql) throws SQLException {
    Plan plan = planForAnybody(plans, sql);
    HiddenTables hidden = hiddenFrom(plan);
    return hidden.isEmpty() ? plan : plans.without(hidden, sql, forLookups());
  }

  HiddenTables hiddenFrom(Plan plan) {
    return plan.analysis().kind() == Kind.SCHEMA_QUERY ? hiddenTables() : HiddenTables.NONE;
  }

  private HiddenTables hiddenTables() {
    return OwnTables.ofOthersThan(readers.last().name(), gate.lastPolicy());
  }

  private Plan planForAnybody(Plans plans, String sql) throws SQLException {
    Plan cached = plans.cached(sql);
    if (cached != null) {
      return cached;
    }
    List<Table> met = new ArrayList<>();
    try {
      return plans.analyze(sql, forLookups(), met::add);
    } catch (UntraceableException e) {
      throw refused(plans, met, e);
    }
  }

  private Access forLookups() throws SQLException {
    if (guard.isStandby() || physical.isClosed() || transaction.hasFailed() || isFree()) {
      return access();
    }
    // Also before it begins: a wait on the spare connection would hold up all other transactions.
    return yielding()
        .beside(
            new Access() {
              @Override
              public <T> T call(Task<T> task) throws SQLException {
                return transaction.beforeItBegins(() -> task.run(physical));
              }
            });
  }

  /** Call before the server reads these values, which runs the checks of their types. */
  void requireListedTypes(Plans plans, Parameters parameters) throws SQLException {
    List<String> types = parameters.namedTypes();
    try {
      for (int i = 0; i < types.size(); i++) {
        plans.requirePure(
            access(), plans.schema().dependencies().ofTypeNamed(access(), types.get(i)));
      }
    } catch (UntraceableException e) {
      throw refused(plans, List.of(), e);
    }
  }

  private SQLException refused(Plans plans, List<Table> met, UntraceableException cause)
      throws SQLException {
    plans.requireFresh(access(), met);
    if (!gate.observes()) {
      var unusedButCounted = gate.refuse(RefusedException.Reason.UNTRACEABLE);
    }
    return new SQLException(cause.getMessage(), cause.sqlState());
  }

  /** Gives the error for the caller, or throws one of the guard's own stops. */
  private SQLException label(SQLException error, Plans plans, @Nullable Plan plan)
      throws SQLException {
    if (Stop.of(error) != null) {
      throw error;
    }
    return new Errors(this, plans).labelled(error, plan);
  }

  /** Removes the cause of a stop. Any other error is thrown. */
  private Stop recover(SQLException error, Plans plans) throws SQLException {
    Stop stop = Stop.of(error);
    if (stop == null) {
      throw error;
    }
    if (stop == Stop.STALE) {
      database().refresh(plans.schema());
    } else if (stop == Stop.LATE) {
      database().clock().doubt();
    }
    return stop;
  }

  private SQLException disown() throws SQLException {
    physical.close();
    return new SQLException("this connection no longer leads to the verified server", "08006");
  }
}
