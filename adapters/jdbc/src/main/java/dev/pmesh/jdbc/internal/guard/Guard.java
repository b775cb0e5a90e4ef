package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What the guarded connections to one server share. */
public final class Guard {
  /**
   * Only built-in operators can be reached, and the warning of an unreplicated commit arrives. It
   * gives the level of isolation, which a reload of the server's settings then leaves alone.
   */
  private static final String SETTINGS =
      "SELECT pg_catalog.set_config(name, pg_catalog.current_setting(name), false)"
          + " FROM (VALUES ('default_transaction_isolation')) v (name); SET search_path = pg_catalog; SET client_min_messages = warning;"
          + " SET standard_conforming_strings = on;"
          // The server frees a silent client's locks after 10 s, also if it was sending just then.
          + " SET tcp_keepalives_idle = 4; SET tcp_keepalives_interval = 1;"
          + " SET tcp_keepalives_count = 6; SET tcp_user_timeout = 10000";

  // Loading the parser takes about a second, which a service's first request should not wait for.
  static {
    Thread loader = new Thread(Plans::loadAnalyzer, "pmesh-sql-loader");
    loader.setDaemon(true);
    loader.start();
  }

  private final Gate gate;
  private final Database database;
  private final boolean standby;
  private volatile @Nullable Plans plans;

  public Guard(Gate gate, Database database, boolean standby) {
    this.gate = gate;
    this.database = database;
    this.standby = standby;
  }

  /** Takes over a connection of the PostgreSQL driver, and closes it if that fails. */
  public Connection guard(Connection physical) throws SQLException {
    try {
      boolean autoCommit = physical.getAutoCommit();
      physical.setAutoCommit(true);
      String isolation = Queries.run(physical, SETTINGS).get(0);
      physical.setAutoCommit(autoCommit);
      return new ConnectionFacade(new Session(this, physical), physical, isolation).proxy();
    } catch (SQLException e) {
      physical.close();
      throw e;
    }
  }

  Gate gate() {
    return gate;
  }

  Database database() {
    return database;
  }

  boolean isStandby() {
    return standby;
  }

  Plans plans() throws SQLException {
    Schema schema = database.schema();
    Plans known = plans;
    if (known == null || known.schema() != schema) {
      known = new Plans(gate, schema, standby ? schema.standbyStamp() : schema.stamp());
      plans = known;
    }
    return known;
  }
}
