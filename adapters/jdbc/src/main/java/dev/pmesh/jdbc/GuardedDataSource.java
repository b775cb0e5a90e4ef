package dev.pmesh.jdbc;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.internal.guard.Guard;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Connections to an {@linkplain Enrolment enrolled} PostgreSQL database, on which every write
 * stores the current zone's label and every result is checked and joins that zone. Put a pool on
 * top of it.
 *
 * <p>Blocks and refusals are the enforcer's unchecked exceptions. SQL that cannot be traced gives
 * an {@link SQLException} with the cause.
 *
 * <p>In an instance on trial, the connections are only {@linkplain TrialSql watched}.
 */
public final class GuardedDataSource implements DataSource, AutoCloseable {
  private final Enforcer enforcer;
  private final DataSource plain;
  private final boolean standby;

  // An instance on trial has only the first, and any other only the last two.
  private final @Nullable TrialSql watcher;
  private final @Nullable Database database;
  private final @Nullable Guard guard;

  /** Guards the connections of a source that leads to the primary, such as {@link Postgres}'s. */
  public GuardedDataSource(Enforcer enforcer, DataSource plain) {
    this(
        enforcer,
        plain,
        enforcer.trial().isPresent() ? null : new Database(plain, enforcer.gate()),
        false);
  }

  private GuardedDataSource(
      Enforcer enforcer, DataSource plain, @Nullable Database database, boolean standby) {
    this.enforcer = enforcer;
    this.watcher =
        enforcer.trial().map(trial -> new TrialSql(trial, enforcer.service())).orElse(null);
    this.plain = plain;
    this.database = database;
    this.standby = standby;
    this.guard = database == null ? null : new Guard(enforcer.gate(), database, standby);
  }

  /**
   * Read-only connections to a standby of this database. Each query first waits until the standby
   * has replayed all that the primary has. The result needs no closing of its own.
   */
  public DataSource standby(DataSource plainStandby) {
    return new GuardedDataSource(enforcer, plainStandby, database, true);
  }

  /**
   * Commits a restore token now, as writers otherwise do every few seconds. Call it before a
   * planned failover to a standby that has only just started.
   */
  public void renewRestoreToken() throws SQLException {
    if (database != null) {
      database.renewToken();
    }
  }

  @Override
  public Connection getConnection() throws SQLException {
    return guarded(source().getConnection());
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    return guarded(source().getConnection(user, password));
  }

  private Connection guarded(Connection connection) throws SQLException {
    if (database == null || guard == null) {
      return requireNonNull(watcher).watch(connection);
    }
    GuardRole.Taken taken = GuardRole.takeOver(connection);
    if (!standby) {
      database.check(taken.connection());
    }
    return guard.guard(taken);
  }

  private DataSource source() {
    return standby || database == null ? plain : database.servers().primary();
  }

  /** Ends the guard's own connections and its thread. */
  @Override
  public void close() {
    if (database != null) {
      database.close();
    }
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return plain.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter out) throws SQLException {
    plain.setLogWriter(out);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return plain.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    plain.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return plain.getParentLogger();
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    if (type == Guard.class && guard != null) {
      return type.cast(guard);
    }
    if (!isWrapperFor(type)) {
      throw new SQLFeatureNotSupportedException("the guard hands out no " + type.getName());
    }
    return type.cast(this);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) {
    return type.isInstance(this);
  }
}
