package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.Deadline;
import dev.pmesh.jdbc.internal.guard.PipedRun;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.ReadLease;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import io.vertx.sqlclient.RowSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement of one zone. It has no rule of its own: the guard makes its {@link PipedRun} and
 * judges the answer, and whatever that does not settle runs on a guarded connection. So only those
 * show a server's error or record a block. One thread at a time works on it.
 */
final class GuardedCall<T> {
  private static final int MAX_TRIPS = 8;

  private final GuardedSender sender;
  private final Statement<T> statement;
  private final Reply<T> reply;
  private final boolean plain;

  /** The zone as it was at the call. What it reads later cannot be in values that were copied. */
  private final Zone asker;

  private int trips;
  private boolean isLookup;
  private @Nullable Schema tried;
  private long policyVersion;

  /** A schema that the server has just turned down. */
  private @Nullable Schema stale;

  private boolean unleased;

  /** A write whose columns the driver may be unable to read, which would show too late. */
  private @Nullable Text unproved;

  GuardedCall(GuardedSender sender, Statement<T> statement, Reply<T> reply) {
    this.sender = sender;
    this.statement = statement;
    this.reply = reply;
    this.plain = Values.arePlain(statement.values());
    var unusedButCaughtUp = reply.zone().label();
    this.asker = plain ? reply.zone().subZone() : reply.zone();
  }

  /** On the caller's thread. */
  void start() {
    try {
      pipeOrPool();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void pipeOrPool() {
    if (!tryPipe()) {
      // No server has turned it down, so the guard may only lack something.
      tried = null;
      toPool();
    }
  }

  private boolean tryPipe() {
    if (!plain || trips >= MAX_TRIPS || !sender.primary().isUsable()) {
      return false;
    }
    policyVersion = sender.guard().gate().lastPolicy().version();
    PipedRun run = sender.guard().piped(statement.sql(), statement.values());
    if (run == null) {
      return false;
    }
    trips++;
    Database.Current current = run.current();
    tried = current.schema();
    isLookup = !run.writes();
    Text text = sender.primary().texts.of(run.sql().text());
    unproved = run.writes() && run.width() > 0 && !text.isDescribed() ? text : null;
    if (unproved != null || !text.suitsAPipe(run.sql().parameters().size())) {
      var unused = run.failed(Request.UNSENT);
      return false;
    }
    List<@Nullable Object> values = new ArrayList<>(run.sql().parameters().size());
    for (int number : run.sql().parameters()) {
      values.add(run.value(number));
    }
    boolean toDescribe = isLookup && !text.isDescribed();
    Request request =
        new Request(
            text.typedFor(values, toDescribe),
            List.of(Values.toDriver(values)),
            run.writes(),
            run.appendsBy(),
            statement.deadline(),
            toDescribe ? none -> described(run, text, none) : rows -> answered(run, text, rows),
            failure -> in(asker, () -> failed(run, text, failure)));
    sender.notePiped(statement.sql());
    ReadLease lease = current.lease();
    if (isLookup && !toDescribe && lease != null) {
      Hedging.Repeat repeat = new StandbyLookup(run, text, sender.primary().texts);
      Loop.run(() -> sender.copies().lookUp(request, current.schema(), lease, repeat));
    } else {
      Loop.run(() -> sender.copies().send(request, current.schema(), lease));
    }
    return true;
  }

  private void described(PipedRun run, Text text, RowSet<io.vertx.sqlclient.Row> none) {
    text.describe(none.columnDescriptors());
    var unused = run.failed(Request.UNSENT);
    in(asker, this::pipeOrPool);
  }

  private void answered(PipedRun run, Text text, RowSet<io.vertx.sqlclient.Row> rows) {
    text.noteAnswer();
    if (run.writes() && policyVersion != sender.guard().gate().lastPolicy().version()) {
      // Its result may be blocked now, and that waits for the audit.
      Loop.ASIDE.execute(() -> in(reply.zone(), () -> deliver(run, text, rows)));
    } else {
      in(reply.zone(), () -> deliver(run, text, rows));
    }
  }

  private void deliver(PipedRun run, Text text, RowSet<io.vertx.sqlclient.Row> rows)
      throws SQLException {
    io.vertx.sqlclient.Row row = rows.size() == 0 ? null : rows.iterator().next();
    int count =
        row == null
            ? run.answered(null, null)
            : run.answered(row.getString(run.width()), row.getString(run.width() + 1));
    if (count == PipedRun.GENERAL) {
      toPool();
    } else {
      boolean shown = count > 0 && (run.width() > 0 || !run.writes());
      give(
          statement
              .result()
              .of(shown ? Values.rows(rows, run.width(), text.columnTypes()) : List.of(), count));
    }
  }

  private void failed(PipedRun run, Text text, SQLException failure) {
    String state = failure.getSQLState();
    text.heed(failure);
    sender.primary().heed(failure);
    String cause = failure instanceof Request.Unleased none ? none.causeState : state;
    if (!run.failed(state)) {
      fail(Failures.unknown(state));
    } else if (failure instanceof Request.Hopeless) {
      fail(requireNonNull(failure.getCause()));
    } else if (isLate()) {
      fail(Failures.late());
    } else if (failure instanceof Request.Outdated) {
      trips--;
      pipeOrPool();
    } else if (Pipe.isEnding(cause) || isOnlySlow(cause)) {
      pipeOrPool();
    } else {
      stale = Database.STALE.equals(cause) ? tried : null;
      unleased = stale == null && failure instanceof Request.Unleased;
      // With its lease back, the same primary may be tried again.
      tried = unleased ? null : tried;
      toPool();
    }
  }

  /**
   * A write's deadline, or a wait for a lock that may only be the one on a table's end. A slow
   * server causes both, and would be slower still if each sent a write to the pool.
   */
  private boolean isOnlySlow(@Nullable String state) {
    return !isLookup && ("PM002".equals(state) || ("55P03".equals(state) && trips <= 2));
  }

  private boolean isLate() {
    return System.nanoTime() - statement.deadline() >= 0;
  }

  private void toPool() {
    sender.pool().run(() -> in(asker, this::onPool), this::fail);
  }

  /**
   * After a start or a failover, the first in the queue prepares the pipes for those behind it. If
   * it has been piped before, that takes none of the pool's connections, which a new primary would
   * have to give to all its clients at once.
   */
  private void onPool() throws SQLException {
    Database database = sender.guard().database();
    Schema schema = database.schema();
    try {
      if (tried != schema || stale != null) {
        if (sender.everPiped().contains(statement.sql()) && !isLate()) {
          schema = sender.guard().catchUp(statement.sql(), stale, unleased);
        } else if (database.current() == null) {
          database.requireCurrent(schema);
        }
      }
    } catch (SQLException dealtWithByTheConnection) {
      tried = schema;
    }
    stale = null;
    if (tried == schema || isLate() || !tryPipe()) {
      sender.pool().lend(this::runOn, statement.deadline(), this::give, this::failedOnPool);
    }
  }

  /** The pool may have lent a connection that a failover had just ended. */
  private void failedOnPool(Throwable failure) {
    if (isLookup
        && trips++ < MAX_TRIPS
        && failure instanceof SQLException error
        && Deadline.isOutcomeUnknown(error)) {
      toPool();
    } else {
      fail(failure);
    }
  }

  private T runOn(Connection connection) throws SQLException {
    Text text = unproved;
    return statement.runOn(connection, text == null ? types -> {} : text::noteReturned);
  }

  private interface Step {
    void run() throws SQLException;
  }

  private void in(Zone zone, Step step) {
    try (Scope scope = zone.bind()) {
      step.run();
    } catch (SQLException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void give(T result) {
    raiseZone();
    reply.give(result);
  }

  private void fail(Throwable failure) {
    raiseZone();
    reply.fail(failure);
  }

  /** Step by step, so that the audit can name the table that each part came from. */
  private void raiseZone() {
    Label read = asker.label();
    if (reply.zone().label().covers(read)) {
      // It may have held these members only as those whose rows it wrote.
      reply.zone().join(Label.PUBLIC.about(read.subjects()), "the members of its rows");
      return;
    }
    // A trail names no members.
    for (AuditEvent.Entry rise : asker.trail()) {
      if (!reply.zone().label().withoutSubjects().covers(rise.label())) {
        reply.zone().join(rise.label().about(read.subjects()), rise.origin());
      }
    }
    if (!reply.zone().label().covers(read)) {
      reply.zone().join(read, "the members of its rows");
    }
  }
}
