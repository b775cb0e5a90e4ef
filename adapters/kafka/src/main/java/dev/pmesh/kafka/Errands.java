package dev.pmesh.kafka;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.ArrayDeque;
import java.util.Deque;

/** The tasks that one call has handed on, which may yet send. The call's lock guards this. */
final class Errands {
  private static final int LONG_WAITS_A_LIMIT = 30;

  private final Tasks tasks;
  private final Deque<Tasks.Task> running = new ArrayDeque<>(0);
  private long sinceNanos;
  private boolean waiting;
  private boolean left;
  private boolean abandoned;

  Errands(Tasks tasks) {
    this.tasks = tasks;
  }

  void add(Errand errand) {
    if (!left) {
      dropOver();
      Tasks.Task task = new Tasks.Task(errand);
      if (tasks.isWorthWaitingFor(task)) {
        running.add(task);
      }
    }
  }

  private void dropOver() {
    while (!running.isEmpty() && running.element().isOver()) {
      running.remove();
    }
  }

  boolean anyUnfinished() {
    dropOver();
    return !running.isEmpty();
  }

  /** Whether one is a thread, which has its zone only while the call lasts. */
  boolean needTheirCall() {
    return running.stream().anyMatch(Tasks.Task::needsItsCall);
  }

  /**
   * Whether any is still waited for. The first call starts the clock. It starts again when an
   * earlier call's tasks end, since these may be queued behind them.
   */
  boolean remain(long limitNanos) {
    dropOver();
    long now = System.nanoTime();
    if (running.isEmpty()) {
      // Only the oldest call is asked again after so long.
      if (waiting && !left && now - sinceNanos > limitNanos / LONG_WAITS_A_LIMIT) {
        tasks.progressNanos = now;
      }
      left = true;
    } else if (!waiting) {
      waiting = true;
      sinceNanos = now;
    } else if (now - sinceNanos > limitNanos && now - tasks.progressNanos > limitNanos) {
      abandoned = tasks.isClosing();
      if (!abandoned) {
        running.forEach(tasks::outlasted);
      }
      running.clear();
      left = true;
    }
    return !left;
  }

  /** Whether the wait ran out while the consumer was closing, as their pool may have too. */
  boolean areAbandoned() {
    return abandoned;
  }
}
