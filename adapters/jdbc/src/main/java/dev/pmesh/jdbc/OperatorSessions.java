package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Forwarding;
import dev.pmesh.jdbc.internal.store.Queries;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Connections for a migration tool. Tables turn away even their owner, unless the session says that
 * it is an operator's. These do, and behind a pooler they leave nothing in the session.
 */
public final class OperatorSessions {
  /** Only the migration's own transaction can tell what it did, and under which declaration. */
  private static final String FOLLOW =
      "DO $$ BEGIN IF to_regproc('pmesh.follow_own') IS NOT NULL THEN PERFORM pmesh.follow_own(); END IF; END $$";

  private final DataSource plain;
  private volatile String declaration = "";

  /** The source is no pool, and logs in as the role that enrolled the database. */
  public OperatorSessions(DataSource plain) {
    this.plain = plain;
  }

  public DataSource dataSource() {
    return new Forwarding() {
      @Override
      public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
          throws SQLException {
        Object result = forward(plain, method, given == null ? NO_ARGUMENTS : given);
        return result instanceof Connection made ? new Marked(made).as(Connection.class) : result;
      }
    }.as(DataSource.class);
  }

  /**
   * For a tool that commits if it must. Behind a pooler, only a transaction can be an operator's.
   */
  public Connection connect() throws SQLException {
    Marked marked = new Marked(plain.getConnection());
    marked.connection.setAutoCommit(!marked.pooled);
    return marked.as(Connection.class);
  }

  /**
   * Has their later statements write under a {@link Loader#declaration}, or none if it is empty.
   */
  public void writeUnder(String id) {
    declaration = id;
  }

  /** For the session, or behind a pooler for the transaction. */
  static void set(Connection connection, String name, String value) throws SQLException {
    Queries.run(connection, "SELECT set_config(?, ?, ?)", name, value, isPooled(connection));
  }

  private static boolean isPooled(Connection connection) throws SQLException {
    int told = connection.unwrap(BaseConnection.class).getBackendPID();
    return !Queries.run(connection, "SELECT 1 WHERE pg_backend_pid() <> ?", told).isEmpty();
  }

  private final class Marked extends Forwarding {
    private final Connection connection;
    private final boolean pooled;

    Marked(Connection connection) throws SQLException {
      this.connection = connection;
      this.pooled = isPooled(connection);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
        throws SQLException {
      if (Statement.class.isAssignableFrom(method.getReturnType())) {
        mark();
      } else if (method.getName().equals("commit")
          && connection.unwrap(BaseConnection.class).getTransactionState()
              == TransactionState.OPEN) {
        Queries.run(connection, FOLLOW);
      }
      return forward(connection, method, given == null ? NO_ARGUMENTS : given);
    }

    /** Unlike a query, SET leaves a transaction free to choose its isolation. */
    private void mark() throws SQLException {
      BaseConnection driver = connection.unwrap(BaseConnection.class);
      if (driver.getTransactionState() != TransactionState.FAILED
          && !(pooled && connection.getAutoCommit())) {
        Queries.run(
            connection,
            "SET %1$s pmesh.operator = on; SET %1$s %2$s = '%3$s'"
                .formatted(
                    pooled ? "LOCAL" : "SESSION",
                    Loader.SETTING,
                    driver.escapeLiteral(declaration)));
      }
    }
  }
}
