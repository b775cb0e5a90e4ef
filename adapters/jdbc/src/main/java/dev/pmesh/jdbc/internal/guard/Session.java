package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.jdbc.internal.store.Sweeps;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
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

  interface Step<T> {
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

  /** Says whose rows the statement that is about to run has to do with. */
  void attribute(Attribution members) {
    readers = readers.about(members);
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
    if (!readers.attribution().known().isEmpty()) {
      attribute(Attribution.UNKNOWN);
    }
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

  /** Whether a write may commit by itself: in auto-commit mode, with nothing else set. */
  boolean allowsShortWrites() throws SQLException {
    return isFree() && readers.targets().size() == 1 && !transaction.conflicts().hasOneSnapshot();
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
              case COMMIT -> commit(((ReadPlan) plan).bare().text());
              case ROLLBACK -> {
                transaction.rollback();
                yield Outcome.count(0);
              }
              case BEGIN, SAVEPOINT -> control((ReadPlan) plan);
              case SETTING -> {
                transaction.noteSetting(((ReadPlan) plan).bare().text().startsWith("set local"));
                yield control((ReadPlan) plan);
              }
              default -> {
                requireListedTypes(plans, parameters);
                boolean keyed = plan.footprint().rangesHold(parameters, runner.typesStrings());
                yield touchData(plans, keyed ? plan : plan(plans, Plans.UNKEYED + sql), parameters);
              }
            });
  }

  private Outcome control(ReadPlan plan) throws SQLException {
    boolean failed = transaction.hasFailed();
    transaction.conflicts().noteControl(plan.bare().text());
    runner.runOwn(plan.bare());
    transaction.noteControl(plan.bare().text());
    if (plan.analysis().kind() == Kind.SAVEPOINT) {
      transaction.decision().noteControl(plan.bare().text(), failed);
    }
    return Outcome.count(0);
  }

  /** Runs a batch as one pipeline, unless each entry needs its own round trips. */
  Optional<long[]> pipeline(String sql, List<Parameters> entries) throws SQLException {
    return planned(
        sql,
        (plans, keyed) -> {
          Plan plan = keyed;
          for (Parameters entry : entries) {
            requireListedTypes(plans, entry);
            if (!plan.footprint().rangesHold(entry, runner.typesStrings())) {
              plan = plan(plans, Plans.UNKEYED + sql);
            }
          }
          if (!(plan instanceof WritePlan write)
              || !write.isSelfLabelled()
              || write.isAttended()
              || !ErasedRows.unnamed(gate.policy(), plan, entries).isEmpty()
              || plan.width() > 0) {
            return Optional.empty();
          }
          Zone zone = gate.zone();
          entries.forEach(entry -> entry.joinInto(zone, readers));
          transaction.joinSettings(plan);
          if (gate.policy().consent().isUsed()) {
            requireSwept(plan.footprint());
            attribute(Attribution.pinned(gate.policy(), plan, entries));
          }
          runner.unprepared = plan.analysis().readsClock();
          requirePrimary();
          database().requireCurrent(plans.schema());
          transaction.conflicts().expect(runner, plans, plan, entries.get(0));
          Writes writes = new Writes(this, runner, plans, write);
          for (Parameters entry : entries) {
            writes.noteGiven(entry);
          }
          Work<long[]> batch = () -> new BatchWrite(writes).run(entries);
          return Optional.of(
              gate.policy().consent().isUsed()
                  ? transaction.erasures().around(gate, write, entries, batch)
                  : batch.run());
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

  /** Runs a step on a statement's plan, and again if the guard stops it and nothing is lost so. */
  <T> T planned(String sql, Step<T> step) throws SQLException {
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
          T result = step.run(plans, plan);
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
    runner.unprepared = plan.analysis().readsClock();
    transaction.joinSettings(plan);
    if (needsNoZone(plan) && parameters.holdNoZonesData()) {
      awaitReplayIfIdle();
      ResultSet rows =
          runner.probedQuery(((ReadPlan) plan).bare(), plan.footprint(), parameters).rows();
      Footprint none = plan.footprint();
      return Outcome.of(plan, rows, new Clearance(readers, none, new RowLabels(none)), -1);
    }
    parameters.joinInto(gate.zone(), readers);
    database().requireCurrent(plans.schema());
    if (replay != null
        && replay.mayWander()
        && plan instanceof ReadPlan
        && transaction.isAbsent()) {
      // The wait for the standby, the query and its probes must all reach one server.
      return onOneStandby(() -> runScreened(plans, plan, parameters));
    }
    return runScreened(plans, plan, parameters);
  }

  /** As in {@link Reads#run}, a second try has one snapshot. */
  private Outcome onOneStandby(Work<Outcome> query) throws SQLException {
    try {
      return inOwnTransaction(query);
    } catch (SQLException e) {
      if (Stop.of(e) != Stop.INPUT_ROSE) {
        throw e;
      }
    }
    runner.release();
    transaction.forgetIfOver();
    return inOwnTransaction(
        () -> {
          own().run(Reads.ONE_SNAPSHOT);
          // The wait for the standby begins the transaction anew.
          transaction.noteControl(Reads.ONE_SNAPSHOT);
          return query.run();
        });
  }

  /** Runs a query of auto-commit mode in a transaction, which its rows must outlast. */
  Outcome inOwnTransaction(Work<Outcome> query) throws SQLException {
    boolean whole = runner.whole;
    runner.whole = true;
    try {
      return transaction.atomically(query);
    } finally {
      runner.whole = whole;
    }
  }

  private Outcome runScreened(Plans plans, Plan plan, Parameters parameters) throws SQLException {
    Execution execution = new Execution(this, plans, permittedRowsOnly);
    if (!gate.policy().consent().isUsed()) {
      return execution.run(plan, parameters);
    }
    requireSwept(plan.footprint());
    return new Screening(this, plans, plan, parameters).run(execution);
  }

  void requireSwept(Footprint footprint) throws SQLException {
    Footprint.Sources sources = footprint.sources(gate.policy());
    if (!sources.areSwept()) {
      Sweeps.admit(access(), Maps.transformValues(sources.whose(), Whose::column), gate::policy);
    }
  }

  /** A statement that is forbidden whichever rows it meets need not run. Gives its least label. */
  @CanIgnoreReturnValue
  Label checkAhead(Plans plans, Footprint footprint) throws SQLException {
    Policy policy = gate.policy();
    Label least = footprint.sources(policy).all();
    if (!readers.allow(policy, least)) {
      plans.requireFresh(access(), footprint.relations());
      new Clearance(readers, footprint, new RowLabels(footprint)).check(gate.zone());
    }
    return least;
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
      database().clock().forget();
    }
    return stop;
  }

  private SQLException disown() throws SQLException {
    physical.close();
    return new SQLException("this connection no longer leads to the verified server", "08006");
  }

  void requirePrimary() throws SQLException {
    if (guard.isStandby()) {
      throw new SQLException("a standby takes no writes", "25006");
    }
  }
}
