package dev.pmesh.jdbc;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.guard.Guard;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;

/**
 * Connections to an {@linkplain Enrolment enrolled} PostgreSQL database, on which every write
 * stores the current zone's label and every result is checked and joins that zone. Put a pool on
 * top of it.
 *
 * <p>Blocks and refusals are the enforcer's unchecked exceptions. SQL that cannot be traced gives
 * an {@link SQLException} with the cause.
 */
public final class GuardedDataSource implements DataSource, AutoCloseable {
  private final Gate gate;
  private final DataSource plain;
  private final Database database;
  private final boolean standby;
  private final Guard guard;

  /** Guards the connections of a source that leads to the primary, such as {@link Postgres}'s. */
  public GuardedDataSource(Enforcer enforcer, DataSource plain) {
    this(enforcer.gate(), plain, new Database(plain, enforcer.gate()), false);
  }

  private GuardedDataSource(Gate gate, DataSource plain, Database database, boolean standby) {
    this.gate = gate;
    this.plain = plain;
    this.database = database;
    this.standby = standby;
    this.guard = new Guard(gate, database, standby);
  }

  /**
   * Read-only connections to a standby of this database. Each query first waits until the standby
   * has replayed all that the primary has. The result needs no closing of its own.
   */
  public DataSource standby(DataSource plainStandby) {
    return new GuardedDataSource(gate, plainStandby, database, true);
  }

  /**
   * Commits a restore token now, as writers otherwise do every few seconds. Call it before a
   * planned failover to a standby that has only just started.
   */
  public void renewRestoreToken() throws SQLException {
    database.renewToken();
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
    GuardRole.Taken taken = GuardRole.takeOver(connection);
    if (!standby) {
      database.check(taken.connection());
    }
    return guard.guard(taken);
  }

  private DataSource source() {
    return standby ? plain : database.servers().primary();
  }

  /** Ends the guard's own connections and its thread. */
  @Override
  public void close() {
    database.close();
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
    if (type == Guard.class) {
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
