package dev.pmesh.benchmarks.kafka;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Counts records and adds up their numbers. For one thread at a time. */
final class Meter {
  private static final OperatingSystemMXBean OS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** One timed run. */
  record Result(double recordsPerSecond, double cpuNanosPerRecord) {}

  private final int expected;
  private final LongSupplier cpuNanos;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private int count;
  private long sum;
  private long startNanos;
  private long startCpuNanos;

  private Meter(int expected, LongSupplier cpuNanos) {
    this.expected = expected;
    this.cpuNanos = cpuNanos;
  }

  static Meter ofProcess(int expected) {
    return new Meter(expected, OS::getProcessCpuTime);
  }

  /** Takes the CPU time of the thread that counts, which is where a consumer does all its work. */
  static Meter ofThread(int expected) {
    return new Meter(expected, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  /** Starts the clock now, and not at the first record. */
  void start() {
    startNanos = System.nanoTime();
    startCpuNanos = cpuNanos.getAsLong();
  }

  /** The records of a run are numbered from 0, and each must be counted once. */
  void count(long number) {
    if (startNanos == 0) {
      start();
    }
    sum += number;
    if (++count < expected) {
      return;
    }
    if (sum == (long) expected * (expected - 1) / 2) {
      result.complete(
          new Result(
              expected * 1e9 / (System.nanoTime() - startNanos),
              (cpuNanos.getAsLong() - startCpuNanos) / (double) expected));
    } else {
      fail(new IllegalStateException("records were lost or doubled"));
    }
  }

  void fail(Exception cause) {
    result.completeExceptionally(cause);
  }

  boolean done() {
    return result.isDone();
  }

  Result await() {
    return result.orTimeout(5, TimeUnit.MINUTES).join();
  }
}
