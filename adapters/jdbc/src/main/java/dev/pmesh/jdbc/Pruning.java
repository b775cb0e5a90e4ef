package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Removes tombstones. No label falls: what a removed one said is from then on said of the whole
 * table, as part of the label that joins every read of it.
 */
public final class Pruning {
  /**
   * Moves what the removed tombstones held to the floor, and tells guards. The lock keeps out any
   * statement that was planned under the old floor.
   */
  private static final String PRUNE =
      """
      WITH gone AS (
        DELETE FROM pmesh.tombstones g USING pmesh.tables t
        WHERE t.rel = ?::regclass AND tbl = t.id AND pmesh.covers(floor || ',' || ?, label)
        RETURNING label),
      raised AS (
        UPDATE pmesh.tables
        SET floor = pmesh.merge(floor, (SELECT string_agg(DISTINCT label, ',') FROM gone))
        WHERE rel = ?::regclass AND EXISTS (SELECT FROM gone))
      SELECT count(*) FROM gone
      """;

  private Pruning() {}

  /**
   * Removes the tombstones of a table that have no more than a label, and counts them.
   *
   * @param operator an operator's connection in auto-commit mode
   * @param tolerated what every read of the table may come to carry
   */
  public static long prune(Connection operator, String table, Label tolerated) throws SQLException {
    Installation.read(Access.on(operator));
    String name =
        Queries.run(operator, "SELECT rel FROM pmesh.tables WHERE pmesh.name_of(rel) = ?", table)
            .stream()
            .findFirst()
            .orElseThrow(() -> new SQLException("no enrolled table is named " + table, "42P01"));
    // Rows from before enrolment have the table's source, which joins every read anyway.
    String covered = StoredLabel.text(tolerated) + ",-," + StoredLabel.text(Label.PUBLIC) + ",*";
    return Locks.briefly(
        operator,
        () -> {
          Queries.run(operator, "LOCK TABLE " + name);
          Queries.run(operator, "SELECT pmesh.new_epoch()");
          return Long.parseLong(Queries.run(operator, PRUNE, name, covered, name).get(0));
        });
  }
}
