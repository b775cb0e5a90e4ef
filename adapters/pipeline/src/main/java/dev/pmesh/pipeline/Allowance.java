package dev.pmesh.pipeline;

import com.google.common.primitives.Ints;
import java.util.concurrent.TimeUnit;

/**
 * How many pipes a client may have. It earns more than the least by keeping those that it has at
 * work, so a busy client gets them, and a slow server is not buried under the pipes of all.
 */
final class Allowance {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A pipe whose statements take longer than this each has a slow server. */
  private final long slowNanos;

  private final int least;
  private final int most;
  private int pipes;
  private long sent;
  private long since;

  Allowance(int least, int most, int slowMicros, long now) {
    this.slowNanos = TimeUnit.MICROSECONDS.toNanos(slowMicros);
    this.least = least;
    this.most = most;
    this.pipes = least;
    this.since = now;
  }

  int pipes() {
    return pipes;
  }

  void noteSent() {
    sent++;
  }

  void tick(long now) {
    if (now - since >= PERIOD_NANOS) {
      pipes =
          Ints.constrainToRange(Ints.saturatedCast(sent * slowNanos / (now - since)), least, most);
      sent = 0;
      since = now;
    }
  }
}
