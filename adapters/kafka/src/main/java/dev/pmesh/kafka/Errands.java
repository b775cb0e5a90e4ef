package dev.pmesh.kafka;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.ArrayDeque;
import java.util.Deque;

/** The tasks that one call has handed on, which may yet send. The call's lock guards this. */
final class Errands {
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

  /** Whether any is still waited for. The first call starts the clock. */
  boolean remain(long limitNanos) {
    dropOver();
    if (running.isEmpty()) {
      left = true;
    } else if (!waiting) {
      waiting = true;
      sinceNanos = System.nanoTime();
    } else if (System.nanoTime() - sinceNanos > limitNanos) {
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
