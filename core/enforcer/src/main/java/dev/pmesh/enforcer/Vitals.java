package dev.pmesh.enforcer;

import dev.pmesh.protocol.audit.FlowCount;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An enforcer's figures since its start, for a monitor. They name no label, peer or member. The
 * counts are added up apart from the checks, and so are up to five seconds old.
 */
public final class Vitals {
  /** How a check ended. */
  public enum Result {
    ALLOWED,
    BLOCKED,
    /** Forbidden, and let through by a trial or a destination that only observes. */
    OBSERVED
  }

  private final Lease lease;
  private final AtomicLongArray checks = new AtomicLongArray(Result.values().length);
  private final AtomicLongArray refusals =
      new AtomicLongArray(RefusedException.Reason.values().length);

  Vitals(Lease lease) {
    this.lease = lease;
  }

  @SuppressWarnings("EnumOrdinal") // The arrays are never stored.
  public long checks(Result result) {
    return checks.get(result.ordinal());
  }

  @SuppressWarnings("EnumOrdinal")
  public long refusals(RefusedException.Reason reason) {
    return refusals.get(reason.ordinal());
  }

  /** Zero while it has none, and so refuses. */
  public Duration leaseLeft() {
    return Duration.ofNanos(Math.max(0, lease.held().leftNanos()));
  }

  /** That of the last policy that it has held, or zero. */
  public long policyVersion() {
    return lease.held().policy().version();
  }

  @SuppressWarnings("EnumOrdinal")
  void add(FlowCount flow) {
    Result result =
        switch (flow.outcome()) {
          case ALLOWED, DECLASSIFIED -> Result.ALLOWED;
          case BLOCKED, UNSOURCED, REJECTED, NOT_DECLASSIFIED -> Result.BLOCKED;
          case OBSERVED -> Result.OBSERVED;
          default -> null;
        };
    if (result != null) {
      checks.addAndGet(result.ordinal(), flow.count());
    }
  }

  @SuppressWarnings("EnumOrdinal")
  long add(RefusedException.Reason reason, long count) {
    refusals.addAndGet(reason.ordinal(), count);
    return count;
  }
}
