package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.Parcel;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A value that a call has put in a queue. It is dealt with when the job that receives it is, and
 * all that follow from that.
 */
final class Item implements Work {
  private final Attempt call;
  private final Parcel parcel;
  private final Queue<Job> awaited = new ArrayDeque<>(1);

  /** Two jobs may receive each other's items. */
  private final Set<Job> done = new HashSet<>(2);

  private boolean received;
  private @Nullable Exception failure;

  Item(Attempt call, Parcel parcel) {
    this.call = call;
    this.parcel = parcel;
  }

  /** Runs on the thread that takes it or, if it is sealed, opens it. */
  void received() {
    List<Job> receiver = Errand.owner() == call ? List.of() : List.of(Job.begin());
    synchronized (this) {
      awaited.addAll(receiver);
      received = true;
    }
  }

  @Override
  public synchronized boolean isOver() {
    while (failure == null && !awaited.isEmpty() && isOver(awaited.element())) {
      Job job = awaited.remove();
      if (job != call.job() && done.add(job)) {
        failure = job.failure();
        awaited.addAll(job.successors());
      }
    }
    return failure != null || (received ? awaited.isEmpty() : parcel.isStored());
  }

  /** A worker's reply can lead back to the call, which waits for its own work anyway. */
  private boolean isOver(Job job) {
    return job == call.job() || job.isOver();
  }

  @Override
  public synchronized @Nullable Exception failure() {
    return failure;
  }

  @Override
  public synchronized String describe() {
    if (!awaited.isEmpty()) {
      return awaited.element().describe();
    }
    return parcel.isSealed()
        ? "a sealed item in a queue, which nobody has opened"
        : "an item in a queue, which nobody has taken";
  }
}
