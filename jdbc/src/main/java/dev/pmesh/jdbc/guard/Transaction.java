package dev.pmesh.jdbc.guard;

import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.store.Queries;
import dev.pmesh.jdbc.store.Queries.Work;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A connection's transaction, and what it has written. */
final class Transaction {
  private final Session session;
  private final Connection physical;
  private final BaseConnection driver;
  private final Conflicts conflicts;
  private final Map<Target, Label> labels = new HashMap<>();
  private final Map<Target, Input> tables = new HashMap<>();

  Transaction(Session session, Connection physical) throws SQLException {
    this.session = session;
    this.physical = physical;
    this.driver = physical.unwrap(BaseConnection.class);
    this.conflicts = new Conflicts(session);
  }

  Conflicts conflicts() {
    return conflicts;
  }

  /** Whether a statement would commit by itself. */
  boolean isAbsent() throws SQLException {
    return isUntouched() && physical.getAutoCommit();
  }

  /** Whether rolling back would lose nothing. */
  boolean isUntouched() {
    return driver.getTransactionState() == TransactionState.IDLE;
  }

  /** Call before each statement. */
  void forgetIfOver() {
    if (isUntouched()) {
      conflicts.forget();
      labels.clear();
      tables.clear();
    }
  }

  void wrote(Input table, Label label) {
    created(table.store(), label);
    tables.put(table.store(), table);
  }

  void created(Target table, Label label) {
    labels.merge(table, label, Label::join);
  }

  /**
   * The labels to which a probe's answer is added. A snapshot shows this transaction's own rows,
   * but may be older than the rise of the high-water label that covers them.
   */
  RowLabels ownWrites(Footprint footprint) {
    RowLabels own = new RowLabels(footprint);
    for (int i = 0; !labels.isEmpty() && i < footprint.inputs().size(); i++) {
      Input input = footprint.inputs().get(i);
      Label written = labels.get(input.store());
      if (written != null && input.probed() && input.range() == null) {
        own.add(i, new StoredLabel(written, false, false));
      }
    }
    return own;
  }

  /** The tables on which a deferred constraint could fail. */
  Collection<Input> tables() {
    return tables.values();
  }

  /**
   * Runs work whose effect must not be committed if it throws: in a transaction of its own, or else
   * in the caller's, which then fails as it would on any error.
   */
  <T> T atomically(Work<T> work) throws SQLException {
    return atomically(work, () -> commit("COMMIT"));
  }

  <T> T atomically(Work<T> work, Work<?> commit) throws SQLException {
    if (isAbsent()) {
      return Queries.inTransaction(physical, work, commit);
    }
    boolean done = false;
    try {
      T result = work.run();
      done = true;
      return result;
    } finally {
      if (!done) {
        fail();
      }
    }
  }

  /** Leaves the caller only the choice between rolling back wholly and to a savepoint. */
  void fail() throws SQLException {
    if (driver.getTransactionState() == TransactionState.OPEN && !physical.isClosed()) {
      try {
        Queries.run(physical, "SELECT pmesh.fail('25P02')");
      } catch (SQLException intended) {
        // A driver that saves before each statement has now undone only this one.
        if (driver.getTransactionState() == TransactionState.OPEN) {
          physical.close();
        }
      }
    }
  }

  /** Commits, or else rolls back and throws. */
  Outcome commit(String statement) throws SQLException {
    if (isUntouched()) {
      return Outcome.count(0);
    }
    try {
      if (driver.getTransactionState() == TransactionState.FAILED) {
        throw new SQLException("the transaction had failed, and was rolled back", "25P02");
      }
      return Deadline.within(
          session,
          labels,
          deadline -> {
            if (deadline.isInfinite()) {
              Queries.run(physical, statement);
            } else {
              Queries.run(physical, "SELECT pmesh.before(?); " + statement, deadline);
            }
            return Outcome.count(0);
          });
    } catch (SQLException | RuntimeException e) {
      rollback();
      throw e;
    }
  }

  void rollback() throws SQLException {
    if (!isUntouched() && !physical.isClosed()) {
      Queries.run(physical, "ROLLBACK");
    }
  }
}
