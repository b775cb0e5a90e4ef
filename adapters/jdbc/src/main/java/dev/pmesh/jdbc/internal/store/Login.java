package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.ImmutableMap;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import javax.sql.DataSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.HostSpec;

/**
 * Where a source leads now and how its sessions are set up, so that another driver can open their
 * like.
 *
 * @param repeatable false behind a pooler, where no setting outlasts a transaction
 */
public record Login(InetSocketAddress server, Map<String, String> settings, boolean repeatable) {
  /** The server does not list the last two. */
  private static final String SETTINGS =
      """
      SELECT name, current_setting(name) FROM (
        SELECT name FROM pg_settings
        WHERE source IN ('client', 'session') AND NOT starts_with(name, 'transaction_')
        UNION VALUES ('role'), ('pmesh.guard')) chosen
      WHERE current_setting(name, true) IS NOT NULL""";

  /** As a guard's connections to the primary are. */
  public static Login guarded(Database database) throws SQLException {
    Connection physical = database.servers().primary().getConnection();
    try (Connection taken = GuardRole.takeOver(physical).connection()) {
      database.check(taken);
      // If that left the server in doubt, this verifies it, and a restore ends the old stamp.
      var unused = database.schema();
      return of(taken);
    }
  }

  public static Login plain(DataSource source) throws SQLException {
    try (Connection connection = source.getConnection()) {
      return of(connection);
    }
  }

  private static Login of(Connection connection) throws SQLException {
    HostSpec host = connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
    return new Login(
        new InetSocketAddress(host.getHost(), host.getPort()),
        ImmutableMap.copyOf(
            Queries.list(
                connection, SETTINGS, row -> Map.entry(row.getString(1), row.getString(2)))),
        SharedSession.behind(connection) == null);
  }
}
