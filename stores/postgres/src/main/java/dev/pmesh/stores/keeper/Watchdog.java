package dev.pmesh.stores.keeper;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a keeper's wait for its hung primary, but only if another could then be chosen. A primary
 * that has restarted votes only with both others. Meanwhile its lease lapses, so nobody reads it.
 *
 * @param steps changes whenever the keeper gets further
 */
record Watchdog(Server.Tenure server, LongSupplier steps, BooleanSupplier replaceable)
    implements Runnable {
  private static final Logger log = LoggerFactory.getLogger(Watchdog.class);
  private static final int LOOK_MILLIS = 250;
  private static final int HUNG_LOOKS = Server.HUNG_MILLIS / LOOK_MILLIS;

  @Override
  public void run() {
    long seen = steps.getAsLong();
    // In looks and not in time, as this keeper may have stood still too.
    for (long still = 0; server.lasts(); Keeper.pause(LOOK_MILLIS)) {
      long now = steps.getAsLong();
      still = now == seen ? still + 1 : 0;
      seen = now;
      if (still >= HUNG_LOOKS && replaceable.getAsBoolean()) {
        server.giveUp();
      } else if (still >= HUNG_LOOKS) {
        server.wake();
        if (still == HUNG_LOOKS) {
          // On its own thread, since the log's disk may be the one that hangs.
          Keeper.spawn(
              "note", () -> log.warn("The server hangs, and is waited for: a copy is away"));
        }
      }
    }
  }
}
