package dev.pmesh.enforcer.internal.trial;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The control plane as a trial's checks see it: a lease that does not end, on a policy under which
 * every destination only observes, and a registry of the process's own. So the checks are those of
 * an enforcer, with no branch for a trial, and none of them can wait or fail.
 */
public final class TrialControl implements ControlLink {
  private static final Duration FOR_GOOD = Duration.ofDays(50 * 365);

  private final String service;
  private final Registry registry = new OwnRegistry();
  private @Nullable Leaseholder holder;
  private Policy held = Policy.EMPTY;

  public TrialControl(String service) {
    this.service = service;
  }

  /** Until a policy comes, no category is known, and so all data is public. */
  @Override
  public synchronized void start(Leaseholder leaseholder) {
    holder = leaseholder;
    offer(held);
  }

  /**
   * Has later checks go by a policy.
   *
   * @return false if it gives other meanings to ids that this process may have in labels
   */
  public synchronized boolean offer(Policy policy) {
    if (policy.version() < held.version() || !policy.keepsIdsOf(held)) {
      return false;
    }
    held = policy;
    Objects.requireNonNull(holder)
        .hold(policy.onTrial(service), HolderClock.nanos() + FOR_GOOD.toNanos());
    return true;
  }

  public synchronized long version() {
    return held.version();
  }

  @Override
  public void renewSoon() {
    // The lease does not end.
  }

  @Override
  public List<Cell> cells() {
    return List.of();
  }

  @Override
  public Registry registry() {
    return registry;
  }

  @Override
  public void choose(List<Choice> choices) {
    throw noChoices();
  }

  @Override
  public CompletionStage<Void> chooseAsync(List<Choice> choices) {
    return CompletableFuture.failedFuture(noChoices());
  }

  private static RefusedException noChoices() {
    return new RefusedException(
        RefusedException.Reason.NO_CONTROL,
        "an instance on trial cannot promise that a choice holds, so make it in one that enforces");
  }

  @Override
  public void close() {
    // It has no grant to hand back.
  }
}
