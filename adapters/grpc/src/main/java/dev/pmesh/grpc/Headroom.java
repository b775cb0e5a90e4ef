package dev.pmesh.grpc;

/** Tells whether a thread has lately used under half of a core. Only that thread may ask. */
final class Headroom {
  /** What the thread may use beyond its half, in one burst. Others wait for it meanwhile. */
  private static final long BURST_NANOS = 1_000_000;

  /** A long pause or overload is forgotten soon after it ends. */
  private static final long MOST_DEBT_NANOS = 4 * BURST_NANOS;

  private long lastNanos = System.nanoTime();
  private long lastCpuNanos;
  private long debtNanos;

  boolean isLeft(long nanos, long cpuNanos) {
    long overdrawn = (cpuNanos - lastCpuNanos) - (nanos - lastNanos) / 2;
    debtNanos = Math.max(0, Math.min(MOST_DEBT_NANOS, debtNanos + overdrawn));
    lastNanos = nanos;
    lastCpuNanos = cpuNanos;
    return debtNanos < BURST_NANOS;
  }
}
