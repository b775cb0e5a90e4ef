package dev.pmesh.jdbc.internal.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.jdbc.PgConnection;

/**
 * The role that has the rights on enrolled tables. A service may switch to it but does not inherit
 * from it, so a connection that no guard has taken over can read and write nothing.
 */
public final class GuardRole {
  /** The key of a shared advisory lock, by which an operator can tell a guard's sessions. */
  public static final int MARK = 0x706d6574;

  /** The same for a guard that would write no table with the trigger {@code pmesh_bypass}. */
  public static final int EARLIER_MARK = 0x706d6573;

  private static final String TAKE_MARK = "SELECT pg_advisory_lock_shared(" + MARK + ")";

  private GuardRole() {}

  /** Marks a connection that only asks a server about itself, and closes it if that fails. */
  public static Connection markProbe(Connection connection) throws SQLException {
    try {
      Queries.run(connection, TAKE_MARK);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Switches a new connection to the role, and closes it if that fails. */
  @CanIgnoreReturnValue
  public static Connection take(Connection connection) throws SQLException {
    try {
      boolean autoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      Queries.run(connection, "SET ROLE pmesh_guard; " + TAKE_MARK);
      connection.setAutoCommit(autoCommit);
      return connection;
    } catch (SQLException e) {
      connection.close();
      String state = String.valueOf(e.getSQLState());
      if (state.equals("42501") || state.equals("22023")) {
        throw new SQLException(
            "the database has not admitted this service: list it in the policy's destinations,"
                + " and run 'pmesh sql enrol'",
            "55000",
            e);
      }
      throw e;
    }
  }

  /** Closes a connection. If a pool lent it, the next borrower does not get the role. */
  public static void close(Connection connection) throws SQLException {
    if (connection instanceof PgConnection) {
      hangUp(connection);
      return;
    }
    try (connection) {
      if (!connection.isClosed()) {
        Queries.run(connection, "ROLLBACK");
        connection.setAutoCommit(true);
        Queries.run(connection, "RESET ROLE; SELECT pg_advisory_unlock_all()");
      }
    }
  }

  /** The driver fails if it cannot say goodbye, but then the session has ended already. */
  private static void hangUp(Connection connection) throws SQLException {
    try {
      connection.close();
    } catch (SQLException e) {
      if (!(e.getCause() instanceof IOException)) {
        throw e;
      }
    }
  }
}
