package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.store.Isolation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Relation;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLClientInfoException;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.core.TypeInfo;
import org.postgresql.jdbc.PSQLSavepoint;

final class ConnectionFacade extends Facade {
  /** The calls with which a pool may reset a connection that it takes back. */
  private static final Set<String> RESETS =
      Set.of(
          "rollback",
          "endRequest",
          "setAutoCommit",
          "setReadOnly",
          "setTransactionIsolation",
          "setCatalog",
          "setSchema",
          "setHoldability",
          "setNetworkTimeout");

  private final Session session;
  private final Connection physical;
  private final Runner runner;
  private final int fetchSize;
  private final int timeoutSeconds;
  private @Nullable String timeZone;
  private boolean timeZoneIsOver;
  private int isolation;
  private volatile boolean closedByCaller;

  /** Takes the level at which the connection's transactions start. */
  ConnectionFacade(Session session, Connection physical, Isolation isolation) throws SQLException {
    this.session = session;
    this.physical = physical;
    this.runner = new Runner(physical, session.database());
    noteIsolation(isolation.level());
    try (Statement usual = physical.createStatement()) {
      fetchSize = usual.getFetchSize();
      timeoutSeconds = usual.getQueryTimeout();
    }
  }

  /** For a new statement, with the defaults that the driver would give it. */
  Runner newRunner() throws SQLException {
    Runner made = new Runner(physical, session.database());
    made.fetchSize = fetchSize;
    made.timeoutSeconds = timeoutSeconds;
    return made;
  }

  Connection proxy() {
    return as(RelayedConnection.class);
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    if (!RESETS.contains(method.getName())) {
      return answer((Connection) proxy, method, arguments);
    }
    return resetting(
        () -> {
          endLoanIfOver();
          return answer((Connection) proxy, method, arguments);
        });
  }

  private interface Reset {
    @Nullable Object run() throws SQLException;
  }

  /**
   * A pool skips its other resets after an error, and would lend the connection as it is. So that
   * is closed, and the error has a code on which pools discard it.
   */
  @CanIgnoreReturnValue
  private @Nullable Object resetting(Reset reset) throws SQLException {
    try {
      return reset.run();
    } catch (SQLException | RuntimeException e) {
      if (!Loan.isEnding()) {
        throw e;
      }
      physical.close();
      throw e instanceof SQLException lost && String.valueOf(lost.getSQLState()).startsWith("08")
          ? lost
          : new SQLException("the connection could not be reset, and was closed", "08003", e);
    }
  }

  private @Nullable Object answer(Connection self, Method method, Object[] arguments)
      throws SQLException {
    Transaction transaction = session.transaction();
    switch (method.getName()) {
      case "createStatement" -> {
        return statement(self, null, null, arguments, 0).as(Statement.class);
      }
      case "prepareStatement" -> {
        Object keys = arguments.length == 2 ? arguments[1] : null;
        return statement(self, (String) arguments[0], keys, arguments, 1)
            .as(PreparedStatement.class);
      }
      case "commit" -> {
        if (physical.getAutoCommit()) {
          throw new SQLException("there is nothing to commit in auto-commit mode", "25P01");
        }
        commit();
      }
      case "rollback" -> {
        if (arguments.length > 0) {
          boolean failed = transaction.hasFailed();
          forward(physical, method, arguments);
          transaction.noteControl("ROLLBACK TO " + name(arguments[0]));
          transaction.decision().undo(arguments[0], failed);
        } else if (physical.getAutoCommit()) {
          throw new SQLException("there is nothing to roll back in auto-commit mode", "25P01");
        } else {
          session.workFor(runner);
          transaction.rollback();
        }
      }
      case "setSavepoint" -> {
        resetTimeZoneIfOver();
        transaction.forgetIfOver();
        Object savepoint = Objects.requireNonNull(forward(physical, method, arguments));
        transaction.noteControl("SAVEPOINT " + name(savepoint));
        transaction.decision().save(savepoint);
        return savepoint;
      }
      case "releaseSavepoint" -> {
        String name = name(arguments[0]);
        forward(physical, method, arguments);
        transaction.noteControl("RELEASE " + name);
        transaction.decision().release(arguments[0]);
      }
      case "setAutoCommit" -> {
        // As with the driver, a transaction that BEGIN began goes on in manual mode.
        if (arguments[0].equals(true) && !physical.getAutoCommit()) {
          commit();
        }
        forward(physical, method, arguments);
      }
      case "setTransactionIsolation" -> {
        forward(physical, method, arguments);
        noteIsolation((Integer) arguments[0]);
      }
      // HikariCP asks its first connection, and never opens another if that one breaks meanwhile.
      case "getTransactionIsolation" -> {
        boolean known = session.transaction().isUntouched() || physical.isClosed();
        return known && !closedByCaller ? isolation : physical.getTransactionIsolation();
      }
      case "close" -> {
        closedByCaller = true;
        transaction.ending().close();
      }
      case "abort" -> {
        closedByCaller = true;
        transaction.ending().noteAbort();
        forward(physical, method, arguments);
      }
      // A pool asks these around every loan.
      case "isClosed" -> {
        return physical.isClosed();
      }
      case "beginRequest" -> physical.beginRequest();
      case "endRequest" -> {
        endLoan();
        physical.endRequest();
      }
      case "setReader" -> session.setReader((String) arguments[0]);
      case "setPermittedRowsOnly" -> session.setPermittedRowsOnly((Boolean) arguments[0]);
      case "setBrief" -> transaction.setBrief((Boolean) arguments[0]);
      case "setLongestRest" -> transaction.setLongestRest((Duration) arguments[0]);
      case "setMostKeyBytes" -> transaction.setMostKeyBytes((Long) arguments[0]);
      case "requireSyntax" -> {
        String check = Analyzer.syntaxCheck((String) arguments[0]);
        if (transaction.hasFailed()) {
          session.access().run(check);
        } else {
          Queries.run(physical, check);
        }
      }
      case "changeOwnTables" ->
          OwnTables.change(session, (String) arguments[0], (Label) arguments[1]);
      case "setTimeZone" -> setTimeZone((String) arguments[0]);
      case "getMetaData" -> {
        return Descriptions.database(physical, session.visibleSchema(), self);
      }
      case "createArrayOf" -> {
        // The driver looks on the search path, which lacks the default schema.
        TypeInfo types = physical.unwrap(BaseConnection.class).getTypeInfo();
        if (arguments[0] instanceof String name
            && name.indexOf('.') < 0
            && types.getPGArrayType(name) == Oid.UNSPECIFIED) {
          arguments[0] = Relation.DEFAULT_SCHEMA + "." + name;
        }
        return Descriptions.value(forward(physical, method, arguments));
      }
      case "getSchema" -> {
        return Relation.DEFAULT_SCHEMA;
      }
      case "setSchema" -> {
        if (!Relation.DEFAULT_SCHEMA.equals(arguments[0])) {
          throw unsupported("setSchema with another than public");
        }
      }
      // Other sessions and the server's log would show it.
      case "setClientInfo" ->
          throw new SQLClientInfoException(
              "client info is refused, as other sessions would see it: set ApplicationName in the JDBC URL",
              Map.of());

      case "getTypeMap" -> {
        return new HashMap<String, Class<?>>();
      }
      case "isValid",
          "getClientInfo",
          "getAutoCommit",
          "setReadOnly",
          "isReadOnly",
          "getCatalog",
          "setCatalog",
          "getHoldability",
          "setHoldability",
          "getNetworkTimeout",
          "setNetworkTimeout",
          "nativeSQL",
          "createSQLXML" -> {
        return forward(physical, method, arguments);
      }
      default -> throw unsupported("Connection." + method.getName());
    }
    return null;
  }

  @Override
  void clearWarnings() throws SQLException {
    resetting(
        () -> {
          endLoanIfOver();
          return null;
        });
  }

  private static String name(Object savepoint) throws SQLException {
    return ((PSQLSavepoint) savepoint).getPGName();
  }

  private void commit() throws SQLException {
    session.workFor(runner);
    session.commit("COMMIT");
  }

  private void endLoanIfOver() throws SQLException {
    boolean changed =
        session.hasSettings()
            || (timeZone != null && !timeZoneIsOver)
            || !session.transaction().isUntouched();
    if (changed && Loan.isEnding()) {
      endLoan();
    }
  }

  /** Leaves the next borrower nothing of this one's, which the pool does not know of. */
  private void endLoan() throws SQLException {
    session.setReader(null);
    session.setPermittedRowsOnly(false);
    timeZoneIsOver |= timeZone != null;
    session.workFor(runner);
    session.transaction().rollback();
  }

  /** A statement whose result's type, concurrency and holdability may follow some arguments. */
  private StatementFacade statement(
      Connection self, @Nullable String sql, @Nullable Object keys, Object[] arguments, int from)
      throws SQLException {
    int given = arguments.length - from;
    if (given >= 2 && !arguments[from + 1].equals(ResultSet.CONCUR_READ_ONLY)) {
      throw unsupported("an updatable result set");
    }
    return new StatementFacade(
        session,
        this,
        physical,
        self,
        sql,
        keys,
        given >= 2 ? (Integer) arguments[from] : ResultSet.TYPE_FORWARD_ONLY,
        given == 3 ? (Integer) arguments[from + 2] : physical.getHoldability());
  }

  /** Call before anything runs for a borrower, also by a statement that a pool has kept. */
  void resetTimeZoneIfOver() throws SQLException {
    Transaction transaction = session.transaction();
    // Not before now, since the next borrower often asks for the same one.
    if (timeZoneIsOver && !transaction.hasFailed()) {
      // A call for metadata may have begun a transaction, whose rollback would undo the reset.
      boolean lasts = transaction.isUntouched();
      transaction.beforeItBegins(() -> Queries.run(physical, "RESET TimeZone; DISCARD PLANS"));
      timeZone = null;
      timeZoneIsOver = !lasts;
    }
  }

  private void noteIsolation(int level) {
    isolation = level;
    session.transaction().conflicts().setDefaultIsolation(level);
  }

  private void setTimeZone(String name) throws SQLException {
    if (!name.equals(timeZone)) {
      // Or a rollback would bring the last borrower's back.
      resetTimeZoneIfOver();
    }
    timeZoneIsOver = false;
    // They differ after a rollback, which undoes the setting.
    String atServer = physical.unwrap(PGConnection.class).getParameterStatus("TimeZone");
    if (!name.equals(atServer) || !name.equals(timeZone)) {

      // Prepared statements hold their literals as the earlier time zone read them.
      Queries.run(physical, "SELECT set_config('TimeZone', ?, false); DISCARD PLANS", name);
      timeZone = name;
      String literal = "'" + physical.unwrap(PGConnection.class).escapeLiteral(name) + "'";
      session.transaction().noteControl("SET TimeZone = " + literal);
    }
  }
}
