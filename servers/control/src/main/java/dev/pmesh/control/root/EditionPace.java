package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/**
 * Spaces editions of choices. Each costs every enforcer and warden the same messages however few
 * keys it has, so they get rarer and larger while those fall behind. See journal/slow-fences.md.
 */
final class EditionPace {
  /** See journal/consent.md for what an edition costs. */
  static final Duration SHORTEST = Duration.ofMillis(250);

  /** One lost enforcer must not keep a withdrawal from the others for longer. */
  static final Duration LONGEST = Duration.ofSeconds(1);

  /** How far this root's holders have got. */
  interface Holders {
    /** The newest edition that all obey, or zero while this root cannot tell. */
    long clear();

    void awaitClear(long edition, Duration patience);
  }

  private final Holders holders;
  private long lastNanos = System.nanoTime() - LONGEST.toNanos();

  EditionPace(Holders holders) {
    this.holders = holders;
  }

  /** Returns when the edition after {@code newest} may begin. Two may be unfenced at once. */
  void await(long newest) {
    Uninterruptibles.sleepUninterruptibly(leftOf(SHORTEST));
    if (holders.clear() > 0) {
      holders.awaitClear(newest - 1, leftOf(LONGEST));
    }
    lastNanos = System.nanoTime();
  }

  private Duration leftOf(Duration gap) {
    return gap.minusNanos(System.nanoTime() - lastNanos);
  }
}
