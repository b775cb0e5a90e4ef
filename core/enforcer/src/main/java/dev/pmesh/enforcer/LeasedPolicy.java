package dev.pmesh.enforcer;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.HolderClock;

/** A policy version and the end of its lease, kept together so that a check never mixes two. */
record LeasedPolicy(Policy policy, long deadlineNanos) {

  static final LeasedPolicy NOTHING = expired(Policy.EMPTY);

  static LeasedPolicy expired(Policy policy) {
    return new LeasedPolicy(policy, HolderClock.nanos() - 1);
  }

  boolean valid() {
    return leftNanos() > 0;
  }

  /** Reads the clock each time, since a copy of it is stale after a pause. */
  long leftNanos() {
    return deadlineNanos - HolderClock.nanos();
  }
}
