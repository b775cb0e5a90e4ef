package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The columns that a migration filled while nothing could trace it, as {@code table.column}. */
final class UntracedColumns {
  private static final String CATCH_UP =
      "SELECT pmesh.catch_up(ARRAY(SELECT rel FROM pmesh.tables WHERE pmesh.changed_unseen(rel)))";

  private static final String FIND =
      """
      SELECT pmesh.name_of(rel) || '.' || c.key FROM pmesh.tables, jsonb_each(columns) c
      WHERE value @> 'true' ORDER BY 1""";

  private static final String OPEN =
      """
      UPDATE pmesh.tables SET columns = columns || (
        SELECT coalesce(jsonb_object_agg(c.key, ARRAY(
          SELECT entry FROM jsonb_array_elements(c.value) entry WHERE entry <> 'true')), '{}')
        FROM jsonb_each(columns) c WHERE pmesh.name_of(rel) || '.' || c.key = ?)
      WHERE starts_with(?, pmesh.name_of(rel) || '.')""";

  private UntracedColumns() {}

  static List<String> find(Connection operator) throws SQLException {
    Queries.run(operator, CATCH_UP);
    return Queries.run(operator, FIND);
  }

  /** The caller sees to the audit. */
  static void open(Connection operator, String column) throws SQLException {
    Locks.briefly(
        operator, () -> Queries.run(operator, "SELECT pmesh.new_epoch(); " + OPEN, column, column));
  }
}
