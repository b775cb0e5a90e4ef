package dev.pmesh.stores.keeper;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.SQLException;

/**
 * Brings a primary to rest with all its log on a standby, so that it can follow its successor with
 * no rewind. A shutdown would do that too, but only after a checkpoint. No commit depends on it.
 */
record Drain(Drain.Session keepers) {
  /** For the statements that are under way, whose callers would not learn their outcome. */
  private static final long GRACE_MILLIS = 150;

  private static final long LONGEST_MILLIS = 1000;

  /** A guard that waits for its lease is asleep. */
  private static final String END_OTHERS =
      """
      SELECT count(*), count(CASE WHEN %s OR state <> 'active' OR wait_event = 'PgSleep'
        THEN pg_terminate_backend(pid) END)
      FROM pg_stat_activity
      WHERE backend_type IN ('client backend', 'autovacuum worker') AND pid <> pg_backend_pid()""";

  private static final String FLUSH =
      "SELECT set_config('synchronous_commit', 'local', true),"
          + " pg_logical_emit_message(true, 'pmesh', ''::text)";

  private static final String IS_COPIED =
      "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE flush_lsn >= pg_current_wal_flush_lsn())";

  interface Session {
    /** The first column of the first row. */
    @CanIgnoreReturnValue
    String query(String sql) throws SQLException;
  }

  /** Call once the server takes no new connections. Gives whether it succeeded in time. */
  boolean run() throws SQLException {
    long began = Keeper.millis();
    while (!keepers
        .query(END_OTHERS.formatted(Keeper.millis() - began > GRACE_MILLIS))
        .equals("0")) {
      if (!mayWait(began)) {
        return false;
      }
    }
    keepers.query(FLUSH);
    while (keepers.query(IS_COPIED).equals("f")) {
      if (!mayWait(began)) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayWait(long began) {
    Keeper.pause(3);
    return Keeper.millis() - began < LONGEST_MILLIS;
  }
}
