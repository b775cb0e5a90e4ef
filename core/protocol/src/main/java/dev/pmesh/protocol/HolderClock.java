package dev.pmesh.protocol;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The clock by which a holder counts its lease down.
 *
 * <p>{@link System#nanoTime} stands still while a host is suspended, and the wall clock does not.
 * So this clock is {@code nanoTime} plus every forward jump of the wall clock against it. A wall
 * clock that is merely stepped forward ends a lease early, which is safe. For the same reason a
 * grantor must not use this clock: it would count its grants as expired too soon.
 */
public final class HolderClock {
  /**
   * Just over the wall clock's granularity. The shortest lease's drift margin covers twice this.
   */
  private static final long TOLERANCE_NANOS = 2_000_000;

  private static final HolderClock SYSTEM =
      new HolderClock(System::nanoTime, System::currentTimeMillis);

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private final AtomicLong jumpedNanos = new AtomicLong();
  private volatile long wallLeadNanos;

  /** A clock over the given sources, for simulations. */
  public HolderClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    this.wallLeadNanos = wallMillis.getAsLong() * 1_000_000 - monotonicNanos.getAsLong();
  }

  /** This process's reading. Only differences between readings have a meaning. */
  public static long nanos() {
    return SYSTEM.read();
  }

  public long read() {
    long wall = wallMillis.getAsLong() * 1_000_000;
    long now = monotonicNanos.getAsLong();
    if (Math.abs(wall - now - wallLeadNanos) > TOLERANCE_NANOS) {
      return readAfterJump();
    }
    return now + jumpedNanos.get();
  }

  /** A thread paused between two readings sees a false jump, so this reads in a tight bracket. */
  private synchronized long readAfterJump() {
    long before;
    long wall;
    long now;
    do {
      before = monotonicNanos.getAsLong();
      wall = wallMillis.getAsLong() * 1_000_000;
      now = monotonicNanos.getAsLong();
    } while (now - before > TOLERANCE_NANOS / 4);
    long jump = wall - now - wallLeadNanos;
    if (Math.abs(jump) > TOLERANCE_NANOS) {
      // In this order: whoever sees the new lead also sees the jump.
      jumpedNanos.addAndGet(Math.max(0, jump));
      wallLeadNanos = wall - now;
    }
    return now + jumpedNanos.get();
  }
}
