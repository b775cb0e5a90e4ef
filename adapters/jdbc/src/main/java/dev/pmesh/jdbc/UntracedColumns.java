package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The columns that a migration filled while nothing could trace it, as {@code table.column}. */
final class UntracedColumns {
  private static final String FIND =
      """
      SELECT id, attnum, pmesh.name_of(rel) || '.' || c.key FROM pmesh.tables, jsonb_each(columns) c, pg_attribute
      WHERE value @> 'true' AND (attrelid, attname) = (rel, c.key::name) ORDER BY 3""";

  private static final String OPEN =
      """
    SELECT pmesh.unmark_untraced(rel, ARRAY[substr(given, length(prefix) + 1)])
    FROM pmesh.tables, concat(pmesh.name_of(rel), '.') prefix, CAST(? AS text) given WHERE starts_with(given, prefix)""";

  private UntracedColumns() {}

  record Column(int table, int number, String name) {}

  static List<Column> find(Connection operator) throws SQLException {
    Scripts.catchUp(operator);
    return Queries.list(
        operator, FIND, row -> new Column(row.getInt(1), row.getInt(2), row.getString(3)));
  }

  /** The caller sees to the audit. */
  static void open(Connection operator, String column) throws SQLException {
    Locks.briefly(
        operator, () -> Queries.run(operator, "SELECT pmesh.new_epoch(); " + OPEN, column));
  }
}
