package dev.pmesh.testkit;

import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.internal.link.StoreMark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Grants leases to the enforcers of this process, when the test lets it. */
final class ScriptedControl implements AutoCloseable {
  private static final int IDS_SET_ASIDE = 16;

  private final List<Leaseholder> holders = new ArrayList<>();
  private final Timer renewals = new Timer("test-leases", true);
  private final Duration term;
  private final MemoryRegistry registry = new MemoryRegistry(() -> this.granting);
  private volatile Policy policy;
  private volatile boolean granting = true;
  private volatile boolean everObserved;
  private @Nullable Backup backup;
  private Policy resumed = Policy.EMPTY;

  private record Backup(Policy policy, MemoryRegistry registry) {}

  ScriptedControl(Policy policy, Duration term) {
    this.policy = policy.inForce(policy.version(), Choices.NONE);
    this.term = term;
    everObserved = PeerMarks.hasObservers(policy);
    TimerTask renew =
        new TimerTask() {
          @Override
          public void run() {
            grant();
          }
        };
    renewals.schedule(renew, 0, Math.min(1000, term.toMillis() / 5));
  }

  Policy policy() {
    return policy;
  }

  Registry registry() {
    return registry;
  }

  synchronized CompletableFuture<Void> apply(String text, Map<Label, List<String>> outdated) {
    Policy next = policy.next(text).outdating(outdated);
    registry.follow(policy, next);
    publish(next, policy.choices());
    return drained();
  }

  synchronized CompletableFuture<Void> choose(List<Choice> choices) {
    choices.forEach(choice -> choice.requireAskedBy(policy));
    publish(policy, policy.choices().with(choices));
    return drained();
  }

  private void publish(Policy next, Choices choices) {
    if (PeerMarks.hasObservers(next)) {
      everObserved = true;
    }
    policy = next.inForce(Math.max(policy.edition() + 1, next.version()), choices);
    grant();
  }

  private CompletableFuture<Void> drained() {
    return CompletableFuture.allOf(
        holders.stream().map(Leaseholder::drain).toArray(CompletableFuture<?>[]::new));
  }

  synchronized void backUp() {
    backup = new Backup(policy, registry.copy());
  }

  synchronized void restore(String text) {
    Backup from = Objects.requireNonNull(backup, "no backup was taken");
    registry.goBackTo(from.registry);
    int categories =
        resumed.rules().categories().names().size()
            - from.policy.rules().categories().names().size();
    int purposes =
        resumed.rules().purposes().names().size() - from.policy.rules().purposes().names().size();
    resumed =
        from.policy
            .skip(
                policy.version() + 1,
                Math.max(0, categories) + IDS_SET_ASIDE,
                Math.max(0, purposes) + IDS_SET_ASIDE)
            .rollBack(text);
    registry.raiseAll(PeerMarks.lostRuns(from.policy));
    registry.raiseAll(PeerMarks.lostRuns(resumed));
    registry.raiseAll(StoreMark.atMost(resumed));
    publish(resumed, policy.choices());
  }

  /** The version goes on counting, so that running enforcers stand in for restarted ones. */
  synchronized void foundAnew(String text) {
    registry.goBackTo(null);
    resumed = Policy.EMPTY;
    publish(Policy.EMPTY.skip(policy.version(), 0, 0).next(text), Choices.NONE);
  }

  synchronized void shadow(String text) {
    Policy candidate = policy.next(text);
    holders.forEach(holder -> holder.shadow(candidate));
  }

  synchronized void granting(boolean granting) {
    this.granting = granting;
    grant();
  }

  private synchronized void grant() {
    long deadline = HolderClock.nanos() + (granting ? term.toNanos() : -1);
    holders.forEach(holder -> holder.hold(policy, deadline));
  }

  ControlLink link() {
    return new Link();
  }

  @Override
  public void close() {
    renewals.cancel();
  }

  private final class Link implements ControlLink {
    private @Nullable Leaseholder holder;

    @Override
    public void start(Leaseholder holder) {
      synchronized (ScriptedControl.this) {
        this.holder = holder;
        holders.add(holder);
        grant();
      }
    }

    @Override
    public void renewSoon() {
      // Only the test decides when leases come back.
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
    public boolean everObserved() {
      return everObserved;
    }

    @Override
    public void choose(List<Choice> choices) {
      ScriptedControl.this.choose(choices).join();
    }

    @Override
    public CompletionStage<Void> chooseAsync(List<Choice> choices) {
      try {
        return ScriptedControl.this.choose(choices).thenAccept(any -> {});
      } catch (IllegalArgumentException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    @Override
    public void close() {
      synchronized (ScriptedControl.this) {
        holders.remove(holder);
      }
    }
  }
}
