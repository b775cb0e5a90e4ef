package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.RefusedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a guard's writes while no standby confirms commits, for which the server would wait on. */
final class Stall {
  private static final Logger log = LoggerFactory.getLogger(Stall.class);

  /** It changes no table, but its commit waits like any other. */
  private static final String COMMIT = "SELECT pg_logical_emit_message(true, 'pmesh', ''::text)";

  /** Only the role that logged in is shown its sessions. A waiting commit keeps its locks. */
  private static final String WAITING =
      """
      SET LOCAL ROLE NONE;
      SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'
        OR wait_event_type = 'Lock' AND query_start < now() - interval '5 s'""";

  private final Set<BaseConnection> lent =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** The one whose commits are stalled. */
  private volatile @Nullable String server;

  void watch(Connection connection) throws SQLException {
    lent.add(connection.unwrap(BaseConnection.class));
  }

  boolean isOn(String someServer) {
    return someServer.equals(server);
  }

  /** Whether this starts it, so that it must be {@linkplain #sitOut sat out}. */
  boolean begin(String itsName) {
    boolean starts = !isOn(itsName);
    server = itsName;
    return starts;
  }

  boolean isOn() {
    return server != null;
  }

  /**
   * Call once a commit has timed out. Returns when one is confirmed.
   *
   * @param wanted whether that server is still of interest
   */
  void sitOut(Access primary, String itsName, Queries.Work<Boolean> wanted) throws SQLException {
    try {
      while (wanted.run() && !confirms(primary)) {
        if (!isOn()) {
          log.warn("No standby confirms commits, so writes now fail: see 'pmesh status'");
        }
        server = itsName;
        cutOff(primary.list(WAITING, row -> row.getInt(1)));
      }
    } finally {
      server = null;
    }
  }

  /** Call before a restarted server is read: it shows the commits that were still waiting. */
  static void requireConfirmed(Access restarted, boolean crashed) throws SQLException {
    if (confirms(restarted)) {
      return;
    }
    String cause =
        "the primary has restarted, and no standby confirms its last commits. Start the standby, or take it out of synchronous_standby_names, and see ";
    if (crashed) {
      throw new RefusedException(RefusedException.Reason.IN_DOUBT, cause + "'pmesh sql vouch'");
    }
    throw new SQLException(cause + "'pmesh status'", "53000");
  }

  static boolean confirms(Access primary) throws SQLException {
    try {
      primary.run(COMMIT);
      return true;
    } catch (SQLException e) {
      if (!Queries.OUTCOME_UNKNOWN.equals(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }

  /** Cancelling the wait would show readers a commit that a failover may undo. */
  private void cutOff(List<Integer> processes) throws SQLException {
    for (BaseConnection connection : lent) {
      if (!connection.isClosed() && processes.contains(connection.getBackendPID())) {
        connection.abort(Runnable::run);
      }
    }
  }
}
