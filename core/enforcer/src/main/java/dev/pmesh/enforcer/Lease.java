package dev.pmesh.enforcer;

import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The policy that an enforcer holds now, and the transfers in flight under it. */
final class Lease implements Leaseholder {
  static final long NO_ROLL_CALL = -1;

  private final Target self;
  private final ProcessLabel process;
  private final Runnable onRollCall;
  private final TransfersInFlight flights = new TransfersInFlight();
  private final Set<Function<Policy, Label>> unsure = new HashSet<>();
  private volatile LeasedPolicy held = LeasedPolicy.NOTHING;
  private volatile @Nullable Policy candidate;
  private volatile long rollCall = NO_ROLL_CALL;
  private LeasedPolicy longest = held;
  private boolean surrendered;
  private boolean lacksAgent;
  private boolean barred;

  Lease(Target self, ProcessLabel process, Runnable onRollCall) {
    this.process = process;
    this.self = self;
    this.onRollCall = onRollCall;
  }

  LeasedPolicy held() {
    return held;
  }

  TransfersInFlight flights() {
    return flights;
  }

  /** What is only observed counts as allowed. */
  boolean allows(Policy policy, Label label, Target target) {
    return self.letsThrough(policy, label) && target.letsThrough(policy, label);
  }

  @Nullable Policy candidate() {
    return candidate;
  }

  @Override
  public synchronized void hold(Policy given, long deadlineNanos) {
    if (surrendered || given.edition() < held.policy().edition()) {
      return;
    }
    // A link that knows nothing of choices must not switch consent off.
    Policy policy =
        given.consent().isUsed() ? given : given.inForce(given.edition(), given.choices());
    if (policy.version() != held.policy().version()) {
      process.follow(policy);
    }
    barred = lacksAgent && !policy.destination(self.name()).noAgent();
    LeasedPolicy next =
        barred ? LeasedPolicy.expired(policy) : new LeasedPolicy(policy, deadlineNanos);
    labelUnsure(next);
    held = next;
    if (!barred && deadlineNanos - longest.deadlineNanos() > 0) {
      longest = held;
    }
    self.forget(); // See PerVersion.
    notifyAll();
  }

  /** From now on it is valid only under a policy that lets the service run with no agent. */
  synchronized void requireNoAgentApproved() {
    lacksAgent = true;
  }

  synchronized boolean isBarred() {
    return barred;
  }

  /** See {@link Gate#raiseFloorOnceLeased}. */
  synchronized void raiseOnceLeased(Function<Policy, Label> label) {
    unsure.add(label);
    labelUnsure(held);
  }

  private void labelUnsure(LeasedPolicy under) {
    if (!unsure.isEmpty() && under.valid()) {
      unsure.forEach(label -> process.raise(label.apply(under.policy())));
      unsure.clear();
    }
  }

  @Override
  public CompletableFuture<Void> drain() {
    // Each poll judges by the newest policy: what a later version allows again need not end.
    return when(flights.drained((label, target) -> allows(held.policy(), label, target)));
  }

  @Override
  public void shadow(@Nullable Policy candidate) {
    this.candidate = candidate;
  }

  /** That of the process, or zero before this lease has held any. */
  long firstVersion() {
    return held.policy().version() == 0 ? 0 : process.firstVersion();
  }

  long rollCall() {
    return rollCall;
  }

  @Override
  public void rollCall(long number) {
    if (number > rollCall) {
      rollCall = number;
      Ticker.THREAD.execute(onRollCall);
    }
  }

  synchronized boolean awaitValid(Duration limit) throws InterruptedException {
    long end = System.nanoTime() + limit.toNanos();
    while (!held.valid() && !surrendered && !barred && end - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
    }
    return held.valid();
  }

  /** Lets nothing more pass. Completes when nothing is in flight, or all deadlines are over. */
  synchronized CompletableFuture<Void> surrender() {
    surrendered = true;
    held = LeasedPolicy.expired(held.policy());
    LeasedPolicy last = longest;
    BooleanSupplier empty = flights.drained((label, target) -> false);
    return when(() -> empty.getAsBoolean() || !last.valid());
  }

  /** Polls, so that closing a transfer never has to look for someone who waits. */
  private static CompletableFuture<Void> when(BooleanSupplier condition) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    poll(condition, done, 1);
    return done;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to done.
  private static void poll(BooleanSupplier condition, CompletableFuture<Void> done, int millis) {
    if (condition.getAsBoolean()) {
      done.complete(null);
    } else if (!done.isDone()) {
      Ticker.THREAD.schedule(
          () -> poll(condition, done, Math.min(millis + 1, 20)), millis, TimeUnit.MILLISECONDS);
    }
  }
}
