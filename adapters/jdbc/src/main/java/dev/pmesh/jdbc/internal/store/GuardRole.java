package dev.pmesh.jdbc.internal.store;

import dev.pmesh.jdbc.internal.store.Queries.Work;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PgConnection;

/**
 * Marks a connection as a guard's, without which it can read and write no enrolled table. A login
 * that is a member of {@code pmesh_guard} switches to that role, and any other keeps its own.
 *
 * <p>The role and the guard's {@linkplain Setting settings} last for a session only if that is the
 * connection's own. Behind a pooler they last for {@linkplain SharedSession one transaction}.
 */
public final class GuardRole {

  private static final String ISOLATION = "default_transaction_isolation";
  private static final String READ_ONLY = "default_transaction_read_only";

  /** The role to switch to, which is empty for none, and null if the login is not admitted. */
  private static final String ROLE =
      """
      CASE WHEN pg_has_role(to_regrole('pmesh_guard'), 'MEMBER') THEN 'pmesh_guard'
        WHEN has_table_privilege((SELECT oid FROM pg_class WHERE relname = 'tombstones'
          AND relnamespace = to_regnamespace('pmesh')), 'INSERT') THEN '' END""";

  /** A query for the settings that keep values out of the server's log. */
  public static final String QUIET_LOG = Queries.resource(GuardRole.class, "quiet-log.sql");

  /** Only a superuser can change those, so a guard cannot replace them as it does the others. */
  private static final String LOGGING =
      "(SELECT string_agg(name || ' is ' || value, ', ') FROM ("
          + QUIET_LOG
          + ") safe, current_setting(name, true) value WHERE value !~* ('^(' || pattern || '|)$'))";

  /** Has a session keep those settings through a reload, where a superuser has enrolled. */
  public static final String KEEP_LOG_QUIET = "pmesh.keep_log_quiet()";

  /** It is not there before enrolment, or in the middle of a restore. */
  private static final String MAY_KEEP_LOG_QUIET =
      """
      EXISTS (SELECT FROM pg_proc, coalesce(nullif(%s, ''), current_user) guard
        WHERE proname = 'keep_log_quiet' AND pronamespace = to_regnamespace('pmesh')
          AND has_schema_privilege(guard, pronamespace, 'USAGE') AND has_function_privilege(guard, oid, 'EXECUTE'))"""
          .formatted(ROLE);

  private static final String INSPECT =
      Arrays.stream(Setting.values())
          .map(Setting::query)
          .collect(
              Collectors.joining(
                  ", ",
                  "SELECT pg_backend_pid(), current_setting('" + ISOLATION + "'), " + ROLE + ", ",
                  ", " + LOGGING + ", " + MAY_KEEP_LOG_QUIET));

  /** The server frees a silent client's locks after 10 s, also if it was sending just then. */
  private static final String KEEP_ALIVE =
      "SET tcp_keepalives_idle = 4; SET tcp_keepalives_interval = 1;"
          + " SET tcp_keepalives_count = 6; SET tcp_user_timeout = 10000";

  private static final String RESET =
      Arrays.stream(Setting.values())
          .map(Setting::key)
          .collect(
              Collectors.joining(
                  "; RESET ",
                  "RESET ROLE; RESET pmesh.guard; RESET " + READ_ONLY + "; RESET ",
                  ""));

  /** A connection that has the role, and the level at which its transactions start. */
  public record Taken(Connection connection, Isolation isolation) {}

  private GuardRole() {}

  /** Switches a new connection to the role, and closes it if that fails. Use only the result. */
  public static Connection take(Connection connection) throws SQLException {
    return takeOver(connection, Map.of(READ_ONLY, "off")).connection();
  }

  /** The same for a connection that a caller will get, which may be read-only. */
  public static Taken takeOver(Connection connection) throws SQLException {
    return takeOver(connection, Map.of());
  }

  private static Taken takeOver(Connection connection, Map<String, String> more)
      throws SQLException {
    try {
      boolean autoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      Taken taken =
          Queries.list(connection, INSPECT, found -> takeAs(connection, found, more)).get(0);
      connection.setAutoCommit(autoCommit);
      return taken;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private static Taken takeAs(Connection connection, ResultSet found, Map<String, String> more)
      throws SQLException {
    PGConnection driver = connection.unwrap(PGConnection.class);
    if (driver.getPrepareThreshold() < 0) {
      // The driver would describe a query by the columns of the probe that shares its text.
      throw new SQLException(
          "prepareThreshold must not be negative under the guard: use 1", "42000");
    }
    Isolation isolation = Isolation.named(found.getString(2));
    Map<String, String> settings = new LinkedHashMap<>(more);
    String role = found.getString(3);
    if (role == null) {
      throw new SQLException(
          "the database has not admitted this service: list it in the policy's destinations,"
              + " and run 'pmesh sql enrol', with --login for a role of your own",
          "55000");
    } else if (!role.isEmpty()) {
      settings.put("role", role);
    }
    settings.put("pmesh.guard", "on");
    int column = 4;
    for (Setting setting : Setting.values()) {
      settings.put(setting.key(), setting.choose(connection, found.getString(column++)));
    }
    String logging = found.getString(column);
    if (logging != null) {
      throw new SQLException(
          "the server's log would get values, as "
              + logging
              + ": it needs log_min_messages = log, log_min_error_statement = panic, log_error_verbosity = terse, and no logging of statements",
          "55000");
    }
    // A pooler makes up the id that it tells its client, so as to pass cancellations on.
    if (found.getInt(1) != driver.getBackendPID()) {
      Connection shared = new SharedSession(connection, settings, isolation).as(Connection.class);
      Queries.run(shared, "SHOW role");
      return new Taken(shared, isolation);
    }
    settings.put(ISOLATION, isolation.sql());
    StringBuilder all = new StringBuilder(KEEP_ALIVE);
    settings.forEach((name, value) -> all.append("; SET " + name + " = '" + value + "'"));
    if (found.getBoolean(column + 1)) {
      all.append("; SELECT " + KEEP_LOG_QUIET);
    }
    Queries.run(connection, all.toString());
    return new Taken(connection, isolation);
  }

  /** Does work under one more setting, on a taken connection that is in no transaction. */
  public static <T> T with(Connection idle, String name, String value, Work<T> work)
      throws SQLException {
    SharedSession shared = SharedSession.behind(idle);
    if (shared != null) {
      shared.settings().put(name, value);
    } else {
      Queries.run(idle, "SET " + name + " = '" + value + "'");
    }
    try {
      return work.run();
    } finally {
      if (shared != null) {
        shared.settings().remove(name);
      } else if (!idle.isClosed()) {
        Queries.run(idle, "RESET " + name);
      }
    }
  }

  public static boolean isPooled(Connection taken) {
    return SharedSession.behind(taken) != null;
  }

  /** For a description or a call for metadata, whose SQL the driver sends by itself. */
  public static <T> T during(Connection taken, Work<T> work) throws SQLException {
    SharedSession shared = SharedSession.behind(taken);
    return shared == null ? work.run() : shared.within(taken, work);
  }

  /**
   * Does work on an idle connection, on the server that will run its next transaction. Behind a
   * pooler, that one has then begun, but has no snapshot.
   */
  public static <T> T beforeNextTransaction(Connection idle, Work<T> work) throws SQLException {
    SharedSession shared = SharedSession.behind(idle);
    return shared == null ? work.run() : shared.thenBegin(idle, work);
  }

  /** Ends what the work of {@link #beforeNextTransaction} has open, and stays on its server. */
  public static void letGo(Connection taken) throws SQLException {
    SharedSession shared = SharedSession.behind(taken);
    if (shared != null) {
      shared.beginAnew();
    }
  }

  /** Closes a connection. If a pool lent it, the next borrower does not get the role. */
  public static void close(Connection connection) throws SQLException {
    if (connection instanceof PgConnection) {
      hangUp(connection);
      return;
    }
    try (connection) {
      if (!connection.isClosed()) {
        Queries.run(connection, "ROLLBACK");
        connection.setAutoCommit(true);
        if (SharedSession.behind(connection) == null) {
          Queries.run(connection, RESET);
        }
      }
    }
  }

  /** The driver fails if it cannot say goodbye, but then the session has ended already. */
  private static void hangUp(Connection connection) throws SQLException {
    try {
      connection.close();
    } catch (SQLException e) {
      if (!(e.getCause() instanceof IOException)) {
        throw e;
      }
    }
  }
}
