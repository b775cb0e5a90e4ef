package dev.pmesh.jdbc.internal.store;

import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.SQLException;
import java.util.List;

/** A database that has gone back has its tables as open as they were then. */
record ReopenedTables(Control control, String database) {
  private static final String OPEN =
      """
      SELECT id, pmesh.name_of(rel), id IN (SELECT id FROM pmesh.unswept())
      FROM pmesh.tables JOIN pg_class c ON c.oid = rel WHERE open ORDER BY 1""";

  private record Open(int id, String name, boolean unswept) {}

  /** Closes those that were closed since, or that may have erased members' rows again. */
  void close(Access transaction) throws SQLException {
    List<Open> all =
        transaction.list(OPEN, row -> new Open(row.getInt(1), row.getString(2), row.getBoolean(3)));
    for (Open table : all) {
      if (wasClosed(table) || (table.unswept && mayHaveErased(table))) {
        transaction.run("SELECT pmesh.shut_returned(?)", table.id);
      }
    }
  }

  private boolean wasClosed(Open table) {
    return control
        .registry()
        .get(OpenTable.prefixOf(database) + table.name)
        .filter(note -> OpenTable.decode(note).isEmpty())
        .isPresent();
  }

  private boolean mayHaveErased(Open table) {
    Policy policy = control.policy().get();
    return policy.choices().hasErasures()
        && policy
            .consent()
            .subject(Qualifier.database(database).name(table.name))
            .filter(by -> !by.equals(Consent.NONE) && !by.equals(Consent.AGGREGATES))
            .isPresent();
  }
}
