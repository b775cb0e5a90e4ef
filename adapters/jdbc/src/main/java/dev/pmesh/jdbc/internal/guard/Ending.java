package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.Decision.Debt;
import dev.pmesh.jdbc.internal.guard.check.Holdings;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.LastCommit;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Commits or rolls back a transaction, with the checks and the labels that are then due. */
final class Ending {
  private static final String IN_TIME = "SELECT pmesh.before(?), pmesh.before_uptime(?); ";

  private final Session session;
  private final Connection physical;
  private final Transaction transaction;
  private final Map<Table, Label> floors = new HashMap<>();
  private boolean unconfirmed;
  private volatile boolean aborted;

  Ending(Session session, Connection physical, Transaction transaction) {
    this.session = session;
    this.physical = physical;
    this.transaction = transaction;
  }

  void forget() {
    floors.clear();
    unconfirmed = false;
  }

  /** Call after a write, which may have changed no row. */
  void confirmAtCommitIf(boolean unchanged) {
    unconfirmed |= unchanged;
  }

  /** No sooner, since it ends the stamp that the transaction's other statements carry. */
  void raiseFloorAtCommit(Table table, Label label) {
    floors.merge(table, label.anonymous(), Label::join);
  }

  /** What the transaction's own reads of a table must carry until then. */
  Label floorOf(Table table) {
    Label label = Label.PUBLIC;
    if (!floors.isEmpty()) {
      for (Map.Entry<Table, Label> floor : floors.entrySet()) {
        label = floor.getKey().id() == table.id() ? label.join(floor.getValue()) : label;
      }
    }
    return label;
  }

  void commit(String statement) throws SQLException {
    List<Debt> debts = debts();
    try {
      if (transaction.hasFailed()) {
        throw new SQLException("the transaction had failed, and was rolled back", "25P02");
      }
      transaction.conflicts().requireFreeKeysUnchanged();
      List<Debt> due = debts.stream().filter(Debt::isDueAtCommit).toList();
      if (!due.isEmpty()) {
        new Relabelling(session, due).beforeCommit();
      }
      if (transaction.tables().stream().anyMatch(written -> written.table().defers())) {
        // These may wait for a lock, and nothing that waits may come after the last check.
        session.runner().runOwn(Sql.of("SET CONSTRAINTS ALL IMMEDIATE"));
      }
      checkAndSend(statement);
    } catch (SQLException | RuntimeException e) {
      try {
        if (physical.isClosed() && !debts.isEmpty()) {
          // The error says that the outcome is unknown, so there is nothing to wait for.
          Arrears.start(session, debts);
        } else {
          undo(debts);
        }
      } catch (SQLException alsoFailed) {
        e.addSuppressed(alsoFailed);
      }
      throw e;
    } finally {
      transaction.noteEnd();
    }
  }

  /** Checks the written labels once more, and keeps them in flight while it commits. */
  private void checkAndSend(String statement) throws SQLException {
    Holdings holdings = transaction.holdings();
    Gate gate = session.readers().gate();
    if (!floors.isEmpty()) {
      // No rollback lowers a floor.
      holdings.checkAgain(gate);
    }
    for (Map.Entry<Table, Label> floor : floors.entrySet()) {
      session
          .beside()
          .run(Transaction.RAISE_FLOOR, floor.getKey().id(), StoredLabel.text(floor.getValue()));
    }
    Set<Map.Entry<Target, Label>> sent = transaction.sent();
    if (!sent.isEmpty()) {
      session.database().noteWrite();
    }
    List<Transfer> transfers = new ArrayList<>(1);
    boolean unknown = false;
    try {
      ServerClock.Time deadline = null;
      for (Map.Entry<Target, Label> held : Sets.union(sent, holdings.transfers(gate))) {
        // A late write to a carrier breaks no rule, since each read of it is checked.
        if (!held.getKey().under(gate.policy()).carrier()) {
          Transfer transfer =
              new TableChecks(gate, held.getKey())
                  .beginCommit(held.getValue(), sent.contains(held));
          transfers.add(transfer);
          deadline = session.serverClock().at(transfer.deadlineNanos()).orEarlier(deadline);
        }
      }
      holdings.checkAgain(gate);
      send(statement, deadline);
    } catch (SQLException e) {
      unknown = Deadline.isOutcomeUnknown(e);
      throw e;
    } finally {
      Deadline.close(transfers, unknown ? Long.MAX_VALUE : 0);
    }
  }

  /** Commits, unless one of the server's clocks has reached the deadline, if there is one. */
  private void send(String statement, ServerClock.@Nullable Time deadline) throws SQLException {
    LastCommit last = session.database().lastCommit();
    boolean witnessed = transaction.hasWritten() && last.isWanted();
    String first =
        (witnessed ? "SELECT " + LastCommit.POSITION + "; " : "")
            + (unconfirmed ? Transaction.CONFIRM + "; " : "");
    Runner runner = session.runner();
    String position =
        deadline == null
            ? runner.commitOwn(Sql.of(first + statement))
            : runner.commitOwn(
                Sql.of(first + IN_TIME + statement, -1, -2), deadline.wall(), deadline.uptime());
    last.note(witnessed ? position : null);
  }

  void rollback() throws SQLException {
    undo(debts());
  }

  /** The caller has cut the connection, from any thread. */
  void noteAbort() {
    aborted = true;
  }

  /** Closes the connection, which is a rollback. */
  void close() throws SQLException {
    try {
      List<Debt> debts = debts();
      if (!debts.isEmpty()) {
        undo(debts);
      }
    } finally {
      GuardRole.close(physical);
    }
  }

  private void undo(List<Debt> debts) throws SQLException {
    transaction.noteEnd();
    boolean broken = physical.isClosed();
    // A connection that broke by itself left nothing to decide.
    boolean owes = !debts.isEmpty() && (!broken || aborted);
    if (owes) {
      new Relabelling(session, debts).pledge();
    }
    try {
      if (!transaction.isUntouched() && !broken) {
        // A failed transaction would turn the driver's savepoint down, and the rollback with it.
        transaction.unsaved(() -> Queries.run(physical, "ROLLBACK"));
      }
      if (owes && broken) {
        new Relabelling(session, debts).afterRollback();
      } else if (owes) {
        transaction.beforeItBegins(new Relabelling(session, debts)::afterRollback);
      }
    } catch (SQLException e) {
      if (!owes) {
        throw e;
      }
      // A pool skips its other resets after an error, so it must not lend this connection again.
      physical.close();
      String cause = ": SQLSTATE " + e.getSQLState();
      throw Arrears.start(session, debts).await()
          ? new SQLException("rolled back, but the connection is lost" + cause, "08006")
          : new SQLException(
              "rolled back, but the rows have yet to take the zone's label" + cause, "08007");
    }
  }

  private List<Debt> debts() {
    return transaction.decision().debts(transaction.hasFailed());
  }
}
