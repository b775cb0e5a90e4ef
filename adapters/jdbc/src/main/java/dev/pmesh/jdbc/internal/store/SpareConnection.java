package dev.pmesh.jdbc.internal.store;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that is open only while it is in demand, since a fleet has many guards. */
final class SpareConnection implements Access {
  private static final Logger log = LoggerFactory.getLogger(SpareConnection.class);
  private static final long HELD_UP_MILLIS = 100;
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time in which only one caller is served. It has no end while a task runs. */
  private record Turn(Object caller, long from, @Nullable Long until) {
    boolean shutsOthersOut() {
      long now = System.nanoTime();
      return now - from >= 0 && (until == null || now - until < 0);
    }
  }

  private final Servers servers;

  /** Fair, so that one who waits for a lock in short turns lets the others in between. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private @Nullable Connection open;
  private boolean used;
  private volatile @Nullable Turn turn;

  SpareConnection(Servers servers) {
    this.servers = servers;
  }

  @Override
  public <T> T call(Task<T> task) throws SQLException {
    if (!acquire(1000L * TIMEOUT_SECONDS)) {
      throw silent();
    }
    return runAndRelease(task, this);
  }

  /** For what all statements need, and must not wait behind one that waits for a lock. */
  Access orIfHeldUp(Access other) {
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return acquire(HELD_UP_MILLIS) ? runAndRelease(task, this) : other.call(task);
      }
    };
  }

  /**
   * For a caller whose transaction holds a session of the pooler from which this connection needs
   * one too. If all sessions wait here, none comes free. So once a task is stuck, only its own
   * caller is served for a while, and the others are told to start again.
   */
  Access inPoolWith(Object caller) {
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (System.nanoTime() - end < 0) {
          Turn now = turn;
          if (now != null && !caller.equals(now.caller) && now.shutsOthersOut()) {
            throw new SQLTransactionRollbackException(
                "the guard gets no session of its own from the pooler: run the transaction again",
                "40001");
          } else if (acquire(HELD_UP_MILLIS)) {
            return runAndRelease(task, caller);
          }
        }
        throw silent();
      }
    };
  }

  private static SQLException silent() {
    return new SQLException("the database does not answer the guard", "57014");
  }

  private <T> T runAndRelease(Task<T> task, Object caller) throws SQLException {
    Turn last = turn;
    long began = System.nanoTime();
    boolean favoured = last != null && last.shutsOthersOut();
    Turn own =
        new Turn(
            favoured ? requireNonNull(last).caller : caller,
            favoured ? began : began + STUCK_NANOS,
            null);
    turn = own;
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
      long now = System.nanoTime();
      // Only a transaction's next tasks need the favour.
      turn =
          now - began >= STUCK_NANOS && own.caller != this
              ? new Turn(own.caller, now, now + STUCK_NANOS)
              : last;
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
