package dev.pmesh.jdbc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Removes the tombstones that erasures have listed. A query which began before an erasure still
 * needs them for the labels of its rows, so this waits for a table's readers, on standbys too.
 */
final class ErasedKeys {
  private static final String DUE =
      "SELECT DISTINCT c.oid::regclass FROM pmesh.erasing JOIN pmesh.tables ON id = tbl JOIN pg_class c ON c.oid = rel";

  /** With no lock, only those that say no more than every read carries. */
  private static final String REMOVE =
      """
      WITH done AS (
        DELETE FROM pmesh.erasing e USING pmesh.tables t WHERE t.id = e.tbl AND rel = ?::regclass AND (? OR NOT EXISTS (
          SELECT FROM pmesh.tombstones g WHERE (g.tbl, g.slot, g.key) = (e.tbl, e.slot, e.key)
            AND NOT pmesh.covers(floor || ',-,EAA', label)))
        RETURNING e.*)
      DELETE FROM pmesh.tombstones WHERE (tbl, slot, key) IN (TABLE done)""";

  /** Guards queue behind a wait for the lock, so each is short, and as long a pause follows. */
  private static final Duration WAIT = Duration.ofMillis(500);

  private static final int TRIES = 20;

  private ErasedKeys() {}

  /** Gives the tables that stayed in use. The next erasure sees to those. */
  static List<String> remove(Connection operator) throws SQLException {
    for (String table : Queries.run(operator, DUE)) {
      Locks.briefly(operator, () -> Queries.run(operator, REMOVE, table, false));
    }
    for (int tries = 0; tries < TRIES; ) {
      List<String> due = Queries.run(operator, DUE);
      if (due.isEmpty()) {
        return due;
      }
      for (String table : due) {
        if (!tryRemoving(operator, table)) {
          tries++;
          Uninterruptibles.sleepUninterruptibly(WAIT);
        }
      }
    }
    return Queries.run(operator, DUE);
  }

  private static boolean tryRemoving(Connection operator, String table) throws SQLException {
    String lock = "SET LOCAL lock_timeout = %d; LOCK %s".formatted(WAIT.toMillis(), table);
    try {
      Queries.inTransaction(
          operator,
          () -> {
            Queries.run(operator, lock);
            return Queries.run(operator, REMOVE, table, true);
          });
      return true;
    } catch (SQLException e) {
      if ("55P03".equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }
}
