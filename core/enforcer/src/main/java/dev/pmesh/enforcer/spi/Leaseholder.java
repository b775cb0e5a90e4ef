package dev.pmesh.enforcer.spi;

import dev.pmesh.policy.Policy;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The enforcer, as its link to the control plane sees it. No method blocks. */
public interface Leaseholder {
  /**
   * Checks every later transfer under this policy, until the deadline. A policy older than the one
   * held is ignored.
   *
   * @param deadlineNanos a {@code HolderClock} reading, taken from grants that cover the policy
   */
  void hold(Policy policy, long deadlineNanos);

  /** Completes when no transfer is in flight that the policy held forbids. */
  CompletableFuture<Void> drain();

  /** Also judges the counted flows under a candidate, without enforcing it. Null stops that. */
  void shadow(@Nullable Policy candidate);

  /** Reports the counts of flows at once, if this number is higher than any before. */
  void rollCall(long number);
}
