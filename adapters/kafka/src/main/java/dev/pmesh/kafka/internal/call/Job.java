package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.Parcel;
import dev.pmesh.enforcer.internal.carry.Takings;
import dev.pmesh.enforcer.internal.carry.Turn;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The zone or {@link Turn} that has received a call's {@link Item}, with what it sends and hands on
 * from then on. Many calls may wait for one job, so it calls none of them, and no other job.
 */
public final class Job implements Errand.Sender {
  private static final ThreadLocal<@Nullable Job> LATEST = new ThreadLocal<>();

  /** Until then, a send needs no look for one. */
  private static volatile boolean any;

  private final @Nullable Level zone;
  private final BooleanSupplier ended;

  /** Also the lock. */
  private final Sends sends;

  private final Errands errands = new Errands();
  private final Takings takings = new Takings();

  /** Those that have received the items which this one has queued. */
  private final Set<Job> successors = new HashSet<>();

  private final Set<Parcel> queued = new HashSet<>();

  private Job(@Nullable Level zone, BooleanSupplier ended, Sends sends) {
    this.zone = zone;
    this.ended = ended;
    this.sends = sends;
  }

  /** The one that this thread has begun, or runs a task of. */
  public static @Nullable Job current() {
    if (!any) {
      return null;
    }
    Job job = LATEST.get();
    if (job != null && !job.ended.getAsBoolean()) {
      return job;
    }
    Object owner = Errand.owner();
    if (owner instanceof Attempt call) {
      return call.job();
    }
    return owner instanceof Job own ? own : null;
  }

  static Job begin() {
    any = true;
    Object owner = Errand.owner();
    if (owner instanceof Job own) {
      return own;
    }
    Zone zone = Zone.find().orElse(owner instanceof Attempt call ? call.zone : null);
    if (zone == null) {
      return Turn.begin(turn -> new Job(null, turn::isOver, new Sends()));
    }
    Job job = current();
    Level level = Level.of(zone);
    if (job == null || job.zone == null || !level.isWithin(job.zone)) {
      // What the thread sends from now on may still be the earlier job's too.
      job = new Job(level, level::isOver, job == null ? new Sends() : job.sends);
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
  public Runnable queued(Parcel parcel) {
    synchronized (sends) {
      queued.add(parcel);
    }
    return () -> {
      Job next = begin();
      synchronized (sends) {
        successors.add(next);
        queued.remove(parcel);
      }
    };
  }

  @Override
  public Takings takings() {
    return takings;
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
      return ended.getAsBoolean() && !errands.remain() && !hasQueuedWork() && sends.areAnswered();
    }
  }

  private boolean hasQueuedWork() {
    return !queued.stream().allMatch(Parcel::isStored);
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
      if (zone == null && !ended.getAsBoolean()) {
        return "the thread that took an item from a queue to enter a zone and come back for more";
      }
      return errands.describeOldest().orElse(hasQueuedWork() ? "a queued item" : "the end")
          + " of the zone that received an item from a queue";
    }
  }
}
