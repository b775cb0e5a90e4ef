package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.MapMaker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import java.util.Map;

/** Tells an adapter when a sealed item that its work has put in a queue is opened. */
public final class Parcels {
  private static final Map<Sealed<?>, Runnable> WATCHED = new MapMaker().weakKeys().makeMap();

  private Parcels() {}

  /**
   * An item counts once until it is opened, since a queue's methods call each other. Gives whether
   * it counts from this call.
   */
  @CanIgnoreReturnValue
  public static boolean queued(Sealed<?> item) {
    if (Custody.owner() instanceof Errand.Sender sender && !WATCHED.containsKey(item)) {
      WATCHED.put(item, sender.queued());
      return true;
    }
    return false;
  }

  public static void opened(Sealed<?> item) {
    Runnable watcher = WATCHED.containsKey(item) ? WATCHED.remove(item) : null; // Removing locks.
    if (watcher != null) {
      watcher.run();
    }
  }
}
