package dev.pmesh.trino.query;

import dev.pmesh.enforcer.Work;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * Keeps all commits apart from erasures. A write may have read a member's rows before hers, and an
 * erasure deletes each file that the table did not lead to when it looked.
 */
public final class Commits {
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  /** Odd while an erasure runs. */
  private final AtomicLong era = new AtomicLong();

  long era() {
    return era.get();
  }

  void require(long began) {
    if (began % 2 == 1 || began != era.get()) {
      throw Refusals.forNow(
          "an erasure has run in the lake since the statement began. Run it again");
    }
  }

  <T> T commit(long began, Supplier<T> work) {
    lock.readLock().lock();
    try {
      require(began);
      return work.get();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Runs an erasure once the commits under way have ended. */
  public synchronized <T> T exclude(Work<T, IOException> erasure) throws IOException {
    lock.writeLock().lock();
    try {
      era.incrementAndGet();
    } finally {
      lock.writeLock().unlock();
    }
    try {
      return erasure.run();
    } finally {
      era.incrementAndGet();
    }
  }
}
