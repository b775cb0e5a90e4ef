package dev.pmesh.query;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.query.wire.EngineSocketFactory;
import dev.pmesh.query.wire.Fates;
import dev.pmesh.query.wire.Labels;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.UntraceableException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.Parser;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * A service's client of the query engine. A statement carries the current zone's label. The label
 * of its result, or of its error, is checked against this service and joins the zone. Thread-safe.
 *
 * <p>Blocks and refusals are the enforcer's unchecked exceptions.
 */
public final class QueryClient implements AutoCloseable {
  private static final int CONNECTIONS = 16;
  private static final int FETCH_ROWS = 1_000;
  private static final Set<String> CHANGES_ROWS = Set.of("insert", "update", "delete", "merge");
  private static final Set<String> OUTLASTS_A_CALL =
      Set.of(
          "begin",
          "start",
          "commit",
          "end",
          "rollback",
          "abort",
          "savepoint",
          "release",
          "set",
          "reset",
          "discard",
          "deallocate");

  private final Gate gate;
  private final Target target;
  private final Link engine;
  private final HikariDataSource pool;

  /** Reads the current row, and neither moves the result nor keeps it. */
  @FunctionalInterface
  public interface RowReader<T extends @Nullable Object> {
    T read(ResultSet row) throws SQLException;
  }

  /** Like {@link RowReader}, for its effect. */
  @FunctionalInterface
  public interface RowHandler {
    void handle(ResultSet row) throws SQLException;
  }

  /**
   * Connects when first used, to whichever nodes answer.
   *
   * @param source from {@link #dataSource}, with any further settings of the driver
   */
  public QueryClient(Enforcer enforcer, String service, PGSimpleDataSource source) {
    source.setSslfactoryarg(EngineSocketFactory.argument(service, enforcer.credentials()));
    this.gate = enforcer.gate();
    this.target = gate.target(service);
    this.engine = enforcer.boundary().link(service);
    HikariConfig settings = Pools.settings(service, source, CONNECTIONS);
    // HikariCP otherwise asks its first connection, and if that breaks meanwhile, never opens one.
    settings.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
    // The source's options may ask for another level than the pool sets.
    settings.setConnectionInitSql("RESET default_transaction_isolation");
    this.pool = new HikariDataSource(settings);
  }

  /** A client of the nodes at these addresses, which must hold the certificate of the service. */
  public static QueryClient connect(Enforcer enforcer, String service, List<String> addresses) {
    return new QueryClient(
        enforcer, service, dataSource(service, addresses, enforcer.credentials()));
  }

  /** The driver's connections to an engine. By themselves they serve a plain client. */
  public static PGSimpleDataSource dataSource(
      String service, List<String> addresses, Credentials credentials) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + String.join(",", addresses) + "/pmesh");
    source.setUser(credentials.identity().name());
    source.setLoadBalanceHosts(true);
    source.setSslMode("require");
    source.setSslfactory(EngineSocketFactory.class.getName());
    source.setSslfactoryarg(EngineSocketFactory.argument(service, credentials));
    source.setGssEncMode("disable");
    source.setTcpKeepAlive(true);
    return source;
  }

  /** Runs a statement, and returns what the reader makes of each row. */
  public <T extends @Nullable Object> List<T> query(
      String sql, RowReader<T> reader, @Nullable Object... arguments) throws SQLException {
    List<T> rows = new ArrayList<>();
    run(sql, arguments, false, row -> rows.add(reader.read(row)));
    return rows;
  }

  /** Runs a query, and hands over its rows as they come. A tightening stops it at the next row. */
  public void stream(String sql, RowHandler handler, @Nullable Object... arguments)
      throws SQLException {
    run(sql, arguments, true, handler);
  }

  /** Runs and commits a write, and returns the number of rows that it changed. */
  public long update(String sql, @Nullable Object... arguments) throws SQLException {
    return run(sql, arguments, false, null);
  }

  private long run(
      String sql, @Nullable Object[] arguments, boolean streamed, @Nullable RowHandler handler)
      throws SQLException {
    Zone zone = gate.zone();
    String verb = verb(sql);
    if (!streamed && (verb.equals("create") || CHANGES_ROWS.contains(verb))) {
      return write(sql, arguments, verb.equals("create"), handler);
    }
    try (Connection connection = pool.getConnection();
        PreparedStatement statement =
            connection.prepareStatement(Labels.attach(gate.send(target), sql))) {
      PGConnection driver = connection.unwrap(PGConnection.class);
      connection.setAutoCommit(!streamed);
      statement.setFetchSize(FETCH_ROWS);
      bind(statement, arguments);
      try {
        long count = 0;
        if (checked(driver, zone, statement::execute)) {
          ResultSet rows = statement.getResultSet();
          // A reader may have the driver look up a type, and that answer has a seal of its own.
          Set<@Nullable String> seals = new HashSet<>();
          seals.add(driver.getParameterStatus(Labels.STATUS));
          var screened = new ScreenedRows(zone, target.name(), rows);
          for (; ; count++) {
            boolean more = answered(driver, zone, rows::next);
            seals.add(driver.getParameterStatus(Labels.STATUS));
            seals.forEach(seal -> receive(zone, seal));
            if (!more) {
              screened.end();
              break;
            }
            screened.follow(driver.getParameterStatus(Labels.MEMBERS));
            screened.offer(count, handler != null ? handler : row -> {});
          }
        } else {
          count = statement.getLargeUpdateCount();
        }
        if (streamed) {
          commit(connection, zone, gate.send(target));
        }
        return count;
      } catch (SQLException | RuntimeException e) {
        try {
          if (streamed && !connection.isClosed()) {
            end(connection, gate.send(target), "ROLLBACK");
          }
        } catch (SQLException | FlowException alsoFailed) {
          e.addSuppressed(alsoFailed);
        }
        throw e;
      }
    }
  }

  /**
   * Commits only once the answer has passed its check. The caller has seen none of that by then, so
   * the transaction ends under the label with which it began.
   *
   * @param alone whether the statement commits by itself, as CREATE TABLE AS does
   */
  private long write(
      String sql, @Nullable Object[] arguments, boolean alone, @Nullable RowHandler handler)
      throws SQLException {
    Zone zone = gate.zone();
    Label label = gate.send(target);
    try (Connection connection = pool.getConnection();
        PreparedStatement statement =
            connection.prepareStatement(Labels.attach(label, Labels.BRIEF + sql))) {
      PGConnection driver = connection.unwrap(PGConnection.class);
      connection.setAutoCommit(alone);
      // The commit would end a result that comes in portions.
      statement.setFetchSize(0);
      bind(statement, arguments);
      if (alone) {
        answered(driver, zone, statement::execute);
        requireVisible(zone, driver.getParameterStatus(Labels.STATUS));
        return statement.getLargeUpdateCount();
      }
      try {
        checked(driver, zone, statement::execute);
      } catch (SQLException | RuntimeException e) {
        try {
          if (!connection.isClosed()) {
            end(connection, label, "ROLLBACK");
          }
        } catch (SQLException alsoFailed) {
          e.addSuppressed(alsoFailed);
        }
        throw e;
      }
      String seal = driver.getParameterStatus(Labels.STATUS);
      commit(connection, zone, label);
      ResultSet rows = statement.getResultSet();
      long count = rows == null ? statement.getLargeUpdateCount() : 0;
      for (; rows != null && rows.next(); count++) {
        if (handler != null) {
          requireVisible(zone, seal);
          handleCommitted(handler, rows);
        }
      }
      return count;
    }
  }

  /** An ordinary error or a block would tell the caller to run the write again. */
  private static void handleCommitted(RowHandler handler, ResultSet row) throws SQLException {
    try {
      handler.handle(row);
    } catch (FlowException denied) {
      throw new ResultWithheldException(denied);
    } catch (SQLException e) {
      throw new SQLNonTransientException(
          "the write was committed, but its result could not be read: " + e.getMessage(),
          ResultWithheldException.STATE,
          e);
    }
  }

  /** Checks the result of a write that has been committed. */
  private void requireVisible(Zone zone, @Nullable String seal) throws SQLException {
    try {
      receive(zone, seal);
    } catch (FlowException denied) {
      throw new ResultWithheldException(denied);
    }
  }

  /** In lower case. What would outlast the call is refused, as the connection is shared. */
  private static String verb(String sql) throws SQLException {
    List<String> verbs;
    try {
      verbs = Script.verbs(Parser.replaceProcessing(sql, true, true));
    } catch (UntraceableException e) {
      throw new SQLException(e.getMessage(), e.sqlState());
    }
    for (String verb : verbs) {
      if (OUTLASTS_A_CALL.contains(verb)) {
        throw new SQLException(
            Ascii.toUpperCase(verb)
                + " is not available in QueryClient, where each call is a transaction on a shared"
                + " connection: give settings as options of the source",
            "42000");
      }
    }
    if (verbs.size() > 1) {
      throw new SQLException("QueryClient takes one statement in each call", "42000");
    }
    return verbs.isEmpty() ? "" : verbs.get(0);
  }

  private static void bind(PreparedStatement statement, @Nullable Object[] arguments)
      throws SQLException {
    for (int i = 0; i < arguments.length; i++) {
      statement.setObject(i + 1, arguments[i]);
    }
  }

  private interface Exchange {
    boolean run() throws SQLException;
  }

  /** Its success tells nothing new, and so is not checked. */
  private void commit(Connection connection, Zone zone, Label label) throws SQLException {
    answered(connection.unwrap(PGConnection.class), zone, () -> end(connection, label, "COMMIT"));
  }

  /** Ends a transaction, under the label of all that the choice depends on. */
  @CanIgnoreReturnValue
  private static boolean end(Connection connection, Label label, String how) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(Labels.attach(label, how));
    }
  }

  /** Whatever the engine answers is checked before the caller learns of it. */
  @CanIgnoreReturnValue
  private boolean checked(PGConnection driver, Zone zone, Exchange exchange) throws SQLException {
    boolean outcome = answered(driver, zone, exchange);
    receive(zone, driver.getParameterStatus(Labels.STATUS));
    return outcome;
  }

  /** Checks only an error. */
  @CanIgnoreReturnValue
  private boolean answered(PGConnection driver, Zone zone, Exchange exchange) throws SQLException {
    try {
      return exchange.run();
    } catch (PSQLException e) {
      ServerErrorMessage sent = e.getServerErrorMessage();
      FlowException verdict = sent == null ? null : verdict(sent);
      if (verdict != null) {
        throw verdict;
      }
      try {
        if (sent != null) {
          receive(zone, driver.getParameterStatus(Labels.STATUS));
        }
      } catch (FlowException denied) {
        if (Fates.mayHaveCommitted(e)) {
          throw new SQLException(Fates.text(e.getSQLState()), e.getSQLState());
        }
        throw denied;
      }
      throw e;
    }
  }

  private void receive(Zone zone, @Nullable String seal) {
    engine.receive(zone, zone.id(), () -> Labels.decode(seal)).orThrow();
  }

  private static @Nullable FlowException verdict(ServerErrorMessage error) {
    return Link.outcome(
        Labels.BLOCKED.equals(error.getRoutine()) ? error.getDetail() : null,
        Labels.REFUSED.equals(error.getRoutine()) ? error.getDetail() : null);
  }

  @Override
  public void close() {
    pool.close();
  }
}
