package dev.pmesh.exits;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.HolderClock;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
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
 */
public final class HandOver implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(HandOver.class);

  /** With less lease left, an ordinary hiccup would kill the process. So it gives up. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final long WATCH_MILLIS = 50;
  private static final Set<HandOver> OPEN = ConcurrentHashMap.newKeySet();

  static {
    if (KernelTimer.AVAILABLE) {
      KernelTimer.load();
    } else {
      log.warn("No kernel timer on this system: a frozen process may write after a tightening");
    }
    Future<?> unused =
        Watchdog.THREAD.scheduleWithFixedDelay(
            () -> OPEN.forEach(HandOver::watch), WATCH_MILLIS, WATCH_MILLIS, TimeUnit.MILLISECONDS);
  }

  private final Gate gate;
  private final Target target;
  private final Consumer<HandOver> abort;
  private final int hash = ThreadLocalRandom.current().nextInt();
  private Zone zone;
  private Transfer transfer;
  private @Nullable KernelTimer timer;
  private volatile @Nullable Denial denial;
  private boolean closed;
  private boolean slow;

  private HandOver(Gate gate, Zone zone, Label label, Target target, Consumer<HandOver> abort) {
    this.gate = gate;
    this.zone = zone;
    this.target = target;
    this.abort = abort;
    this.transfer = gate.tryBegin(zone, label, target);
  }

  /**
   * Checks a label and starts its hand-over, without blocking. Write only if {@link #denial} is
   * null, and close once the bytes are with the operating system or dropped for good.
   *
   * @param abort makes the write end soon; runs at most once, on another thread
   */
  public static HandOver begin(
      Gate gate, Zone zone, Label label, Target target, Consumer<HandOver> abort) {
    HandOver handOver = new HandOver(gate, zone, label, target, abort);
    handOver.start();
    return handOver;
  }

  /** No other thread knows of the hand-over until it is among the open ones. */
  private void start() {
    boolean armed = false;
    try {
      Denial denied = transfer.denial() != null ? transfer.denial() : arm();
      if (denied != null) {
        denial = denied;
      }
      armed = denied == null;
    } finally {
      if (armed) {
        OPEN.add(this);
      } else {
        close();
      }
    }
  }

  private @Nullable Denial arm() {
    // A carrier may hold any label only because its exits are checked, and here they are not.
    if (transfer.destination().carrier()) {
      return gate.reject(
          gate.self().name(), target.name(), "a carrier needs an enforcer", zone.id());
    }
    return timerDenial();
  }

  private @Nullable Denial timerDenial() {
    RefusedException.Reason obstacle = setTimer();
    return obstacle == null ? null : gate.refuse(obstacle);
  }

  /** Sets or moves the timer straight after a check, or says why it cannot. */
  private RefusedException.@Nullable Reason setTimer() {
    if (transfer.leftNanos() < MARGIN_NANOS) {
      return RefusedException.Reason.NO_LEASE;
    }
    if (KernelTimer.AVAILABLE) {
      KernelTimer later = KernelTimer.at(transfer.deadlineNanos());
      if (later == null) {
        return transfer.deadlineNanos() - HolderClock.nanos() > 0
            ? RefusedException.Reason.OVERLOAD
            : RefusedException.Reason.NO_LEASE;
      }
      if (timer != null) {
        timer.release();
      }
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

  /** Checks the label of further bytes, and has the hand-over cover them too if that gives null. */
  public synchronized @Nullable Denial widen(Zone from, Label label) {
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

  private synchronized void watch() {
    if (closed || denial != null) {
      return;
    }
    // Most hand-overs end within microseconds, which is cheaper for everyone than an abort.
    if (!slow) {
      slow = true;
    } else if (!transfer.renew() || setTimer() != null) {
      Denial again = gate.trySend(zone, transfer.label(), target);
      denial = again != null ? again : gate.refuse(RefusedException.Reason.NO_LEASE);
      Watchdog.ABORTS.execute(() -> abort.accept(this));
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      OPEN.remove(this);
      if (timer != null) {
        timer.release();
      }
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
