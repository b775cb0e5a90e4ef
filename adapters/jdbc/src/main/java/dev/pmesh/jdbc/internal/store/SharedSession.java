package dev.pmesh.jdbc.internal.store;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * A connection through a pooler such as PgBouncer, which may give each transaction another session
 * of the server's, and that session to a stranger next. The role and the settings are local to each
 * transaction, and are sent with its first statement.
 *
 * <p>A statement must be run once, right after it is prepared.
 */
final class SharedSession extends Forwarding {
  private static final Pattern BEGINS = Pattern.compile("(?i)\\s*(begin|start)\\b");

  private final Connection connection;
  private final BaseConnection driver;
  private final Map<String, String> settings;
  private Isolation isolation;

  /** Whether the open transaction has the settings. */
  private boolean entered;

  SharedSession(Connection connection, Map<String, String> settings, Isolation isolation)
      throws SQLException {
    this.connection = connection;
    this.driver = connection.unwrap(BaseConnection.class);
    this.settings = settings;
    this.isolation = isolation;
  }

  /** Null if the connection has a session of its own. */
  static @Nullable SharedSession behind(Connection connection) {
    return connection instanceof Proxy
            && Proxy.getInvocationHandler(connection) instanceof SharedSession shared
        ? shared
        : null;
  }

  /** What later transactions begin with. */
  Map<String, String> settings() {
    return settings;
  }

  /** Does work that the driver sends by itself, in a transaction that has the settings. */
  <T> T within(Connection self, Queries.Work<T> work) throws SQLException {
    boolean idle = isIdle();
    try {
      enter(self);
      return work.run();
    } finally {
      if (idle) {
        rollBack();
      }
    }
  }

  /** Ends the open transaction and begins another, without giving the session back. */
  void beginAnew() throws SQLException {
    Queries.run(connection, "ROLLBACK AND CHAIN");
    entered = false;
  }

  /**
   * Does work, and then begins a transaction in the same session. A pooler takes a session back
   * only when it is idle, which a chain of transactions never is.
   */
  <T> T thenBegin(Connection self, Queries.Work<T> work) throws SQLException {
    boolean begun = false;
    try {
      Queries.run(self, "BEGIN ISOLATION LEVEL READ COMMITTED");
      T result = work.run();
      beginAnew();
      begun = true;
      return result;
    } finally {
      if (!begun) {
        rollBack();
      }
    }
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
      throws SQLException {
    Object[] arguments = given == null ? NO_ARGUMENTS : given;
    switch (method.getName()) {
      case "prepareStatement" -> {
        if (arguments.length == 2) {
          // A batch that returns rows can have only one statement in its text.
          enter((Connection) proxy);
        } else if (isDue()) {
          return new First(method, arguments).as(PreparedStatement.class);
        }
      }
      case "setSavepoint" -> {
        if (!connection.getAutoCommit()) {
          enter((Connection) proxy);
        }
      }
      case "setTransactionIsolation" -> {
        if (isIdle()) {
          isolation = Isolation.of((Integer) arguments[0]);
          return null;
        }
      }
      default -> {}
    }
    try {
      return forward(connection, method, arguments);
    } finally {
      entered &= !isIdle();
    }
  }

  private boolean isIdle() {
    return driver.getTransactionState() == TransactionState.IDLE;
  }

  private boolean isDue() {
    entered &= !isIdle();
    return !entered && driver.getTransactionState() != TransactionState.FAILED;
  }

  private void enter(Connection self) throws SQLException {
    if (isDue()) {
      Queries.run(self, isIdle() && connection.getAutoCommit() ? "BEGIN" : "SHOW role");
    }
  }

  private void rollBack() throws SQLException {
    entered = false;
    if (!connection.isClosed() && !isIdle()) {
      Queries.run(connection, "ROLLBACK");
    }
  }

  /** The first statement of a transaction, without the results of what is sent before it. */
  private final class First extends Forwarding {
    private final PreparedStatement statement;
    private final List<String> before = new ArrayList<>();

    /** Whether the transaction is this statement's own. */
    private final boolean alone;

    First(Method prepare, Object[] arguments) throws SQLException {
      String sql = (String) arguments[0];
      boolean absent = isIdle() && connection.getAutoCommit();
      alone = absent && !BEGINS.matcher(sql).lookingAt();
      before.add((absent ? "BEGIN" : "SET TRANSACTION") + " ISOLATION LEVEL " + isolation.sql());
      settings.forEach((name, value) -> before.add("SET LOCAL " + name + " = '" + value + "'"));
      arguments[0] = String.join("; ", before) + "; " + sql + (alone ? "\n; COMMIT" : "");
      statement =
          (PreparedStatement) Objects.requireNonNull(forward(connection, prepare, arguments));
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
        throws SQLException {
      return method.getName().equals("execute")
          ? (Object) execute()
          : forward(statement, method, given == null ? NO_ARGUMENTS : given);
    }

    private boolean execute() throws SQLException {
      try {
        boolean hasRows = statement.execute();
        for (int i = 0; i < before.size(); i++) {
          hasRows = statement.getMoreResults();
        }
        entered = !isIdle();
        return hasRows;
      } finally {
        if (alone) {
          rollBack();
        }
      }
    }
  }
}
