package dev.pmesh.jdbc.guard;

import dev.pmesh.jdbc.GuardedConnection;
import dev.pmesh.jdbc.store.Queries;
import dev.pmesh.sql.Relation;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLClientInfoException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

final class ConnectionFacade extends Facade {
  private final Session session;
  private final Connection physical;
  private @Nullable String timeZone;
  private int isolation;
  private volatile boolean closedByCaller;

  /** Takes the server's name for the level at which the connection's transactions start. */
  ConnectionFacade(Session session, Connection physical, String isolation) {
    this.session = session;
    this.physical = physical;
    noteIsolation(
        switch (isolation) {
          case "serializable" -> Connection.TRANSACTION_SERIALIZABLE;
          case "repeatable read" -> Connection.TRANSACTION_REPEATABLE_READ;
          case "read uncommitted" -> Connection.TRANSACTION_READ_UNCOMMITTED;
          default -> Connection.TRANSACTION_READ_COMMITTED;
        });
  }

  Connection proxy() {
    return as(GuardedConnection.class);
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    Connection self = (Connection) proxy;
    if (method.getName().equals("setSavepoint")) {
      session.transaction().forgetIfOver();
    }
    switch (method.getName()) {
      case "createStatement" -> {
        requireReadOnly(arguments, 1);
        return new StatementFacade(session, physical, self, null, null).as(Statement.class);
      }
      case "prepareStatement" -> {
        requireReadOnly(arguments, 2);
        Object keys = arguments.length == 2 ? arguments[1] : null;
        return new StatementFacade(session, physical, self, (String) arguments[0], keys)
            .as(PreparedStatement.class);
      }
      case "commit" -> {
        if (physical.getAutoCommit()) {
          throw new SQLException("there is nothing to commit in auto-commit mode", "25P01");
        }
        session.commit("COMMIT");
      }
      case "setAutoCommit" -> {
        if (!arguments[0].equals(physical.getAutoCommit())) {
          session.commit("COMMIT");
          forward(physical, method, arguments);
        }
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
      case "close", "abort" -> {
        closedByCaller = true;
        forward(physical, method, arguments);
      }
      // A pool asks these around every loan.
      case "isClosed" -> {
        return physical.isClosed();
      }
      case "beginRequest" -> physical.beginRequest();
      case "endRequest" -> physical.endRequest();
      case "setReader" -> session.setReader((String) arguments[0]);
      case "setPermittedRowsOnly" -> session.setPermittedRowsOnly((Boolean) arguments[0]);
      case "setTimeZone" -> setTimeZone((String) arguments[0]);
      case "getMetaData" -> {
        return Descriptions.database(physical.getMetaData(), self);
      }
      case "createArrayOf" -> {
        return Descriptions.value(forward(physical, method, arguments));
      }
      case "getSchema" -> {
        return Relation.DEFAULT_SCHEMA;
      }
      case "setSchema" -> {
        if (!Relation.DEFAULT_SCHEMA.equals(arguments[0])) {
          throw unsupported("a default schema other than public");
        }
      }
      // Other sessions and the server's log would show it.
      case "setClientInfo" -> throw new SQLClientInfoException("the guard sends none", Map.of());
      case "getClientInfo" -> {
        return arguments.length == 0 ? new Properties() : null;
      }
      case "isValid",
          "getAutoCommit",
          "rollback",
          "setSavepoint",
          "releaseSavepoint",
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

  private void noteIsolation(int level) {
    isolation = level;
    boolean serializable = level == Connection.TRANSACTION_SERIALIZABLE;
    session.transaction().conflicts().setSerializableByDefault(serializable);
  }

  private void setTimeZone(String name) throws SQLException {
    // They differ after a rollback, which undoes the setting.
    String atServer = physical.unwrap(PGConnection.class).getParameterStatus("TimeZone");
    if (!name.equals(atServer) || !name.equals(timeZone)) {
      // Prepared statements hold their literals as the earlier time zone read them.
      Queries.run(physical, "SELECT set_config('TimeZone', ?, false); DISCARD PLANS", name);
      timeZone = name;
    }
  }

  private static void requireReadOnly(Object[] arguments, int concurrency) throws SQLException {
    if (arguments.length > concurrency
        && !arguments[concurrency].equals(ResultSet.CONCUR_READ_ONLY)) {
      throw unsupported("an updatable result set");
    }
  }
}
