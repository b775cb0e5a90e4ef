package dev.pmesh.enforcer.internal.deadlines;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;

/** The threads that keep a running process from being killed by its kernel timers. */
public final class Watchdog {
  /** For tasks that never block. */
  static final ScheduledExecutorService THREAD =
      Executors.newSingleThreadScheduledExecutor(daemons("pmesh-timers"));

  /** For the loops that look at open hand-overs or relay a child's output. */
  public static final Executor ROUNDS = Executors.newCachedThreadPool(daemons("pmesh-hand-overs"));

  /** An abort may wait for the write that it stops. */
  public static final Executor ABORTS = Executors.newCachedThreadPool(daemons("pmesh-abort-%d"));

  private Watchdog() {}

  private static ThreadFactory daemons(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build();
  }
}
