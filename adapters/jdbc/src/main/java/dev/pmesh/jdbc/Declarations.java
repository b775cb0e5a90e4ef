package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Map;

/** What a session may write past the guard. The triggers of {@code bypass.sql} refuse the rest. */
final class Declarations {
  static final String SETTING = "pmesh.declaration";

  private static final String ID =
      "SELECT coalesce(nullif(current_setting(?, true), ''), gen_random_uuid()::text)";

  /** A later declaration for a table replaces the earlier one. */
  private static final String ADD =
      """
      DELETE FROM pmesh.declarations WHERE ctid = ANY (ARRAY(SELECT ctid FROM pmesh.declarations
        WHERE pid NOT IN (SELECT pid FROM pg_stat_activity) FOR UPDATE SKIP LOCKED));
      INSERT INTO pmesh.declarations
      SELECT ?, id, ?, label FROM unnest(?::text[], ?::text[]) given (name, label)
      JOIN pmesh.tables ON pmesh.name_of(rel) = name
      ON CONFLICT (id, tbl) DO UPDATE SET (kind, label, pid) = (excluded.kind, excluded.label, excluded.pid)
      """;

  enum Kind {
    WRITE,
    LOAD,
    CORRECTION;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private Declarations() {}

  /** The session's name for them, or a new one. */
  static String id(Connection operator) throws SQLException {
    return Queries.run(operator, ID, SETTING).get(0);
  }

  /** The caller sees to the audit. */
  static void add(Connection operator, Kind kind, Map<String, Label> labels) throws SQLException {
    add(operator, id(operator), kind, labels);
  }

  static void add(Connection operator, String id, Kind kind, Map<String, Label> labels)
      throws SQLException {
    OperatorSessions.set(operator, SETTING, id);
    Queries.run(
        operator,
        ADD,
        id,
        kind.toString(),
        labels.keySet().toArray(String[]::new),
        labels.values().stream().map(StoredLabel::text).toArray(String[]::new));
  }

  static void end(Connection operator, String id) throws SQLException {
    Queries.run(operator, "DELETE FROM pmesh.declarations WHERE id = ?", id);
  }

  /** Ends those of all sessions for a table. */
  static void end(Connection operator, int table) throws SQLException {
    Queries.run(operator, "DELETE FROM pmesh.declarations WHERE tbl = ?", table);
  }
}
