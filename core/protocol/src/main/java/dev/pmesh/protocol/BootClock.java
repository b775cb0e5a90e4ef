package dev.pmesh.protocol;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Linux's {@code CLOCK_BOOTTIME}, which nobody can set, and which runs while a host sleeps. */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  private static final AtomicReference<@Nullable Buffer> SPARE = new AtomicReference<>();

  /** For a reading. An array would be copied through the C heap in each call. */
  private static final class Buffer {
    final ByteBuffer bytes =
        ByteBuffer.allocateDirect(2 * Long.BYTES).order(ByteOrder.nativeOrder());
    final long address = Pointer.nativeValue(Native.getDirectBufferPointer(bytes));
  }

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
    Buffer spare = SPARE.getAndSet(null);
    Buffer time = spare == null ? new Buffer() : spare;
    if (clock_gettime(CLOCK_BOOTTIME, time.address) != 0) {
      throw new IllegalStateException("cannot read the clock, errno " + Native.getLastError());
    }
    long nanos = TimeUnit.SECONDS.toNanos(time.bytes.getLong(0)) + time.bytes.getLong(Long.BYTES);
    SPARE.lazySet(time);
    return nanos;
  }

  private static native int clock_gettime(int clock, long time);
}
