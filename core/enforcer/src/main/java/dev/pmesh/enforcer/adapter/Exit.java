package dev.pmesh.enforcer.adapter;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Label;
import java.util.function.Consumer;

/**
 * A place that checks nothing, so the check here is the last. Begin a hand-over, write, and close
 * it once the operating system has the bytes or they are dropped for good.
 *
 * <p>The messages of a batch or stream can share one hand-over, and so one transfer in flight and
 * one timer: {@linkplain HandOver#widen widen} it for each. No method waits for a block's record.
 */
@CheckReturnValue
public interface Exit {
  String name();

  /** Denies a label now that {@link #begin} would deny later. It lets no byte leave. */
  Decision<Void> precheck(Zone zone, Label label);

  /**
   * Checks a label and starts its hand-over. Should the process freeze in it, the kernel ends the
   * process before its lease.
   *
   * @param abort makes the write end soon; runs at most once, on another thread
   */
  Decision<HandOver> begin(Zone zone, Label label, Consumer<HandOver> abort);

  /**
   * As {@link #begin}, for bytes that can reach the operating system only through an {@link Outlet}
   * or under a {@link Pass}. It has the timer only during each write, so it can wait for a reply or
   * a slow reader through a pause of any length. Without a lease it stays open, and writes fail.
   */
  Decision<HandOver> beginResting(Zone zone, Label label, Consumer<HandOver> abort);
}
