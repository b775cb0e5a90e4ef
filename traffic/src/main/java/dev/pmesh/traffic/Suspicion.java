package dev.pmesh.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The evidence that an instance stalls again and again, as one does whose host withholds its cores.
 * Its {@link Pace} shows little of that, as the calls between the stalls are quick.
 *
 * <p>It is a cumulative sum over samples, which rises while over a fifth of them stall. The samples
 * do not overlap, so one pause counts once, however many calls it holds.
 */
final class Suspicion {
  private static final long BETWEEN_SAMPLES_NANOS = MILLISECONDS.toNanos(40);
  private static final int FOR_A_STALL = 4;

  /** Up to here it may be chance. */
  private static final int HARMLESS = 6;

  private static final int MOST = 16;

  /** With fewer open, a silence is no surprise. */
  private static final int TELLING_CALLS = 6;

  private volatile int sum;
  private volatile boolean sampling;
  private volatile long sampledNanos;
  private volatile long silenceNanos;

  Suspicion(long now) {
    sampledNanos = now;
  }

  /** Whether a call that is sent now is the next sample. If so, {@link #end} must follow. */
  boolean begin(long now) {
    if (sampling || now - sampledNanos < BETWEEN_SAMPLES_NANOS) {
      return false;
    }
    sampling = true;
    sampledNanos = now;
    silenceNanos = 0;
    return true;
  }

  /** Notes the time between two answers to any calls. Few calls can only keep a suspicion up. */
  void silentFor(long nanos, int open) {
    if (nanos > silenceNanos && (open >= TELLING_CALLS || sum > HARMLESS)) {
      silenceNanos = nanos;
    }
  }

  /** A call that was late while others were answered has waited for something else. */
  synchronized void end(boolean late, long now) {
    boolean stalled = late && silenceNanos > (now - sampledNanos) / 2;
    sum = Math.max(0, Math.min(MOST, sum + (stalled ? FOR_A_STALL : -1)));
    sampling = false;
  }

  /** From 0. Each 1 above another instance's divides its turns by e. */
  int weight() {
    return Math.max(0, sum - HARMLESS);
  }
}
