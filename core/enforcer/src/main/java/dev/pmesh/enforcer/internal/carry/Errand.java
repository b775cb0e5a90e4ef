package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Zone;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A task that a zone has handed on to run once, for an adapter whose work includes such tasks. */
public final class Errand {
  /** What a zone {@linkplain Zone#belongTo belongs to}, if that wants to know of its tasks. */
  public interface Sender {
    void sentOn(Errand errand);
  }

  private final @Nullable Future<?> result;
  private volatile boolean ended;

  private Errand(@Nullable Future<?> result) {
    this.result = result;
  }

  /** Gives null if nobody waits for the zone's tasks. */
  public static @Nullable Errand begin(@Nullable Zone zone, Object task) {
    if (zone == null || !(zone.owner() instanceof Sender sender)) {
      return null;
    }
    Errand errand = new Errand(task instanceof Future<?> future ? future : null);
    sender.sentOn(errand);
    return errand;
  }

  public static void end(@Nullable Errand errand) {
    if (errand != null) {
      errand.ended = true;
    }
  }

  /** Whether the task has run, or was cancelled. One that is merely dropped is never over. */
  public boolean isOver() {
    return ended || (result != null && result.isDone());
  }
}
