package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What the guarded connections to one server share. */
public final class Guard {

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
  public Connection guard(GuardRole.Taken taken) throws SQLException {
    Connection physical = taken.connection();
    try {
      return new ConnectionFacade(new Session(this, physical), physical, taken.isolation()).proxy();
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
