package dev.pmesh.jdbc.internal.store;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/** Runs the mesh's own statements. */
public final class Queries {
  /** SQL's code for "statement completion unknown". */
  public static final String OUTCOME_UNKNOWN = "40003";

  /** The routine that warns of a commit which no standby has confirmed. */
  public static final String UNCONFIRMED = "SyncRepWaitForLSN";

  private Queries() {}

  /** Makes a value from the current row. */
  public interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  /** Work that talks to the database. */
  public interface Work<T> {
    T run() throws SQLException;
  }

  public static <T> List<T> list(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... arguments)
      throws SQLException {
    return list(connection, 0, sql, mapper, arguments);
  }

  /** As above, cancelled after some seconds unless those are 0. */
  static <T> List<T> list(
      Connection connection,
      int seconds,
      String sql,
      RowMapper<T> mapper,
      @Nullable Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      statement.setQueryTimeout(seconds);
      statement.setFetchSize(0);
      List<T> mapped = new ArrayList<>();
      // A query may follow a setting that is just for it.
      if (statement.execute() || statement.getMoreResults()) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          mapped.add(mapper.map(rows));
        }
      }
      requireReplicated(statement.getWarnings());
      return mapped;
    }
  }

  /** The first column of each row, as text. */
  @CanIgnoreReturnValue
  public static List<String> run(Connection connection, String sql, @Nullable Object... arguments)
      throws SQLException {
    return list(connection, sql, row -> row.getString(1), arguments);
  }

  /** Does work in a transaction of its own, on a connection in auto-commit mode. */
  @CanIgnoreReturnValue
  public static <T> T inTransaction(Connection connection, Work<T> work) throws SQLException {
    return inTransaction(connection, work, () -> commit(connection));
  }

  /** As above, with another way to commit. */
  public static <T> T inTransaction(Connection connection, Work<T> work, Work<?> commit)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      T result = work.run();
      commit.run();
      return result;
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  @CanIgnoreReturnValue
  public static boolean commit(Connection connection) throws SQLException {
    connection.clearWarnings();
    connection.commit();
    requireReplicated(connection.getWarnings());
    return true;
  }

  /** PostgreSQL reports success, with a mere warning, if its wait for the standby is cancelled. */
  public static void requireReplicated(@Nullable SQLWarning warnings) throws SQLException {
    for (SQLWarning warning = warnings; warning != null; warning = warning.getNextWarning()) {
      ServerErrorMessage sent = warning instanceof PSQLWarning w ? w.getServerErrorMessage() : null;
      if (sent != null && UNCONFIRMED.equals(sent.getRoutine())) {
        throw new SQLException(
            "the standby did not confirm the commit, which a failover may undo", OUTCOME_UNKNOWN);
      }
    }
  }

  /** A file of SQL that lies beside a class. */
  public static String resource(Class<?> beside, String name) {
    try {
      return Resources.toString(Resources.getResource(beside, name), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
