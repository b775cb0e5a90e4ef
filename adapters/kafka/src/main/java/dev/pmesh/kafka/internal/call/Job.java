package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Level;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A zone in which a thread has opened a call's {@link Item}, with that thread's sends from then on.
 */
public final class Job {
  private static final ThreadLocal<@Nullable Job> LATEST = new ThreadLocal<>();

  private final Level zone;

  /** Also the lock. */
  private final Sends sends;

  private Job(Level zone, Sends sends) {
    this.zone = zone;
    this.sends = sends;
  }

  public static @Nullable Job current() {
    Job job = LATEST.get();
    return job == null || job.zone.isOver() ? null : job;
  }

  static Job begin() {
    Job job = current();
    Level zone = Objects.requireNonNull(Level.current());
    if (job == null || !zone.isWithin(job.zone)) {
      // What the thread sends from now on may still be the earlier job's too.
      job = new Job(zone, job == null ? new Sends() : job.sends);
      LATEST.set(job);
    }
    return job;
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
      return zone.isOver() && sends.areAnswered();
    }
  }

  @Nullable Exception failure() {
    synchronized (sends) {
      return sends.failure(false);
    }
  }
}
