package dev.pmesh.enforcer.internal.deadlines;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import dev.pmesh.protocol.HolderClock;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A POSIX timer that has the kernel kill this process at a deadline. It needs no thread of ours, so
 * it also ends a process that is stopped, swapped out or stuck in a garbage collection.
 *
 * <p>Hand-overs under the same lease have the same deadline, and share a timer. So only the first
 * to begin and the last to end make a system call. A lone writer would make two for each record, so
 * a timer that is used without a break stays armed until that stops. Such a writer is in a
 * hand-over for much of its time anyway.
 */
public final class KernelTimer {
  /** Whether this system has such timers. */
  public static final boolean AVAILABLE = Platform.isLinux() && Platform.is64Bit();

  /** Unlike CLOCK_MONOTONIC, it runs while the host is suspended. */
  private static final int CLOCK_BOOTTIME = 7;

  private static final int TIMER_ABSTIME = 1;
  private static final int SIGKILL = 9;
  private static final long SECOND = 1_000_000_000L;

  // Fields of struct sigevent and struct itimerspec, as the 64-bit Linux ABIs lay them out.
  private static final int SIGEVENT_BYTES = 64;
  private static final int SIGEV_SIGNO = 8;
  private static final int ITIMERSPEC_BYTES = 32;
  private static final int IT_VALUE = 16;

  private static final long TICK_NANOS = 2_000_000;

  /** One use in 10 microseconds, of which arming, writing and disarming take about four. */
  private static final int BUSY_USES_A_TICK = 200;

  // These, and the setting of each timer, are guarded by the class.
  private static final Deque<KernelTimer> IDLE = new ArrayDeque<>();
  private static final Map<Long, KernelTimer> ARMED = new HashMap<>();

  /** Where most hand-overs find their timer, without a lock. */
  private static volatile @Nullable KernelTimer latest;

  private static long tickStartNanos = System.nanoTime();
  private static int armsInTick;

  private final long id;

  /** Holds the time to arm with, then a zero time that disarms. A timer is never freed. */
  private final long address;

  private final ByteBuffer times;
  private final AtomicInteger users = new AtomicInteger();

  /** Set before the first user is counted, and kept until the last has gone. */
  private long deadlineNanos;

  /** Counted without a lock. A miscount ends the lingering a tick early or late. */
  private int joinsInTick;

  private KernelTimer(long id, long address) {
    this.id = id;
    this.address = address;
    this.times =
        new Pointer(address).getByteBuffer(0, 2 * ITIMERSPEC_BYTES).order(ByteOrder.nativeOrder());
  }

  /**
   * A timer that is set for a deadline on the {@link HolderClock}, until each user has released it.
   * Null if the kernel will not give this process another, or the deadline has passed.
   */
  public static @Nullable KernelTimer at(long deadlineNanos) {
    KernelTimer timer = latest;
    return timer != null && timer.join(deadlineNanos) ? timer : findOrArm(deadlineNanos);
  }

  /** Becomes a user, if the timer has one already and is set for that deadline. */
  private boolean join(long deadline) {
    if (users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      return false;
    }
    if (deadlineNanos != deadline) {
      release();
      return false;
    }
    joinsInTick++;
    return true;
  }

  private static synchronized @Nullable KernelTimer findOrArm(long deadlineNanos) {
    KernelTimer timer = ARMED.get(deadlineNanos);
    if (timer == null || !timer.join(deadlineNanos)) {
      timer = IDLE.isEmpty() ? create() : IDLE.pop();
      if (timer == null) {
        return null;
      }
      if (!timer.arm(deadlineNanos)) {
        IDLE.push(timer);
        return null;
      }
      timer.users.set(1);
      ARMED.put(deadlineNanos, timer);
      if (busy()) {
        timer.linger();
      }
    }
    latest = timer;
    return timer;
  }

  private static boolean busy() {
    long now = System.nanoTime();
    if (now - tickStartNanos > TICK_NANOS) {
      tickStartNanos = now;
      armsInTick = 0;
    }
    return ++armsInTick == BUSY_USES_A_TICK;
  }

  /** Counts as a user for one more tick. Only a user may call it. */
  private void linger() {
    joinsInTick = 0;
    users.incrementAndGet();
    Future<?> unused =
        Watchdog.THREAD.schedule(
            () -> {
              if (joinsInTick >= BUSY_USES_A_TICK) {
                linger();
              }
              release();
            },
            TICK_NANOS,
            TimeUnit.NANOSECONDS);
  }

  /** Loads the native code. That is slow, and must not come between a check and its timer. */
  public static synchronized void load() {
    KernelTimer first = create();
    if (first != null) {
      IDLE.push(first);
    }
  }

  private static @Nullable KernelTimer create() {
    long address = Native.malloc(SIGEVENT_BYTES);
    Pointer memory = new Pointer(address);
    memory.clear(SIGEVENT_BYTES);
    memory.setInt(SIGEV_SIGNO, SIGKILL);
    long[] id = new long[1];
    if (Libc.timer_create(CLOCK_BOOTTIME, address, id) != 0) {
      Native.free(address);
      return null;
    }
    memory.clear(SIGEVENT_BYTES);
    return new KernelTimer(id[0], address);
  }

  /**
   * The kernel's clock is read first and the time is absolute, so a pause anywhere in here can only
   * bring the end forward.
   */
  private boolean arm(long deadline) {
    check(Libc.clock_gettime(CLOCK_BOOTTIME, address + IT_VALUE));
    long remaining = deadline - HolderClock.nanos();
    if (remaining <= 0) {
      return false;
    }
    long expiry = times.getLong(IT_VALUE) * SECOND + times.getLong(IT_VALUE + 8) + remaining;
    times.putLong(IT_VALUE, expiry / SECOND).putLong(IT_VALUE + 8, expiry % SECOND);
    check(Libc.timer_settime(id, TIMER_ABSTIME, address, 0));
    deadlineNanos = deadline;
    // After a pause just here the signal is on its way, and a write could still get ahead of it.
    return deadline - HolderClock.nanos() > 0;
  }

  public void release() {
    if (users.decrementAndGet() == 0) {
      synchronized (KernelTimer.class) {
        check(Libc.timer_settime(id, 0, address + ITIMERSPEC_BYTES, 0));
        ARMED.remove(deadlineNanos, this);
        IDLE.push(this);
      }
    }
  }

  private static void check(int result) {
    if (result != 0) {
      throw new IllegalStateException("the kernel timer failed, errno " + Native.getLastError());
    }
  }

  /** Direct mapping, with addresses as longs: the cheapest call that JNA has. */
  private static final class Libc {
    static {
      // Older glibc keeps the timers in librt. Newer glibc and musl forward the name to libc.
      Native.register(Libc.class, "librt.so.1");
    }

    static native int timer_create(int clock, long event, long[] id);

    static native int timer_settime(long id, int flags, long value, long oldValue);

    static native int clock_gettime(int clock, long time);
  }
}
