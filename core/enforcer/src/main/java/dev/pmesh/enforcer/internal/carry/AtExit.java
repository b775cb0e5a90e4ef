package dev.pmesh.enforcer.internal.carry;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Enforcer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Closes the enforcers that a service leaves open. A shutdown hook of their own would run beside
 * the service's, and refuse the requests that those let finish. So the agent calls this after all.
 */
public final class AtExit {
  /** A close waits for transfers in flight, for the audit, and for slices that it has signed. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Set<Enforcer> OPEN = ConcurrentHashMap.newKeySet();

  static {
    try {
      // With no hook at all, the JDK skips the step that the agent follows.
      Runtime.getRuntime().addShutdownHook(new Thread("pmesh-exit"));
    } catch (IllegalStateException exiting) {
      // That step is under way.
    }
  }

  private AtExit() {}

  public static void close(Enforcer enforcer) {
    OPEN.add(enforcer);
  }

  public static void forget(Enforcer closed) {
    OPEN.remove(closed);
  }

  /** For the agent, once the process's shutdown hooks have ended. */
  public static void run() {
    List<Thread> closing = OPEN.stream().map(one -> new Thread(one::close, "pmesh-exit")).toList();
    closing.forEach(Thread::start);
    long end = System.nanoTime() + PATIENCE.toNanos();
    for (Thread thread : closing) {
      Uninterruptibles.joinUninterruptibly(thread, Duration.ofNanos(end - System.nanoTime()));
    }
  }
}
