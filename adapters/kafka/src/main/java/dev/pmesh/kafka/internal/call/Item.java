package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Custody;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A sealed value that a call has put in a queue. It is dealt with when the job that opens it is,
 * and all that follow from that.
 */
final class Item implements Work {
  private final Attempt call;
  private final Queue<Job> awaited = new ArrayDeque<>(1);

  /** Two jobs may open each other's items. */
  private final Set<Job> done = new HashSet<>(2);

  private boolean opened;
  private @Nullable Exception failure;

  Item(Attempt call) {
    this.call = call;
  }

  /** Runs on the thread that opens it. */
  void opened() {
    List<Job> opener = Custody.owner() == call ? List.of() : List.of(Job.begin());
    synchronized (this) {
      awaited.addAll(opener);
      opened = true;
    }
  }

  @Override
  public synchronized boolean isOver() {
    while (failure == null && !awaited.isEmpty() && awaited.element().isOver()) {
      Job job = awaited.remove();
      if (done.add(job)) {
        failure = job.failure();
        awaited.addAll(job.successors());
      }
    }
    return failure != null || (opened && awaited.isEmpty());
  }

  @Override
  public synchronized @Nullable Exception failure() {
    return failure;
  }

  @Override
  public synchronized String describe() {
    return awaited.isEmpty()
        ? "a sealed item in a queue, which nobody has opened"
        : awaited.element().describe();
  }
}
