package dev.pmesh.control;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Notices when this process, and so each enforcer in it, was held up long enough to lose a lease.
 */
final class Stalls {
  private static final long STALL = Duration.ofSeconds(1).toNanos();
  private static final long AFTERMATH = Duration.ofSeconds(5).toNanos();
  private static volatile long beat = System.nanoTime();
  private static volatile long stalled = beat - AFTERMATH;

  static {
    Thread thread = new Thread(Stalls::watch, "stalls");
    thread.setDaemon(true);
    thread.start();
  }

  private Stalls() {}

  /** The first call starts the watch. */
  static boolean lately() {
    long now = System.nanoTime();
    return now - beat > STALL || now - stalled < AFTERMATH;
  }

  private static void watch() {
    while (true) {
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      long now = System.nanoTime();
      if (now - beat > STALL) {
        stalled = now;
      }
      beat = now;
    }
  }
}
