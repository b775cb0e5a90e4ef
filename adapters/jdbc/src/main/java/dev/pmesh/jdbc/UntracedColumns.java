package dev.pmesh.jdbc;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/** The columns that a migration filled while nothing could trace it, as {@code table.column}. */
final class UntracedColumns {
  private static final String FIND =
      """
      SELECT pmesh.name_of(rel), pmesh.name_of(rel) || '.' || c.key FROM pmesh.tables, jsonb_each(columns) c
      WHERE value @> 'true' ORDER BY 2""";

  private static final String OPEN =
      """
      UPDATE pmesh.tables SET columns = columns || (
        SELECT coalesce(jsonb_object_agg(c.key, ARRAY(
          SELECT entry FROM jsonb_array_elements(c.value) entry WHERE entry <> 'true')), '{}')
        FROM jsonb_each(columns) c WHERE pmesh.name_of(rel) || '.' || c.key = ?)
      WHERE starts_with(?, pmesh.name_of(rel) || '.')""";

  private UntracedColumns() {}

  /** By table. */
  static ListMultimap<String, String> find(Connection operator) throws SQLException {
    Scripts.catchUp(operator);
    return ImmutableListMultimap.copyOf(
        Queries.list(operator, FIND, row -> Map.entry(row.getString(1), row.getString(2))));
  }

  /** The caller sees to the audit. */
  static void open(Connection operator, String column) throws SQLException {
    Locks.briefly(
        operator, () -> Queries.run(operator, "SELECT pmesh.new_epoch(); " + OPEN, column, column));
  }
}
