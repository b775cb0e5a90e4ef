package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import java.sql.Connection;
import java.sql.SQLException;

/** An operator's transactions that give up waiting for a lock, as guards queue behind that wait. */
final class Locks {
  private Locks() {}

  static void briefly(Connection operator, String sql) throws SQLException {
    briefly(operator, () -> Queries.run(operator, sql));
  }

  static void briefly(Connection operator, Work<?> work) throws SQLException {
    try {
      Queries.inTransaction(
          operator,
          () -> {
            Queries.run(operator, "SET LOCAL lock_timeout = '5s'");
            return work.run();
          });
    } catch (SQLException e) {
      throw "55P03".equals(e.getSQLState())
          ? new SQLException(
              "a transaction has held its locks for over 5 s: run the command again once it has ended",
              "55P03",
              e)
          : e;
    }
  }
}
