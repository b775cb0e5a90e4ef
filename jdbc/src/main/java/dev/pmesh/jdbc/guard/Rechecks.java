package dev.pmesh.jdbc.guard;

import dev.pmesh.jdbc.store.Table;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.List;

/**
 * Raising a row's label is an update, for which the server checks the table's constraints again.
 * The row may break one that was added as {@code NOT VALID}, through no fault of the caller's.
 */
final class Rechecks {
  /** Bad data, a broken constraint, and an error that a function raises. */
  private static final List<String> OF_A_ROW = List.of("22", "23", "P0");

  private Rechecks() {}

  interface Update {
    void run() throws SQLException;
  }

  /** Runs such an update in a transaction. If false, a row broke a constraint and none changed. */
  static boolean pass(Runner runner, Table table, Update update) throws SQLException {
    if (!table.computes() && table.neighbours().isEmpty()) {
      update.run();
      return true;
    }
    runner.runOwn(Sql.of("SAVEPOINT pmesh_raise"));
    boolean passed = true;
    try {
      update.run();
    } catch (SQLException e) {
      if (OF_A_ROW.stream().noneMatch(String.valueOf(e.getSQLState())::startsWith)) {
        throw e;
      }
      runner.runOwn(Sql.of("ROLLBACK TO pmesh_raise"));
      passed = false;
    }
    runner.runOwn(Sql.of("RELEASE pmesh_raise"));
    return passed;
  }
}
