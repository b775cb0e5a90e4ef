package dev.pmesh.query.session;

import dev.pmesh.enforcer.Zone;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a session is running in the warehouse, for other threads to stop. */
final class Activity {
  private static final Logger log = LoggerFactory.getLogger(Activity.class);

  private record Running(Statement statement, Zone zone, long startNanos, long timeoutMillis) {}

  private volatile @Nullable Running running;
  private volatile boolean cancelled;

  synchronized void begin(Statement statement, Zone zone, long timeoutMillis) {
    cancelled = false;
    running = new Running(statement, zone, System.nanoTime(), timeoutMillis);
  }

  /** Waits for a cancellation on its way, which must not hit the connection's next user. */
  synchronized void end() {
    running = null;
  }

  /** For work between the warehouse's portions, which a cancellation there does not reach. */
  void requireNotCancelled() throws SQLException {
    if (cancelled) {
      throw new SQLException("canceling statement due to user request or timeout", "57014");
    }
  }

  /** Blocks until the warehouse has the request. */
  synchronized void cancel() {
    Running now = running;
    if (now != null) {
      cancelled = true;
      try {
        now.statement.cancel();
      } catch (SQLException e) {
        log.debug("A cancellation did not reach the warehouse", e);
      }
    }
  }

  /**
   * Cancels a statement that has timed out or is no longer wanted, or that survived a cancellation.
   */
  void supervise(Predicate<Zone> unwanted) {
    Running seen = running;
    if (seen == null) {
      return;
    }
    boolean late =
        seen.timeoutMillis > 0
            && (System.nanoTime() - seen.startNanos) / 1_000_000 > seen.timeoutMillis;
    if (late || cancelled || unwanted.test(seen.zone)) {
      synchronized (this) {
        if (seen.equals(running)) {
          cancel();
        }
      }
    }
  }
}
