package dev.pmesh.query.session;

import dev.pmesh.query.types.PgType;
import dev.pmesh.query.wire.Budget;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A session's prepared statements and portals, within limits. */
final class Named {
  private static final Logger log = LoggerFactory.getLogger(Named.class);

  private static final int MAX_STATEMENTS = 1_000;
  private static final long MAX_STATEMENT_BYTES = 16 << 20;
  private static final int MAX_PORTALS = 16;

  /** A byte on the wire may take two as a character. */
  private static final long GROWTH = 2;

  /**
   * A prepared statement. No plan or verdict outlives an execution.
   *
   * @param types one for each parameter; filled in where the warehouse is asked to infer them
   */
  record Prepared(Command command, List<PgType> types, Shape shape, int bytes) {}

  private final Map<String, Prepared> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private final Budget.Share memory;
  private long bytes;

  Named(Budget.Share memory) {
    this.memory = memory;
  }

  void add(String name, Prepared statement) throws SQLException {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw new SQLException("prepared statement \"" + name + "\" already exists", "42P05");
    }
    forget(name);
    if (statements.size() >= MAX_STATEMENTS || bytes + statement.bytes > MAX_STATEMENT_BYTES) {
      throw new SQLException(
          "the limit on a session's prepared statements is "
              + MAX_STATEMENTS
              + ", of "
              + MAX_STATEMENT_BYTES
              + " bytes in all",
          "54000");
    }
    memory.take(GROWTH * statement.bytes);
    statements.put(name, statement);
    bytes += statement.bytes;
  }

  Prepared statement(String name) throws SQLException {
    Prepared statement = statements.get(name);
    if (statement == null) {
      throw new SQLException("prepared statement \"" + name + "\" does not exist", "26000");
    }
    return statement;
  }

  void forget(String name) {
    Prepared statement = statements.remove(name);
    if (statement != null) {
      bytes -= statement.bytes;
      memory.giveBack(GROWTH * statement.bytes);
    }
  }

  void forgetStatements() {
    List.copyOf(statements.keySet()).forEach(this::forget);
  }

  void add(String name, Portal portal) throws SQLException {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new SQLException("portal \"" + name + "\" already exists", "42P03");
    }
    closePortal(name);
    if (portals.size() >= MAX_PORTALS) {
      throw new SQLException("the limit on a session's open portals is " + MAX_PORTALS, "54000");
    }
    memory.take(GROWTH * portal.bytes);
    portals.put(name, portal);
  }

  Portal portal(String name) throws SQLException {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SQLException("portal \"" + name + "\" does not exist", "34000");
    }
    return portal;
  }

  void closePortal(String name) {
    Portal portal = portals.remove(name);
    try {
      if (portal != null) {
        memory.giveBack(GROWTH * portal.bytes);
        portal.close();
      }
    } catch (SQLException e) {
      // The connection is broken, which its next use reports.
      log.debug("Closing a portal failed with state {}", e.getSQLState());
    }
  }

  /** For a rollback to that savepoint, which may have undone the rows that they hold. */
  void closeQueriesSince(long savepoint) {
    Map.copyOf(portals)
        .forEach(
            (name, portal) -> {
              if (portal.command.returnsRows() && portal.savepoint >= savepoint) {
                closePortal(name);
              }
            });
  }

  void closePortals() {
    List.copyOf(portals.keySet()).forEach(this::closePortal);
  }
}
