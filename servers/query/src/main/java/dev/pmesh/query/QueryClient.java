package dev.pmesh.query;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.Peer;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.query.wire.EngineSocketFactory;
import dev.pmesh.query.wire.Labels;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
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

  private final Gate gate;
  private final Target target;
  private final Peer engine;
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
    this.engine = new Peer(gate, service, false);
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
    return run(sql, arguments, false, row -> {});
  }

  private long run(String sql, @Nullable Object[] arguments, boolean streamed, RowHandler handler)
      throws SQLException {
    Zone zone = gate.zone();
    try (Connection connection = pool.getConnection();
        PreparedStatement statement =
            connection.prepareStatement(Labels.attach(gate.send(target), sql))) {
      PGConnection driver = connection.unwrap(PGConnection.class);
      connection.setAutoCommit(!streamed);
      statement.setFetchSize(FETCH_ROWS);
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      try {
        long count = 0;
        if (checked(driver, zone, statement::execute)) {
          ResultSet rows = statement.getResultSet();
          for (; checked(driver, zone, rows::next); count++) {
            handler.handle(rows);
          }
        } else {
          count = statement.getLargeUpdateCount();
        }
        if (streamed) {
          checked(driver, zone, () -> end(connection, "COMMIT"));
        }
        return count;
      } catch (SQLException | RuntimeException e) {
        try {
          if (streamed && !connection.isClosed()) {
            end(connection, "ROLLBACK");
          }
        } catch (SQLException | FlowException alsoFailed) {
          e.addSuppressed(alsoFailed);
        }
        throw e;
      }
    }
  }

  private interface Exchange {
    boolean run() throws SQLException;
  }

  /** Whether a write stands may depend on what the handler of its rows has read. */
  @CanIgnoreReturnValue
  private boolean end(Connection connection, String how) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(Labels.attach(gate.send(target), how));
    }
  }

  /** Whatever the engine answers is checked before the caller learns of it. */
  private boolean checked(PGConnection driver, Zone zone, Exchange exchange) throws SQLException {
    try {
      boolean outcome = exchange.run();
      receive(driver, zone);
      return outcome;
    } catch (PSQLException e) {
      ServerErrorMessage sent = e.getServerErrorMessage();
      FlowException verdict = sent == null ? null : verdict(sent);
      if (verdict != null) {
        throw verdict;
      }
      if (sent != null) {
        receive(driver, zone);
      }
      throw e;
    }
  }

  private void receive(PGConnection driver, Zone zone) {
    Denial.requireNone(
        engine.receive(
            zone, zone.id(), () -> Labels.decode(driver.getParameterStatus(Labels.STATUS))));
  }

  private static @Nullable FlowException verdict(ServerErrorMessage error) {
    return Peer.outcome(
        Labels.BLOCKED.equals(error.getRoutine()) ? error.getDetail() : null,
        Labels.REFUSED.equals(error.getRoutine()) ? error.getDetail() : null);
  }

  @Override
  public void close() {
    pool.close();
  }
}
