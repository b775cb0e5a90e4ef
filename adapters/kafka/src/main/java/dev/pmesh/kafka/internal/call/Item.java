package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Custody;
import org.jspecify.annotations.Nullable;

/**
 * A sealed value that a call has put in a queue. It is dealt with when the job that opens it is.
 */
final class Item implements Work {
  private final Attempt call;
  private volatile @Nullable Job job;
  private volatile boolean openedByItsCall;

  Item(Attempt call) {
    this.call = call;
  }

  /** Runs on the thread that opens it. */
  void opened() {
    if (Custody.owner() == call) {
      openedByItsCall = true;
    } else {
      job = Job.begin();
    }
  }

  @Override
  public boolean isOver() {
    Job opener = job;
    return opener == null ? openedByItsCall : opener.isOver();
  }

  @Override
  public @Nullable Exception failure() {
    Job opener = job;
    return opener != null && opener.isOver() ? opener.failure() : null;
  }

  @Override
  public String describe() {
    return job == null
        ? "a sealed item in a queue, which nobody has opened"
        : "the end of the zone that opened a sealed item from a queue";
  }
}
