package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The last step of an upgrade. It turns away clients with no guard, and guards of format 1, which
 * the server cannot tell from those. It also unhides the triggers, beside which no earlier guard
 * writes. A database that was first enrolled later is closed from the start.
 */
public final class Closing {
  /** A guard takes its role as soon as it has connected. */
  private static final String UNMARKED =
      """
      SELECT DISTINCT usename || ' from ' || coalesce(host(client_addr), 'this machine')
      FROM pg_stat_activity a JOIN pg_roles r ON r.oid = usesysid
      WHERE NOT rolsuper AND pg_has_role(r.oid, 'pmesh_guard', 'USAGE')
        AND backend_start < now() - interval '1 s'
        AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = ?::oid)
        OR datname = current_database()
        AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = ?::oid)
      ORDER BY 1
      """;

  private static final String OPEN_TABLES =
      "SELECT c.oid FROM pmesh.tables JOIN pg_class c ON c.oid = rel WHERE NOT relrowsecurity";

  /** Guards' statements queue behind the wait for a lock. */
  private static final String IMPATIENT = "SET LOCAL lock_timeout = '5s'; ";

  private static final String FORGET_FORMAT_1 =
      """
      DELETE FROM pmesh.state WHERE version = 1;
      SELECT pmesh.close_table(rel) FROM pmesh.tables;
      DROP FUNCTION IF EXISTS pmesh.bury(int, bigint, text), pmesh.revive(int, bigint, tid, text, text)
      """;

  private Closing() {}

  /**
   * Closes the database. After an error it can be called again, and goes on where it stopped.
   *
   * @param operator a superuser's connection in auto-commit mode
   * @throws SQLException with nothing changed, if a client that would be turned away is connected
   *     to any of the server's databases, since they all share its roles
   */
  public static void close(Connection operator) throws SQLException {
    Access access = Access.on(operator);
    Installation.read(access);
    List<String> clients = Queries.run(operator, UNMARKED, GuardRole.MARK, GuardRole.EARLIER_MARK);
    if (!clients.isEmpty()) {
      throw new SQLException(
          "these clients have an earlier guard or none, so upgrade or stop them first: "
              + String.join(", ", clients),
          "55006");
    }
    if (Installation.servesFormatOne(access)) {
      // Each table's lock also waits for the transactions that earlier guards have begun on it.
      for (String table : Queries.run(operator, OPEN_TABLES)) {
        impatiently(operator, "SET LOCAL synchronous_commit = off; " + closeTable(table));
      }
      impatiently(operator, FORGET_FORMAT_1);
    }
    Roles.stopInheritance(operator);
    Triggers.allow(operator);
    Triggers.complete(operator);
  }

  private static String closeTable(String oid) {
    return "SELECT pmesh.close_table(" + oid + ")";
  }

  static void impatiently(Connection operator, String sql) throws SQLException {
    try {
      Queries.inTransaction(operator, () -> Queries.run(operator, IMPATIENT + sql));
    } catch (SQLException e) {
      throw ifBusy(e);
    }
  }

  /** Names the cure if an error is a lock's timeout. */
  static SQLException ifBusy(SQLException error) {
    return "55P03".equals(error.getSQLState())
        ? new SQLException(
            "a transaction has held its locks for over 5 s: run the command again once it has ended",
            "55P03",
            error)
        : error;
  }
}
