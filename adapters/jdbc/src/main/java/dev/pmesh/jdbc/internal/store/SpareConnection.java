package dev.pmesh.jdbc.internal.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that is open only while it is in demand, since a fleet has many guards. */
final class SpareConnection implements Access {
  private static final Logger log = LoggerFactory.getLogger(SpareConnection.class);
  private static final long HELD_UP_MILLIS = 100;

  private final Servers servers;

  /** Fair, so that one who waits for a lock in short turns lets the others in between. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private @Nullable Connection open;
  private boolean used;

  SpareConnection(Servers servers) {
    this.servers = servers;
  }

  @Override
  public <T> T call(Task<T> task) throws SQLException {
    if (!acquire(1000L * TIMEOUT_SECONDS)) {
      throw new SQLException("the database does not answer the guard", "57014");
    }
    return runAndRelease(task);
  }

  /** For what all statements need, and must not wait behind one that waits for a lock. */
  Access orIfHeldUp(Access other) {
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return acquire(HELD_UP_MILLIS) ? runAndRelease(task) : other.call(task);
      }
    };
  }

  private <T> T runAndRelease(Task<T> task) throws SQLException {
    try {
      used = true;
      Connection old = open;
      if (old != null) {
        try {
          return task.run(old);
        } catch (SQLException e) {
          if (!old.isClosed()) {
            throw e;
          }
          // It may have died with a server that has since come back.
          drop();
        }
      }
      Connection fresh = connect();
      open = fresh;
      return task.run(fresh);
    } finally {
      lock.unlock();
    }
  }

  private Connection connect() throws SQLException {
    Connection fresh = servers.primary().getConnection();
    try {
      fresh.setAutoCommit(true);
      fresh.setNetworkTimeout(Runnable::run, 2_000 * TIMEOUT_SECONDS);
      fresh.setReadOnly(false);
      return GuardRole.take(fresh);
    } catch (SQLException e) {
      GuardRole.close(fresh);
      throw e;
    }
  }

  /** Closes it unless it was used since this was last called. */
  void closeIfIdle() {
    if (lock.tryLock()) {
      try {
        if (!used) {
          drop();
        }
        used = false;
      } finally {
        lock.unlock();
      }
    }
  }

  /** Closes it until it is next needed. */
  void close() {
    lock.lock();
    try {
      drop();
    } finally {
      lock.unlock();
    }
  }

  private boolean acquire(long millis) throws SQLException {
    try {
      return lock.tryLock(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted", "57014", e);
    }
  }

  private void drop() {
    Connection last = open;
    open = null;
    try {
      if (last != null) {
        GuardRole.close(last);
      }
    } catch (SQLException e) {
      log.debug("Could not close a connection", e);
    }
  }
}
