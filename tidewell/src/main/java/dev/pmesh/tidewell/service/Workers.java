package dev.pmesh.tidewell.service;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/** The threads that run a service's handlers, alike on both sides. */
final class Workers {
  /** Enough that those which wait for an audit record leave some to work. */
  private static final int THREADS = 16;

  private Workers() {}

  /**
   * A fixed pool wakes its longest sleeper for every task, whose caches are cold. In this one a
   * thread that is awake takes the next task, and the latest sleeper is woken first.
   */
  static Executor start() {
    return new ForkJoinPool(
        THREADS,
        ForkJoinPool.defaultForkJoinWorkerThreadFactory,
        null,
        /* asyncMode= */ true,
        THREADS,
        THREADS,
        /* minimumRunnable= */ 1,
        /* saturate= */ full -> true,
        1,
        TimeUnit.HOURS);
  }
}
