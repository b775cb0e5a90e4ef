package dev.pmesh.enforcer;

import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transfer whose effect no later check guards, such as a write to a file. A tightening that
 * forbids it is not acknowledged until it is closed or its deadline has passed. So close it only
 * when its outcome is known, and let it have no effect after the deadline.
 */
public final class Transfer implements AutoCloseable {
  private final Gate gate;
  private final Target target;
  private Label label = Label.PUBLIC;
  private @Nullable Slot slot;
  private long ticket;
  private @Nullable Denial denial;

  // Not volatile: a thread that sees an older lease gives up too early at worst.
  private LeasedPolicy held = LeasedPolicy.NOTHING;
  private long leftNanos;

  Transfer(Gate gate, Target target) {
    this.gate = gate;
    this.target = target;
  }

  Transfer begin(Label next, @Nullable Zone zone, String reference) {
    return begin(next, policy -> gate.judge().leave(policy, next, target, zone, reference));
  }

  Transfer begin(Label next, Function<Policy, @Nullable Denial> check) {
    label = next;
    denial = gate.tryEntrust(next, target);
    if (denial != null) {
      return this;
    }
    // Registered before the policy is read: a drain either sees the transfer, or came before it.
    Slot claimed = gate.lease().flights().claim();
    slot = claimed;
    if (claimed == null) {
      denial = gate.refuse(Reason.OVERLOAD);
      return this;
    }
    ticket = claimed.ticket();
    boolean allowed = false;
    try {
      held = gate.lease().held();
      leftNanos = held.leftNanos();
      denial = leftNanos > 0 ? check.apply(held.policy()) : gate.refuse(Reason.NO_LEASE);
      if (denial == null && !gate.peers().isEntrusted(held.policy(), next, target)) {
        denial = gate.refuse(Reason.STALE_POLICY); // A new version came in between.
      }
      if (denial == null && gate.judge().mayWait(held.policy(), target) && !renew()) {
        denial = gate.refuse(Reason.NO_LEASE);
      }
      allowed = denial == null;
    } finally {
      if (allowed) {
        claimed.allow(ticket, next, target);
      } else {
        close(); // Also after an exception, or it would hold up every later tightening.
      }
    }
    return this;
  }

  /** Null if the transfer may go ahead. A denied transfer is closed already. */
  public @Nullable Denial denial() {
    return denial;
  }

  LeasedPolicy held() {
    return held;
  }

  /** The label that was checked. */
  public Label label() {
    return label;
  }

  /** The {@code HolderClock} reading by which the effect must be over. */
  public long deadlineNanos() {
    return held.deadlineNanos();
  }

  /** How far off the deadline was at the last check. */
  public long leftNanos() {
    return leftNanos;
  }

  /** The target, in the policy that made the last check. */
  public Destination destination() {
    return target.under(held.policy());
  }

  /**
   * Checks again under the present lease, and extends the deadline if that allows it. Does not
   * block or audit: after false, close the transfer and begin it again to learn the outcome.
   */
  public boolean renew() {
    LeasedPolicy now = gate.lease().held();
    long left = now.leftNanos();
    boolean open = slot != null && slot.ticket() == ticket;
    if (!open
        || left <= 0
        || !gate.lease().allows(now.policy(), label, target)
        || !gate.peers().isEntrusted(now.policy(), label, target)) {
      return false;
    }
    held = now;
    leftNanos = left;
    return true;
  }

  /** Whether the newest policy that this enforcer has seen forbids it, with a lease or without. */
  public boolean isForbidden() {
    return !gate.lease().allows(gate.lease().held().policy(), label, target);
  }

  /** Runs once, on another thread, if the policy comes to forbid the transfer while it is open. */
  public void onForbidden(Runnable stop) {
    if (slot != null) {
      slot.onForbidden(ticket, stop);
    }
  }

  @Override
  public void close() {
    if (slot != null) {
      slot.release(ticket);
    }
  }
}
