package dev.pmesh.jdbc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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

  /** It joins a transaction that is under way, whose own limit then holds. */
  @CanIgnoreReturnValue
  static <T> T briefly(Connection operator, Work<T> work) throws SQLException {
    if (!operator.getAutoCommit()) {
      return work.run();
    }
    try {
      return Queries.inTransaction(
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
