package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.ImmutableMap;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.HostSpec;

/**
 * Where a source leads now and how its sessions are set up, so that another driver can open their
 * like.
 *
 * @param obstacle why no statement can be pipelined, if none can
 */
public record Login(
    InetSocketAddress server, Map<String, String> settings, @Nullable String obstacle) {
  /** The server does not list the last two, and only a superuser could give those of the log. */
  private static final String SETTINGS =
      """
      SELECT name, current_setting(name) FROM (
        SELECT name FROM pg_settings
        WHERE source IN ('client', 'session') AND NOT starts_with(name, 'transaction_')
        UNION VALUES ('role'), ('pmesh.guard')) chosen
      WHERE current_setting(name, true) IS NOT NULL AND name NOT IN (SELECT name FROM (%s) logs)"""
          .formatted(GuardRole.QUIET_LOG);

  /**
   * As a guard's connections to the primary are. Among three copies only the address is new after
   * the last time, and the guard's own connection tells that.
   */
  public static Login guarded(Database database, @Nullable Login last) throws SQLException {
    if (last != null && last.obstacle == null && database.servers().followsKeepers()) {
      return database
          .spare()
          .call(
              connection -> {
                Queries.run(connection, "SELECT 1");
                return new Login(serverOf(connection), last.settings, null);
              });
    }
    Connection physical = database.servers().primary().getConnection();
    GuardRole.Taken session = GuardRole.takeOver(physical);
    try (Connection taken = session.connection()) {
      database.check(taken);
      // If that left the server in doubt, this verifies it, and a restore ends the old stamp.
      var unused = database.schema();
      // At a higher level, a commit has checks that no single statement carries.
      return of(
          taken,
          session.isolation() == Isolation.READ_COMMITTED
              ? null
              : "the default isolation level is not READ COMMITTED");
    }
  }

  public static Login plain(DataSource source) throws SQLException {
    try (Connection connection = source.getConnection()) {
      return of(connection, null);
    }
  }

  private static InetSocketAddress serverOf(Connection connection) throws SQLException {
    HostSpec host = connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
    return new InetSocketAddress(host.getHost(), host.getPort());
  }

  private static Login of(Connection connection, @Nullable String obstacle) throws SQLException {
    return new Login(
        serverOf(connection),
        ImmutableMap.copyOf(
            Queries.list(
                connection, SETTINGS, row -> Map.entry(row.getString(1), row.getString(2)))),
        SharedSession.behind(connection) == null
            ? obstacle
            : "a pooler shares the database's sessions");
  }
}
