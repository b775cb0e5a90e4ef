package dev.pmesh.kafka;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The tasks that one call has handed on, which may yet send. A late task cannot be told from an
 * endless or a dropped one, so the wait for them has a limit. The call's lock guards this.
 */
final class Errands {
  static final Duration LIMIT = Duration.ofSeconds(30);

  private final Deque<Errand> running = new ArrayDeque<>(0);
  private long deadlineNanos;
  private boolean limited;
  private boolean left;
  private boolean outlasted;

  void add(Errand errand) {
    if (!left) {
      dropOver();
      running.add(errand);
    }
  }

  private void dropOver() {
    while (!running.isEmpty() && running.element().isOver()) {
      running.remove();
    }
  }

  /** Whether any is still waited for. The first call starts the clock. */
  boolean remain() {
    dropOver();
    if (running.isEmpty()) {
      leave();
    } else if (!limited) {
      limited = true;
      deadlineNanos = System.nanoTime() + LIMIT.toNanos();
    } else if (System.nanoTime() - deadlineNanos > 0) {
      outlasted = true;
      leave();
    }
    return !left;
  }

  /** Waits for none any more. */
  void leave() {
    left = true;
    running.clear();
  }

  /** Whether the limit ended the wait. */
  boolean outlasted() {
    return outlasted;
  }
}
