package dev.pmesh.protocol;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The clock by which a holder counts its lease down.
 *
 * <p>{@link System#nanoTime} stands still while a host is suspended. So this clock adds every
 * forward jump that two others make against it: the {@link BootClock}, and the wall clock, by which
 * alone some virtual machines learn of a pause. A wall clock that is merely stepped forward ends a
 * lease early, which is safe. For the same reason a grantor must not use this clock: it would count
 * its grants as expired too soon.
 */
public final class HolderClock {
  /**
   * Just over the wall clock's granularity. The shortest lease's drift margin covers twice this.
   */
  private static final long TOLERANCE_NANOS = 2_000_000;

  /**
   * The boot clock is slow to read, so one reading serves for this long unless the wall clock has
   * jumped. A host runs for longer while it goes to sleep and wakes up.
   */
  private static final long BOOT_READING_NANOS = 1_000_000;

  private static final HolderClock SYSTEM =
      new HolderClock(System::nanoTime, BootClock.open(), System::currentTimeMillis);

  private final LongSupplier monotonicNanos;
  private final LongSupplier bootNanos;
  private final LongSupplier wallMillis;
  private final AtomicLong jumpedNanos = new AtomicLong();
  private volatile long wallLeadNanos;
  private volatile long bootLeadNanos;
  private volatile long bootReadAtNanos;

  /** A clock over the given sources, for simulations. */
  public HolderClock(LongSupplier monotonicNanos, LongSupplier bootNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.bootNanos = bootNanos;
    this.wallMillis = wallMillis;
    var unused = readAfterJump();
    jumpedNanos.set(0);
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
    if (now - bootReadAtNanos >= BOOT_READING_NANOS) {
      if (bootNanos.getAsLong() - now - bootLeadNanos > TOLERANCE_NANOS) {
        return readAfterJump();
      }
      bootReadAtNanos = now;
    }
    return now + jumpedNanos.get();
  }

  /** A thread paused between two readings sees a false jump, so this reads in a tight bracket. */
  private synchronized long readAfterJump() {
    long before;
    long boot;
    long wall;
    long now;
    do {
      before = monotonicNanos.getAsLong();
      boot = bootNanos.getAsLong();
      wall = wallMillis.getAsLong() * 1_000_000;
      now = monotonicNanos.getAsLong();
    } while (now - before > TOLERANCE_NANOS / 4);
    long jump = wall - now - wallLeadNanos;
    long slept = boot - now - bootLeadNanos;
    if (Math.abs(jump) > TOLERANCE_NANOS || Math.abs(slept) > TOLERANCE_NANOS) {
      // In this order: whoever sees a new lead also sees the jump.
      jumpedNanos.addAndGet(Math.max(slept, Math.max(0, jump)));
      bootLeadNanos = boot - now;
      wallLeadNanos = wall - now;
    }
    bootReadAtNanos = now;
    return now + jumpedNanos.get();
  }
}
