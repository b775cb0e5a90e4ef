package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The triggers that refuse a write past the guard, or give it its declared label. */
final class Triggers {
  private static final int TABLES_NAMED = 3;

  private static final String UNWATCHED =
      " FROM pmesh.tables JOIN pg_attribute ON attrelid = rel AND attname = 'pmesh_label'"
          + " WHERE NOT pmesh.is_watched(rel) ORDER BY id";

  private Triggers() {}

  /** Gives them to each table that lacks one. */
  static void complete(Connection operator) throws SQLException {
    // One at a time, or a transaction that writes two of them could close a cycle of locks.
    for (String table : Queries.run(operator, "SELECT attrelid" + UNWATCHED)) {
      // Before, in case this is cut short, and after, for rows that came in between.
      coverRows(operator, table);
      Locks.briefly(operator, "SELECT pmesh.watch(" + table + ")");
      coverRows(operator, table);
    }
  }

  /** Has the high-water label cover the rows that came past the guard while nothing watched. */
  private static void coverRows(Connection operator, String oid) throws SQLException {
    Queries.run(
        operator,
        """
        DO $$
        DECLARE
          target regclass := %s;
          held text := pmesh.labels_in(target);
        BEGIN
          PERFORM pmesh.note_arrival(target) WHERE held IS NOT NULL;
          IF held IS NOT NULL
            AND NOT (SELECT pmesh.covers(high_water || ',-,%s', held) FROM pmesh.tables WHERE rel = target) THEN
            PERFORM pmesh.new_epoch();
            PERFORM pmesh.bring(target, held);
          END IF;
        END $$"""
            .formatted(oid, StoredLabel.text(Label.PUBLIC)));
  }

  static Optional<String> problem(Connection operator) throws SQLException {
    List<String> tables = Queries.run(operator, "SELECT pmesh.name_of(rel)" + UNWATCHED);
    if (tables.isEmpty()) {
      return Optional.empty();
    }
    int named = Math.min(tables.size(), TABLES_NAMED);
    return Optional.of(
        "one of the triggers pmesh_bypass* is missing or off on "
            + String.join(", ", tables.subList(0, named))
            + (tables.size() > named ? " and " + (tables.size() - named) + " more" : "")
            + ", so writes past the guard can lose labels: "
            + "run 'pmesh sql enrol', and 'pmesh sql vouch --rolled-back' if that was done meanwhile");
  }
}
