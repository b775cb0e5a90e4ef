package dev.pmesh.kafka;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.ArrayDeque;
import java.util.Deque;

/** The tasks that one call has handed on, which may yet send. The call's lock guards this. */
final class Errands {
  private static final int LONG_WAITS_A_LIMIT = 30;

  /** A task may hand itself on for ever. */
  private static final int MOST_GENERATIONS = 4;

  private final Tasks tasks;
  private final Deque<Tasks.Task> running = new ArrayDeque<>(0);
  private long sinceNanos;

  /**
   * Tasks that were handed on up to then may be in front of this call's. A stage, a listener or a
   * delayed task joins its queue later than it was handed on, so this starts one limit ahead.
   */
  private long horizonNanos;

  /** When a task of this call last came or ended, and so another may have joined a queue. */
  private volatile long stirredNanos;

  private int generations;
  private long lookedNanos;
  private long lastEndNanos;
  private boolean waiting;
  private boolean left;
  private boolean abandoned;

  Errands(Tasks tasks) {
    this.tasks = tasks;
  }

  void add(Errand errand) {
    long born = errand.bornNanos();
    errand.atEnd(
        () -> {
          long now = System.nanoTime();
          stirredNanos = now;
          tasks.ends.turns.note(born, now);
        });
    if (errand.isThread()) {
      tasks.ends.watch(errand);
    }
    if (!left) {
      stirredNanos = System.nanoTime();
      dropOver();
      Tasks.Task task = new Tasks.Task(errand);
      if (tasks.isWorthWaitingFor(task)) {
        running.add(task);
        errand.keepZoneFor(Tasks.LIMIT);
      }
    }
  }

  private void dropOver() {
    while (!running.isEmpty() && running.element().isOver()) {
      // One whose end was not seen may have ended long ago, behind a task that was given up.
      long guess = lookedNanos - tasks.gaveUpNanos > 0 ? System.nanoTime() : lookedNanos;
      Tasks.Task task = running.remove();
      long ended = task.endedNanos().orElse(guess);
      if (waiting) {
        tasks.ends.turns.note(task.bornNanos, ended);
      }
      if (waiting && !left && ended - lastEndNanos > 0) {
        lastEndNanos = ended;
      }
    }
  }

  boolean anyUnfinished() {
    dropOver();
    return !running.isEmpty();
  }

  /** The innermost one that this thread is running, or else the thread itself. */
  Object current() {
    Object current = Thread.currentThread();
    for (Tasks.Task task : running) {
      current = task.runsHere() ? task : current;
    }
    return current;
  }

  /** Whether one is a thread, which has its zone only while the call lasts. */
  boolean needTheirCall() {
    return running.stream().anyMatch(Tasks.Task::needsItsCall);
  }

  /**
   * As {@link #remain}, for a call that holds no transaction open and so can wait for longer. Its
   * clock starts again whenever a task ends that may have been in front of these, whichever call
   * handed it on.
   */
  boolean remainInTheirQueue(long limitNanos) {
    tasks.ends.lookIfDue();
    return remain(limitNanos, true);
  }

  /**
   * Whether any is still waited for. The first call starts the clock. It starts again when an
   * earlier call's tasks end, since these may be queued behind them.
   */
  boolean remain(long limitNanos) {
    return remain(limitNanos, false);
  }

  private boolean remain(long limitNanos, boolean behindAny) {
    dropOver();
    long now = System.nanoTime();
    lookedNanos = now;
    if (running.isEmpty()) {
      boolean longWait = waiting && lastEndNanos - sinceNanos > limitNanos / LONG_WAITS_A_LIMIT;
      if (longWait && !left && lastEndNanos - tasks.progressNanos > 0) {
        tasks.progressNanos = lastEndNanos;
      }
      left = true;
    } else if (!waiting) {
      waiting = true;
      sinceNanos = now;
      horizonNanos = now + limitNanos;
      lastEndNanos = now;
    } else if (now - sinceNanos > limitNanos
        && now - tasks.progressNanos > limitNanos
        && !(behindAny && queueHasMovedSince(now - limitNanos))) {
      tasks.gaveUpNanos = now;
      abandoned = tasks.isClosing();
      if (!abandoned) {
        running.forEach(tasks::outlasted);
      }
      running.forEach(Tasks.Task::leave);
      running.clear();
      left = true;
    }
    return !left;
  }

  private boolean queueHasMovedSince(long nanos) {
    if (tasks.ends.turns.anyUpTo(horizonNanos, nanos)) {
      return true;
    }
    tasks.ends.look();
    if (tasks.ends.turns.anyUpTo(horizonNanos, nanos)) {
      return true;
    }
    if (stirredNanos - horizonNanos > 0 && generations++ < MOST_GENERATIONS) {
      horizonNanos = stirredNanos;
    }
    return tasks.ends.turns.anyUpTo(horizonNanos, nanos);
  }

  /** Whether the wait ran out while the consumer was closing, as their pool may have too. */
  boolean areAbandoned() {
    return abandoned;
  }
}
