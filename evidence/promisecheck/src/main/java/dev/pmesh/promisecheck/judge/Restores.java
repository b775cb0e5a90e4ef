package dev.pmesh.promisecheck.judge;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.pmesh.promisecheck.history.Event;

/** What the restores of the roots forbid, and what they excuse. */
final class Restores {
  private static final long TERM = 5 * Event.SECOND;

  private final RangeSet<Long> leaseless = TreeRangeSet.create();
  private final RangeSet<Long> forgotten = TreeRangeSet.create();

  Restores(Evidence evidence, long skew) {
    for (Event suspension : evidence.suspensions) {
      forgotten.add(Range.closed(suspension.id(), suspension.to()));
      long allDead =
          evidence.faults("RESTORE_ROOTS").stream()
              .filter(fault -> fault.to() > suspension.from() && fault.from() < suspension.to())
              .mapToLong(Event::to)
              .max()
              .orElse(suspension.from());
      if (allDead + TERM + skew < suspension.to() - skew) {
        leaseless.add(Range.closed(allDead + TERM + skew, suspension.to() - skew));
      }
    }
  }

  /** Whether it was checked after the old roots' leases had ended, and before the admin resumed. */
  boolean whileSuspended(Event delivery) {
    return leaseless.contains(delivery.from()) && leaseless.contains(delivery.to());
  }

  /** Whether a change was acknowledged between a backup and its restore. */
  boolean mayHaveLost(Event change) {
    return forgotten.contains(change.to());
  }
}
