package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;

/** An operator's look at the schema, whose stamp a guard or a migration may change at any time. */
final class Rereading {
  private static final int ATTEMPTS = 5;

  private Rereading() {}

  /**
   * Repeats the look until the stamp has outlasted it. A transaction that is under way goes on.
   *
   * @param look reads the stamp anew each time
   */
  static <T> T untilSteady(Connection operator, Work<T> look) throws SQLException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Savepoint before = operator.getAutoCommit() ? null : operator.setSavepoint();
      try {
        T seen = look.run();
        if (before != null) {
          operator.releaseSavepoint(before);
        }
        return seen;
      } catch (SQLException e) {
        if (!Database.STALE.equals(e.getSQLState())) {
          throw e;
        }
        if (before != null) {
          operator.rollback(before);
        }
      }
    }
    throw new SQLException(
        "the schema kept changing while its tables were examined:"
            + " run this again once the migration has ended",
        "55006");
  }
}
