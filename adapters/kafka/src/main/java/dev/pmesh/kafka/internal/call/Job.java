package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A zone that has opened a call's {@link Item}, with what it sends and hands on from then on. Many
 * calls may wait for one job, so it calls none of them, and no other job.
 */
public final class Job implements Errand.Sender {
  private static final ThreadLocal<@Nullable Job> LATEST = new ThreadLocal<>();

  private final Level zone;

  /** Also the lock. */
  private final Sends sends;

  private final Errands errands = new Errands();

  /** Those that have opened the items which this one has queued. */
  private final Set<Job> successors = new HashSet<>();

  private int unopened;

  private Job(Level zone, Sends sends) {
    this.zone = zone;
    this.sends = sends;
  }

  /** The one that this thread has begun, or runs a task of. */
  public static @Nullable Job current() {
    Job job = LATEST.get();
    if (job != null && !job.zone.isOver()) {
      return job;
    }
    Object owner = Custody.owner();
    if (owner instanceof Attempt call) {
      return call.job();
    }
    return owner instanceof Job own ? own : null;
  }

  static Job begin() {
    Job job = current();
    Zone zone = Zone.current();
    Object owner = zone.owner();
    if (owner instanceof Job own) {
      return own;
    }
    if (job == null || !Level.of(zone).isWithin(job.zone)) {
      // What the thread sends from now on may still be the earlier job's too.
      job = new Job(Level.of(zone), job == null ? new Sends() : job.sends);
    }
    if (owner instanceof Attempt call) {
      job = call.serve(job);
    } else if (owner == null) {
      zone.belongTo(job);
    }
    LATEST.set(job);
    return job;
  }

  @Override
  public void sentOn(Errand errand) {
    synchronized (sends) {
      errands.add(new Work.Task(errand));
    }
  }

  @Override
  public Runnable queued() {
    synchronized (sends) {
      unopened++;
    }
    return () -> {
      Job next = begin();
      synchronized (sends) {
        successors.add(next);
        unopened--;
      }
    };
  }

  @Override
  public boolean awaitsThisThread() {
    synchronized (sends) {
      return errands.current() instanceof Work;
    }
  }

  @Override
  public void refused(RefusedException refusal) {
    fail(refusal);
  }

  public void sending(Send send) {
    synchronized (sends) {
      sends.begin(send);
    }
  }

  public void answered(Send send) {
    synchronized (sends) {
      sends.end(send);
    }
  }

  /** Has the inputs of its items come again. */
  public void fail(RuntimeException cause) {
    synchronized (sends) {
      sends.fail(cause);
    }
  }

  boolean isOver() {
    synchronized (sends) {
      return zone.isOver() && !errands.remain() && unopened == 0 && sends.areAnswered();
    }
  }

  @Nullable Exception failure() {
    synchronized (sends) {
      return errands.failure() != null ? errands.failure() : sends.failure(false);
    }
  }

  List<Job> successors() {
    synchronized (sends) {
      return List.copyOf(successors);
    }
  }

  String describe() {
    synchronized (sends) {
      return errands.describeOldest().orElse(unopened > 0 ? "an unopened item" : "the end")
          + " of the zone that opened a sealed item from a queue";
    }
  }
}
