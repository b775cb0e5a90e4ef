package dev.pmesh.protocol;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/** Linux's {@code CLOCK_BOOTTIME}, which nobody can set, and which runs while a host sleeps. */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  private BootClock() {}

  /** That clock in nanoseconds, or {@link System#nanoTime} on a system that lacks it. */
  static LongSupplier open() {
    if (Platform.isLinux() && Platform.is64Bit()) {
      try {
        Native.register(BootClock.class, NativeLibrary.getProcess());
        return BootClock::nanos;
      } catch (LinkageError e) {
        LoggerFactory.getLogger(BootClock.class)
            .warn("Only the wall clock tells leases that this host has slept: {}", e.toString());
      }
    }
    return System::nanoTime;
  }

  private static long nanos() {
    long[] time = new long[2];
    if (clock_gettime(CLOCK_BOOTTIME, time) != 0) {
      throw new IllegalStateException("cannot read the clock, errno " + Native.getLastError());
    }
    return TimeUnit.SECONDS.toNanos(time[0]) + time[1];
  }

  private static native int clock_gettime(int clock, long[] time);
}
