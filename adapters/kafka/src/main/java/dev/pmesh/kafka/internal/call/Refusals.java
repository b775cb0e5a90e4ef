package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells a call, or a job, of each refusal that its code meets. */
public final class Refusals {
  private Refusals() {}

  /** This thread's zone. If a task of a call has none, the refusal fails that call. */
  public static Zone zoneIn(Boundary boundary) {
    try {
      return boundary.zone();
    } catch (RefusedException e) {
      if (Errand.owner() instanceof Errand.Sender waiter) {
        waiter.refused(e);
      }
      throw e;
    }
  }

  /**
   * Does something for a zone. A refusal fails the zone's call, since a task or a future may
   * swallow it, on any thread.
   */
  public static <T> T heeding(Zone zone, Supplier<T> work) {
    try {
      return work.get();
    } catch (RefusedException e) {
      heed(zone, e);
      throw e;
    }
  }

  public static void heed(Zone zone, FlowException outcome) {
    if (outcome instanceof RefusedException e) {
      Optional.ofNullable(Attempt.of(zone)).ifPresent(attempt -> attempt.refused(e));
      Optional.ofNullable(Job.current()).ifPresent(job -> job.fail(e));
    }
  }

  /** As {@link #heeding}, for a denial whose outcome comes later. The call waits for that. */
  public static void heed(Zone zone, Denial denial) {
    Attempt attempt = Attempt.of(zone);
    if (attempt != null && attempt.mayBeInTask()) {
      attempt.sending(null);
      var unused = denial.settled().thenAccept(attempt::settled);
    }
  }
}
