package dev.pmesh.enforcer;

import com.google.errorprone.annotations.Keep;
import dev.pmesh.policy.Label;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A reusable place for one transfer in flight. Its state counts up through free, being checked and
 * allowed, so a value of it is a ticket that names one occupant for ever.
 */
class Slot extends Padding {
  static final long NO_TICKET = -1;

  private static final int PHASES = 4;
  private static final int FREE = 0;
  private static final int CHECKING = 1;
  private static final VarHandle STATE = stateHandle();

  private volatile long state;

  // Written while checking, and published by allow.
  private Label label = Label.PUBLIC;
  private @Nullable Target target;

  private @Nullable Runnable stop;
  private long stopTicket = NO_TICKET;

  private Slot() {}

  static Slot create() {
    return new Padded();
  }

  /** Takes the slot if it is free, with a full fence. */
  boolean claim() {
    long free = state;
    return free % PHASES == FREE && STATE.compareAndSet(this, free, free + CHECKING);
  }

  @SuppressWarnings("ReferenceEquality") // It only saves a store.
  void allow(long ticket, Label label, Target target) {
    // A stored reference marks the collector's card table, whose lines the slots share.
    if (this.label != label) {
      this.label = label;
    }
    if (this.target != target) {
      this.target = target;
    }
    STATE.setRelease(this, ticket * PHASES + CHECKING + 1);
  }

  /** Frees the slot, unless the ticket's transfer has left it already. */
  void release(long ticket) {
    long now = state;
    if (ticket(now) == ticket) {
      STATE.compareAndSet(this, now, (ticket + 1) * PHASES);
    }
  }

  /** The present occupant's ticket, or NO_TICKET. */
  long ticket() {
    return ticket(state);
  }

  private static long ticket(long state) {
    return state % PHASES == FREE ? NO_TICKET : state / PHASES;
  }

  /** Whether a ticket's transfer is still here, and is either unchecked or now forbidden. */
  boolean delays(long ticket, Rule rule) {
    long now = state;
    if (ticket(now) != ticket) {
      return false;
    }
    Label seenLabel = label;
    Target seenTarget = target;
    VarHandle.acquireFence();
    if (now % PHASES == CHECKING || seenTarget == null) {
      return true;
    }
    if (state != now || rule.allows(seenLabel, seenTarget)) {
      return false;
    }
    tellToStop(ticket);
    return true;
  }

  synchronized void onForbidden(long ticket, Runnable stop) {
    if (ticket() == ticket) {
      this.stop = stop;
      this.stopTicket = ticket;
    }
  }

  private synchronized void tellToStop(long ticket) {
    if (stop != null && stopTicket == ticket) {
      // A thread of its own: stopping a query blocks, and this one renews leases.
      Thread thread = new Thread(stop, "pmesh-stop-transfer");
      thread.setDaemon(true);
      thread.start();
      stop = null;
    }
  }

  private static VarHandle stateHandle() {
    try {
      return MethodHandles.lookup().findVarHandle(Slot.class, "state", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Slot has no state", e);
    }
  }

  /** Keeps the fields off the cache line of the next object. */
  private static final class Padded extends Slot {
    @Keep long after0;
    @Keep long after1;
    @Keep long after2;
    @Keep long after3;
    @Keep long after4;
    @Keep long after5;
    @Keep long after6;
    @Keep long after7;
  }

  /** Decides which transfers may stay in flight. */
  interface Rule {
    boolean allows(Label label, Target target);
  }
}
