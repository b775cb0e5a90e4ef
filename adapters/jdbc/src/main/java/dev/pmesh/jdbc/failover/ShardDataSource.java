package dev.pmesh.jdbc.failover;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.jdbc.failover.PrimaryFinder.Server;
import dev.pmesh.jdbc.internal.store.Servers;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * The driver's data source, for servers that fail over by themselves.
 *
 * <p>The driver alone tries one address after another, hangs on one that is frozen, and fails
 * during a failover, whereupon a pool backs off. This waits for the new primary, and closes the
 * connections to the old one. Change its settings only before the first connection.
 */
public final class ShardDataSource extends PGSimpleDataSource {
  private static final long serialVersionUID = 1;
  private static final int PATIENCE_SECONDS = 5;
  private static final Duration RETRY = Duration.ofMillis(20);

  private transient @Nullable Routes routes;

  private record Routes(PrimaryFinder finder, Map<String, PGSimpleDataSource> asPrimary) {}

  /** For an adapter: a connection to the primary that another driver holds. */
  public interface Line {
    /** Whether a caller is waiting, and nothing was answered since this was last asked. */
    boolean isSilent();

    /** Its server has been replaced. This must not block. */
    void cut();
  }

  /** For an adapter: a connection to a standby that another driver holds. */
  public interface Lookout {
    /** The first column of a query's rows. This must not block. */
    Future<List<String>> ask(String query, Duration patience);
  }

  /** For an adapter: asks there whether that server has been promoted, until the result is run. */
  public synchronized Runnable lookOutFrom(String address, Lookout lookout) {
    Server server = routes == null ? null : routes.finder.at(address);
    if (server == null) {
      return () -> {};
    }
    server.traffic().lookouts.add(lookout);
    return () -> server.traffic().lookouts.remove(lookout);
  }

  /** For an adapter: watches a line like this source's own, until the result is run. */
  public synchronized Runnable watch(String address, Line line) {
    Server server = routes == null ? null : routes.finder.at(address);
    if (server == null) {
      return () -> {};
    }
    server.traffic().lines.add(line);
    return () -> server.traffic().lines.remove(line);
  }

  @Override
  public Connection getConnection(@Nullable String user, @Nullable String password)
      throws SQLException {
    if (!"primary".equals(getTargetServerType())) {
      return super.getConnection(user, password);
    }
    if (getSocketFactory() != null) {
      throw new SQLException(
          "socketFactory cannot be set for three copies, whose sockets are watched for a failover",
          "42000");
    }
    Routes known = routes(user, password);
    int seconds = getLoginTimeout() > 0 ? getLoginTimeout() : PATIENCE_SECONDS;
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    for (boolean first = true; ; first = false) {
      String primary = known.finder.await(deadline);
      try {
        return Objects.requireNonNull(known.asPrimary.get(primary)).getConnection(user, password);
      } catch (SQLException e) {
        if (!isUnavailable(e) || System.nanoTime() - deadline >= 0) {
          throw e;
        }
        known.finder.doubt(primary);
        Uninterruptibles.sleepUninterruptibly(first ? Duration.ZERO : RETRY);
      }
    }
  }

  /** Whether keepers choose the primary, so that this follows them with no help. */
  public synchronized boolean followsKeepers() {
    return routes != null && routes.finder.hasTerm();
  }

  /** Looks for a newer primary for a while, as the present one has no lease. */
  public synchronized void suspectPrimary() {
    if (routes != null) {
      routes.finder.suspect();
    }
  }

  /** Whether an error says that the server is gone, going or not there yet. */
  static boolean isUnavailable(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return state.startsWith("08") || state.startsWith("57P");
  }

  private PGSimpleDataSource anyRole(int server, int connectSeconds) {
    PGSimpleDataSource any = Servers.copy(this, server, 1);
    any.setTargetServerType("any");
    any.setConnectTimeout(connectSeconds);
    any.setSocketTimeout(PATIENCE_SECONDS);
    return any;
  }

  /**
   * The driver gives the TLS handshake only the time for connecting. If all clients gave a busy
   * server up so soon, their next tries would keep it busy.
   */
  private static Connection probe(
      PGSimpleDataSource hasty,
      PGSimpleDataSource patient,
      @Nullable String user,
      @Nullable String password)
      throws SQLException {
    try {
      return hasty.getConnection(user, password);
    } catch (SQLException e) {
      // A server that was not reached gives 08001.
      if ("08006".equals(e.getSQLState())
          && Throwables.getRootCause(e) instanceof SocketTimeoutException) {
        return patient.getConnection(user, password);
      }
      throw e;
    }
  }

  private synchronized Routes routes(@Nullable String user, @Nullable String password) {
    if (routes == null) {
      Map<String, Server> servers = new LinkedHashMap<>();
      Map<String, PGSimpleDataSource> asPrimary = new LinkedHashMap<>();
      for (int i = 0; i < getServerNames().length; i++) {
        PGSimpleDataSource any = anyRole(i, 1);
        PGSimpleDataSource patient = anyRole(i, 2 * PATIENCE_SECONDS);
        Server server =
            new Server(() -> probe(any, patient, user, password), WatchedSockets.watch());
        PGSimpleDataSource primary = Servers.copy(this, i, 1);
        primary.setHostRecheckSeconds(0);
        primary.setSocketFactory(WatchedSockets.class.getName());
        primary.setSocketFactoryArg(server.traffic().key);
        String address = any.getServerNames()[0] + ":" + any.getPortNumbers()[0];
        servers.put(address, server);
        asPrimary.put(address, primary);
      }
      routes = new Routes(new PrimaryFinder(servers), asPrimary);
    }
    return routes;
  }
}
