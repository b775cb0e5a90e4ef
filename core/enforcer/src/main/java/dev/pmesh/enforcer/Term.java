package dev.pmesh.enforcer;

/** One grant of a lease, under one version of the policy. For the agent. */
public final class Term {
  private final Lease lease;
  private final LeasedPolicy held;

  private Term(Lease lease) {
    this.lease = lease;
    this.held = lease.held();
  }

  /** The enforcer's present one. */
  public static Term of(Gate gate) {
    return new Term(gate.lease());
  }

  /** Whether it made the transfer's last check. */
  @SuppressWarnings("ReferenceEquality") // Each grant is a new object.
  public boolean covers(Transfer transfer) {
    return transfer.held() == held;
  }

  /** On the {@code HolderClock}. */
  public long deadlineNanos() {
    return held.deadlineNanos();
  }

  /** None once another has replaced it. */
  @SuppressWarnings("ReferenceEquality")
  public long leftNanos() {
    return lease.held() == held ? held.leftNanos() : 0;
  }
}
