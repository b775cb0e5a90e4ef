package dev.pmesh.enforcer.exits;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Term;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.enforcer.internal.deadlines.KernelTimer;
import dev.pmesh.enforcer.internal.deadlines.Rounds;
import dev.pmesh.enforcer.internal.deadlines.Watchdog;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.HolderClock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time between the last check of some bytes and the operating system having them. For adapters.
 *
 * <p>While it is open, a tightening that forbids it is not acknowledged, and a kernel timer is set
 * to end the process when the lease that covers it runs out. So a process that freezes here cannot
 * wake up and write what has been forbidden since. In a running process a watchdog checks a slow
 * hand-over again, and either moves the timer or aborts the write in time.
 *
 * <p>A {@linkplain #resting resting} hand-over has its timer only during each write to the
 * operating system. It can wait for a reply or a slow reader through a pause of any length.
 */
public final class HandOver implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(HandOver.class);

  /** With less lease left, an ordinary hiccup would kill the process. So it gives up. */
  static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final Set<HandOver> OPEN = ConcurrentHashMap.newKeySet();
  private static final Rounds WATCH = new Rounds(Duration.ofMillis(50), HandOver::watchAll);

  static {
    if (KernelTimer.AVAILABLE) {
      // JNA unpacks its library to a file, from whichever zone comes here first.
      try (Pass unpacking = Pass.withoutData()) {
        KernelTimer.load();
      }
    } else {
      log.warn("No kernel timer on this system: a frozen process may write after a tightening");
    }
    Watchdog.ROUNDS.execute(WATCH);
  }

  private final Gate gate;
  private final Target target;
  private final Consumer<HandOver> abort;
  private final boolean armedThroughout;
  private final int hash = ThreadLocalRandom.current().nextInt();
  private Zone zone;
  private Transfer transfer;
  private @Nullable KernelTimer timer;
  private volatile @Nullable Denial denial;
  private volatile Link.@Nullable Memory memory;
  private boolean closed;
  private boolean slow;

  /** Whether it would rest, but nobody is known yet to see its writes. */
  private boolean unwatched;

  /** Writes under way, which need the timer. A hand-over that never rests counts as one. */
  private int writes;

  private List<Outlet> outlets = List.of();

  private HandOver(
      Gate gate, Zone zone, Label label, Target target, Consumer<HandOver> abort, int writes) {
    this.writes = writes;
    this.armedThroughout = writes > 0;
    this.gate = gate;
    this.zone = zone;
    this.target = target.asExit();
    this.abort = abort;
    this.transfer = gate.tryBegin(zone, label, this.target);
  }

  /**
   * Checks a label and starts its hand-over, without waiting for the audit. Write only if {@link
   * #denial} is null, and close once the bytes are with the operating system or dropped for good.
   *
   * @param abort makes the write end soon; runs at most once, on another thread
   */
  public static HandOver begin(
      Gate gate, Zone zone, Label label, Target target, Consumer<HandOver> abort) {
    return new HandOver(gate, zone, label, target, abort, 1).start();
  }

  /**
   * As {@link #begin}, for bytes that can reach the operating system only through an {@link Outlet}
   * or under a {@link Pass}. It is aborted if its flow is forbidden. Without a lease it stays open,
   * and its writes fail.
   */
  public static HandOver resting(
      Gate gate, Zone zone, Label label, Target target, Consumer<HandOver> abort) {
    // Only the agent sees each write, or an outlet that is told of them.
    boolean unwatched = JavaAgent.isAbsent();
    HandOver handOver = new HandOver(gate, zone, label, target, abort, unwatched ? 1 : 0);
    handOver.unwatched = unwatched;
    return handOver.start();
  }

  /** No other thread knows of the hand-over until it is among the open ones. */
  private HandOver start() {
    boolean armed = false;
    try {
      Denial denied = transfer.denial() != null ? transfer.denial() : timerDenial();
      if (denied != null) {
        denial = denied;
      }
      armed = denied == null;
    } finally {
      if (armed) {
        OPEN.add(this);
        WATCH.want();
      } else {
        close();
      }
    }
    return this;
  }

  private @Nullable Denial timerDenial() {
    RefusedException.Reason obstacle = setTimer();
    return obstacle == null ? null : gate.refuse(obstacle);
  }

  /** Sets or moves the timer straight after a check, or says why it cannot. */
  private RefusedException.@Nullable Reason setTimer() {
    return transfer.leftNanos() < MARGIN_NANOS ? RefusedException.Reason.NO_LEASE : moveTimer();
  }

  private RefusedException.@Nullable Reason moveTimer() {
    if (KernelTimer.AVAILABLE && writes > 0) {
      KernelTimer later = KernelTimer.at(transfer.deadlineNanos());
      if (later == null) {
        return transfer.deadlineNanos() - HolderClock.nanos() > 0
            ? RefusedException.Reason.OVERLOAD
            : RefusedException.Reason.NO_LEASE;
      }
      releaseTimer();
      timer = later;
    }
    return null;
  }

  /** Why the hand-over was denied at its start or aborted later. Null while it may go on. */
  public @Nullable Denial denial() {
    return denial;
  }

  /** Throws the outcome if the hand-over was denied or aborted, once that is in the audit. */
  public void require() {
    Denial stopped = denial;
    if (stopped != null) {
      throw stopped.await();
    }
  }

  public synchronized Label label() {
    return transfer.label();
  }

  public String sink() {
    return target.name();
  }

  /** Has the peer's memory hear of its label, and of each that it is widened by. */
  public void tell(Link.Memory peers) {
    memory = peers;
    peers.add(label());
  }

  /**
   * Checks the label of further bytes, and has the hand-over cover them too if that is allowed. The
   * check is of its whole label, since the earlier bytes may still be queued.
   */
  @CheckReturnValue
  public Decision<Void> widen(Zone from, Label label) {
    // These may wait, which must not hold up the watchdog.
    Link.Memory peers = memory;
    Denial denied = peers == null ? null : peers.admit(from, label);
    denied = denied != null ? denied : gate.tryPrepare(from, label().join(label), target);
    denied = denied != null ? denied : widenNow(from, label);
    if (denied == null && peers != null) {
      peers.add(label);
    }
    return Decision.of(denied);
  }

  /** Whether the rules let it be widened by a label. If not, close it and begin another. */
  public boolean fits(Label label) {
    return gate.letsThrough(gate.lastPolicy(), label().join(label), target);
  }

  private synchronized @Nullable Denial widenNow(Zone from, Label label) {
    if (denial != null || closed) {
      return denial != null ? denial : gate.refuse(RefusedException.Reason.PEER);
    }
    Transfer wider = gate.tryBegin(from, transfer.label().join(label), target);
    if (wider.denial() != null) {
      return wider.denial();
    }
    transfer.close();
    transfer = wider;
    zone = from;
    return timerDenial();
  }

  /** Sets the timer for one write, to be followed by {@link #rest}. After false, do not write. */
  public synchronized boolean wake() {
    if (closed) {
      return false;
    }
    // A flow that is forbidden by now is covered until its old deadline: the fence waits for it.
    long left =
        transfer.renew() ? transfer.leftNanos() : transfer.deadlineNanos() - HolderClock.nanos();
    writes++;
    if (left < MARGIN_NANOS || moveTimer() != null) {
      rest();
      return false;
    }
    return true;
  }

  public synchronized void rest() {
    if (--writes == 0) {
      releaseTimer();
    }
  }

  public boolean isArmedThroughout() {
    return armedThroughout;
  }

  Gate gate() {
    return gate;
  }

  synchronized boolean isUnder(Term term) {
    return term.covers(transfer);
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** Says that the bytes leave through this outlet. Call it before any of them is queued there. */
  public synchronized void leavesBy(Outlet outlet) {
    if (!closed && !outlets.contains(outlet)) {
      outlets = ImmutableList.<Outlet>builder().addAll(outlets).add(outlet).build();
      outlet.add(this);
      if (unwatched && outlet.isTold()) {
        unwatched = false;
        rest();
      }
    }
  }

  /** Why a write could not be made. */
  public Denial obstacle() {
    Denial stopped = denial;
    return stopped != null ? stopped : gate.refuse(RefusedException.Reason.NO_LEASE);
  }

  private static boolean watchAll() {
    OPEN.forEach(HandOver::watch);
    return !OPEN.isEmpty();
  }

  private synchronized void watch() {
    if (closed || denial != null) {
      return;
    }
    // Most hand-overs end within microseconds, which is cheaper for everyone than an abort.
    if (!slow) {
      slow = true;
    } else if (writes == 0 ? transfer.isForbidden() : !transfer.renew() || setTimer() != null) {
      // The check of a flow that is only observed could wait.
      Denial again = transfer.isForbidden() ? gate.trySend(zone, transfer.label(), target) : null;
      denial = again != null ? again : gate.refuse(RefusedException.Reason.NO_LEASE);
      Watchdog.ABORTS.execute(() -> abort.accept(this));
    }
  }

  private void releaseTimer() {
    if (timer != null) {
      timer.release();
      timer = null;
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      OPEN.remove(this);
      for (Outlet outlet : outlets) {
        outlet.remove(this);
      }
      releaseTimer();
      transfer.close();
    }
  }

  /** The JVM's own hash takes a call into its runtime, for each new object. */
  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }
}
