package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.plan.WrittenKeys;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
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

  /** Raises the rows that a JSON array of {@link WrittenKeys} lists, as {@link #pass} does. */
  static boolean raise(Runner runner, Table table, Label label, String keys) throws SQLException {
    Sql raise = new WrittenKeys(table).raise();
    return pass(runner, table, () -> runner.runOwn(raise, StoredLabel.text(label), keys));
  }

  /** Runs such an update in a transaction. If false, a row broke a constraint and none changed. */
  static boolean pass(Runner runner, Table table, Runner.Update update) throws SQLException {
    if (!table.setsOff()) {
      return passQuietly(runner, table, update);
    }
    // See pmesh.muting.
    runner.runOwn(Sql.of("SET LOCAL pmesh.relabelling = on"));
    boolean passed = passQuietly(runner, table, update);
    runner.runOwn(Sql.of("SET LOCAL pmesh.relabelling = off"));
    return passed;
  }

  private static boolean passQuietly(Runner runner, Table table, Runner.Update update)
      throws SQLException {
    if (!table.computes() && table.neighbours().isEmpty()) {
      update.run();
      return true;
    }
    return runner.attempt(
        update, e -> OF_A_ROW.stream().anyMatch(String.valueOf(e.getSQLState())::startsWith));
  }
}
