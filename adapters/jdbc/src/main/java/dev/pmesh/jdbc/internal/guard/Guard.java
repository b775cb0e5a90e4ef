package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.sql.UntraceableException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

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
  private final Readers service;
  private final boolean standby;
  private volatile @Nullable Plans plans;
  private volatile Consumer<BaseConnection> setUp = driver -> {};

  public Guard(Gate gate, Database database, boolean standby) {
    this.gate = gate;
    this.service = Readers.of(gate, null);
    this.database = database;
    this.standby = standby;
  }

  /** Has each later connection of the driver's set up, before it is guarded. */
  public void setUpEach(Consumer<BaseConnection> action) {
    setUp = action;
  }

  /** Takes over a connection of the PostgreSQL driver, and closes it if that fails. */
  public Connection guard(GuardRole.Taken taken) throws SQLException {
    Connection physical = taken.connection();
    try {
      setUp.accept(physical.unwrap(BaseConnection.class));
      return new ConnectionFacade(new Session(this, physical), physical, taken.isolation()).proxy();
    } catch (SQLException e) {
      physical.close();
      throw e;
    }
  }

  /**
   * A statement of the current zone's as one that carries its checks. It never waits. Null if it
   * must run on a guarded connection, which also fetches all that later ones need.
   *
   * @param values the parameters, which the server must get in the types that {@code setObject}
   *     gives
   */
  public @Nullable PipedRun piped(String sql, List<@Nullable Object> values) {
    Plans known = plans;
    Database.Current current = database.current();
    if (standby || known == null || current == null || known.schema() != current.schema()) {
      return null;
    }
    Plan plan = known.cached(sql);
    return plan == null ? null : PipedRun.of(this, known, current, plan, values);
  }

  /**
   * Fetches what {@link #piped} may lack for a statement, on the guard's own connection. Those who
   * call this together want the same few things, and so take turns.
   *
   * @param stale a schema that the server has turned down
   * @param unleased whether the caller could not renew the primary's lease
   */
  public synchronized Schema catchUp(String sql, @Nullable Schema stale, boolean unleased)
      throws SQLException {
    Schema schema = stale == null ? database.schema() : database.refresh(stale);
    try {
      if (unleased || database.current() == null) {
        database.requireCurrent(schema);
      }
    } catch (SQLException e) {
      if (Stop.of(e) != Stop.STALE) {
        throw e;
      }
      database.requireCurrent(database.refresh(schema));
    }
    Plans known = plans();
    Plan plan = known.peek(sql);
    try {
      plan = plan != null ? plan : known.analyze(sql, database.spare(), table -> {});
    } catch (UntraceableException refusedOnAConnection) {
      return known.schema();
    }
    if (plan.writes() && !database.clock().hasSample()) {
      database.spare().call(database.clock()::sampled);
    }
    return known.schema();
  }

  public Gate gate() {
    return gate;
  }

  public Database database() {
    return database;
  }

  Readers service() {
    return service;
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
