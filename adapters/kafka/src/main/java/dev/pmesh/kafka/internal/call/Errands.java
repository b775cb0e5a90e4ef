package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work that a call or a job has handed on. None of it ends by the clock. The owner's lock
 * guards this.
 */
final class Errands {
  private static final int FEW = 16;

  private List<Work> unfinished = List.of();
  private int nextSweep = FEW;
  private @Nullable Exception failure;

  void add(Work work) {
    if (unfinished.isEmpty()) {
      unfinished = new ArrayList<>();
    } else if (unfinished.size() >= nextSweep) {
      sweep();
    }
    unfinished.add(work);
  }

  private void sweep() {
    unfinished.removeIf(
        work -> {
          boolean over = work.isOver();
          failure = failure == null ? work.failure() : failure;
          return over;
        });
    nextSweep = 2 * unfinished.size() + FEW;
  }

  /** False also once some has failed, since what follows a dropped task never ends. */
  boolean remain() {
    if (!unfinished.isEmpty()) {
      sweep();
    }
    return failure == null && !unfinished.isEmpty();
  }

  /** As of the last {@link #remain}. */
  @Nullable Exception failure() {
    return failure;
  }

  Stream<Errand> tasks() {
    return unfinished.stream()
        .filter(Work.Task.class::isInstance)
        .map(task -> ((Work.Task) task).errand());
  }

  Optional<String> describeOldest() {
    return remain() ? Optional.of(unfinished.get(0).describe()) : Optional.empty();
  }

  /** The innermost task that this thread is running, or else the thread itself. */
  Object current() {
    Object current = Thread.currentThread();
    for (Work work : unfinished) {
      current = work instanceof Work.Task task && task.errand().runsHere() ? task : current;
    }
    return current;
  }
}
