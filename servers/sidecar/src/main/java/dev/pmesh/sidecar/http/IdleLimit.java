package dev.pmesh.sidecar.http;

import java.time.Duration;

/**
 * How long a connection to the program may have been idle and still be used. One that the program
 * closes just as a request goes out would lose it, so this stays well below the program's own
 * limit.
 */
final class IdleLimit {
  /** Half of the least that a server can announce. */
  private static final long USUAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The program may only have been restarted. */
  private static final long HEEDED_NANOS = Duration.ofMinutes(10).toNanos();

  private long nanos = USUAL_NANOS;
  private long learntAt;

  synchronized boolean allows(long idleNanos) {
    if (nanos < USUAL_NANOS && System.nanoTime() - learntAt > HEEDED_NANOS) {
      nanos = USUAL_NANOS;
    }
    return idleNanos < nanos;
  }

  /** Notes that the program has closed a connection within so long of its answer. */
  synchronized void closedWithin(long idleNanos) {
    nanos = Math.min(nanos, idleNanos / 2);
    learntAt = System.nanoTime();
  }
}
