package dev.pmesh.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * How much time a loop has for tasks that it could hand over: what its other work leaves of three
 * quarters of a core. Up to there a task waits less for the loop than for two wake-ups. Only the
 * loop's thread may use it.
 */
final class Headroom {
  private static final double MOST_OF_A_CORE = 0.75;

  /** What tasks may take beyond their share, in one burst. Others wait for it meanwhile. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

  /** A long pause or overload is forgotten soon after it ends. */
  private static final long MOST_DEBT_NANOS = 2 * BURST_NANOS;

  /** To read a thread's CPU time takes a system call. */
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(50);

  private final LongSupplier cpuNanos;
  private double share = MOST_OF_A_CORE;
  private long debtNanos;
  private long lastNanos;
  private long surveyedNanos;
  private long surveyedCpuNanos;
  private long inTasksNanos;

  Headroom(LongSupplier cpuNanos, long now) {
    this.cpuNanos = cpuNanos;
    this.lastNanos = now;
    this.surveyedNanos = now;
  }

  boolean isLeft(long now) {
    if (now - surveyedNanos >= SURVEY_NANOS) {
      survey(now);
    }
    debtNanos = Math.min(MOST_DEBT_NANOS, debtNanos - (long) (share * (now - lastNanos)));
    debtNanos = Math.max(0, debtNanos);
    lastNanos = now;
    return debtNanos < BURST_NANOS;
  }

  /** Counts a task that ran in place, with any time for which it had no core. */
  void spend(long nanos) {
    debtNanos += nanos;
    inTasksNanos += nanos;
  }

  private void survey(long now) {
    long cpu = cpuNanos.getAsLong();
    double others = Math.max(0, cpu - surveyedCpuNanos - inTasksNanos);
    share = Math.max(0, MOST_OF_A_CORE - others / (now - surveyedNanos));
    surveyedNanos = now;
    surveyedCpuNanos = cpu;
    inTasksNanos = 0;
  }
}
