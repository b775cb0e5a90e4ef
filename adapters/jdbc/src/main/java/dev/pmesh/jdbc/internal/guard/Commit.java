package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.TimerTask;
import org.postgresql.core.BaseConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A statement that commits. Cancelling its wait for the standby would show readers rows that a
 * failover may undo. So a timeout or a cancellation cuts the connection, and the server waits on.
 * Only one that still waits for a lock is cancelled: a {@link SelfCommit} can no longer commit
 * then.
 */
final class Commit {
  private static final Logger log = LoggerFactory.getLogger(Commit.class);
  private static final int GRACE_MILLIS = (int) SelfCommit.LIFE.toMillis();
  private static final int STALLED_MILLIS = 5_000;
  private static final String WAITS = "SELECT 1 FROM pg_locks WHERE pid = ? AND NOT granted";

  private final Connection physical;
  private final BaseConnection driver;
  private final Database database;
  private boolean over;
  private boolean cut;
  private int cancelling;
  private volatile boolean cancelled;

  Commit(Connection physical, Database database) throws SQLException {
    this.physical = physical;
    this.driver = physical.unwrap(BaseConnection.class);
    this.database = database;
  }

  void run(PreparedStatement bound, int timeoutSeconds) throws SQLException {
    bound.setQueryTimeout(0);
    TimerTask timeout =
        timeoutSeconds > 0
            ? later(1000L * timeoutSeconds, this::stop)
            : GuardRole.isPooled(physical) ? later(STALLED_MILLIS, this::endIfStalled) : null;
    try {
      bound.execute();
      Queries.requireReplicated(bound.getWarnings());
    } catch (SQLException e) {
      throw outcome(e);
    } finally {
      end();
      if (timeout != null && timeout.cancel()) {
        driver.purgeTimerTasks();
      }
    }
  }

  /** A commit that is cancelled mostly ends by itself first. */
  void cancel() {
    cancelled = true;
    later(GRACE_MILLIS, this::stop);
  }

  private SQLException outcome(SQLException error) throws SQLException {
    if (end()) {
      database.noteAbandonedCommit();
      SQLException unknown =
          new SQLException(
              "the commit was not confirmed in time, and may yet take effect",
              Queries.OUTCOME_UNKNOWN);
      // By this a pool knows that the connection is gone.
      unknown.setNextException(error);
      return unknown;
    } else if (Errors.overflowed(error)
        || (physical.isClosed() && !Deadline.isOutcomeUnknown(error))) {
      return new SQLException("the connection was lost, and the write may stand", "08006");
    }
    // What was cancelled must not run again.
    return cancelled && !Deadline.isOutcomeUnknown(error)
        ? new SQLException("cancelled", "57014", error)
        : error;
  }

  /** Gives whether the connection was cut. A request to cancel must not meet a later statement. */
  @CanIgnoreReturnValue
  private synchronized boolean end() {
    over = true;
    boolean interrupted = false;
    while (cancelling > 0 && !cut) {
      try {
        wait();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return cut;
  }

  /** Behind a pooler the guard does not know its process, and so cannot see what that waits for. */
  private synchronized void endIfStalled() {
    if (!over && database.isStalled()) {
      cut();
    } else if (!over) {
      later(STALLED_MILLIS, this::endIfStalled);
    }
  }

  private synchronized void stop() {
    if (!over) {
      later(GRACE_MILLIS, this::cut);
      Thread look = new Thread(this::cancelOrCut, "pmesh-sql-stop");
      look.setDaemon(true);
      look.start();
    }
  }

  boolean waitsForALock() {
    try {
      return !database.spare().run(WAITS, driver.getBackendPID()).isEmpty();
    } catch (SQLException e) {
      log.debug("Could not ask what a commit waits for", e);
      return false;
    }
  }

  /**
   * Asking the server to cancel takes a new connection. The driver's timer, which ends the
   * statements of the whole process, must not wait for that, so no lock is held meanwhile.
   */
  private void cancelOrCut() {
    if (!waitsForALock()) {
      cut();
    } else if (beginCancel()) {
      try {
        driver.cancelQuery();
      } catch (SQLException e) {
        log.debug("Could not cancel a commit", e);
      } finally {
        endCancel();
      }
    }
  }

  private synchronized boolean beginCancel() {
    cancelling += over ? 0 : 1;
    return !over;
  }

  private synchronized void endCancel() {
    cancelling--;
    notifyAll();
  }

  private synchronized void cut() {
    try {
      if (!over) {
        cut = true;
        physical.abort(Runnable::run);
      }
    } catch (SQLException e) {
      log.debug("Could not stop a commit", e);
    }
  }

  @CanIgnoreReturnValue
  private TimerTask later(long millis, Runnable action) {
    TimerTask task =
        new TimerTask() {
          @Override
          public void run() {
            action.run();
          }
        };
    driver.addTimerTask(task, millis);
    return task;
  }
}
