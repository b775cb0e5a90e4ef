package dev.pmesh.protocol.internal.lease;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import java.util.function.LongSupplier;

/** A warden: holds grants from a majority of the roots, and hands them down to enforcers. */
public final class Warden extends Grantor {
  private final long incarnation;
  private final Holder holder;
  private long lowestVersion;
  private boolean leaving;
  private boolean left;

  /**
   * Starts with nothing to hand down.
   *
   * @param holderClock may jump ahead, which only shortens what it holds
   * @param grantorClock must not jump ahead, which would forget what it gave
   */
  public Warden(long incarnation, LongSupplier holderClock, LongSupplier grantorClock) {
    super(grantorClock);
    this.incarnation = incarnation;
    this.holder =
        new Holder(incarnation, holderClock, Holder.Quorum.MAJORITY_OF_ROOTS, new Relay());
  }

  /** The side that talks to the roots. */
  public Holder holder() {
    return holder;
  }

  /** Hands down no older version, whatever the roots grant: they may have gone back in time. */
  public void handDownFrom(long version) {
    lowestVersion = version;
    topUp();
  }

  /** Begins a graceful stop: grants no more, but relays policies and reports until it has left. */
  public void leave() {
    leaving = true;
    progress();
  }

  public boolean hasLeft() {
    return left;
  }

  @Override
  Grant.Builder offer() {
    // Rule 3: never longer than the grants from above that cover this very version.
    long duration =
        leaving || version() < Math.max(1, lowestVersion) ? 0 : holder.remainingNanos(version());
    return Grant.newBuilder().setGrantor(incarnation).setDurationNanos(duration);
  }

  @Override
  long lineage() {
    return holder.lineage();
  }

  @Override
  void progress() {
    holder.witness(witnessed(), witnessedRevision());
    holder.drained(clear());
    // Rule 6: only after all that it handed down has ended.
    if (leaving && !left && !hasUnexpiredGrants()) {
      left = true;
      holder.release();
    }
  }

  private final class Relay implements Holder.User {
    @Override
    public void hold(Policy policy, long deadlineNanos) {
      install(policy);
      topUp();
    }

    @Override
    public void drain(long version) {
      progress();
    }

    @Override
    public void directory(Directory directory) {
      announce(directory);
    }
  }
}
