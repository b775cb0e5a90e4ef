package dev.pmesh.tidewell.service;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/** Pools of threads, alike on both sides. */
final class Workers {
  private Workers() {}

  /**
   * A fixed pool wakes its longest sleeper for every task, whose caches are cold. In this one a
   * thread that is awake takes the next task, and the latest sleeper is woken first.
   */
  static Executor start(String name, int threads) {
    return new ForkJoinPool(
        threads,
        pool -> {
          var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName(name);
          return thread;
        },
        null,
        /* asyncMode= */ true,
        threads,
        threads,
        /* minimumRunnable= */ 1,
        /* saturate= */ full -> true,
        1,
        TimeUnit.HOURS);
  }
}
