package dev.pmesh.enforcer.link;

import com.google.common.collect.Comparators;
import dev.pmesh.protocol.internal.link.LeaseThread;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How long to wait after a failed attempt to connect. A quick failure cost the other side nothing,
 * so it is retried soon. A slow one is a handshake that timed out: the node has more of them than
 * it can finish in time, and finishes none until the crowd thins out.
 */
final class Backoff {
  static final Duration SLOW = Duration.ofSeconds(4);
  private static final Duration FIRST = Duration.ofMillis(50);
  private static final Duration LONGEST = Duration.ofMillis(600);
  private static final int MOST_DOUBLINGS = 3;

  private int quick;
  private int slow;

  void succeeded() {
    quick = 0;
    slow = 0;
  }

  Duration after(boolean slowFailure) {
    if (slowFailure) {
      long window = SLOW.toMillis() << Math.min(++slow, MOST_DOUBLINGS);
      return Duration.ofMillis(ThreadLocalRandom.current().nextLong(window));
    }
    Duration doubled = FIRST.multipliedBy(2L << Math.min(quick++, MOST_DOUBLINGS));
    return LeaseThread.jitter(Comparators.min(doubled, LONGEST));
  }
}
