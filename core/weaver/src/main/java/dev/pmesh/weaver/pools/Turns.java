package dev.pmesh.weaver.pools;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The waiting runs of one task object that an adapter waits for. The runs are all alike, so the nth
 * that begins is taken for the nth that was handed in.
 */
final class Turns {
  /**
   * @param after how many runs begin before it
   */
  private record Turn(long after, Custody custody) {}

  private final Deque<Turn> awaited = new ArrayDeque<>(0);
  private long begun;

  synchronized void add(Custody own, int runsAhead) {
    if (own.awaitedBy() != null) {
      awaited.add(new Turn(begun + runsAhead, own));
    }
  }

  /**
   * What the run that begins was handed in with, if it is waited for.
   *
   * @param waiting how many runs are left, with this one
   */
  synchronized @Nullable Custody begin(int waiting) {
    Turn next = awaited.peek();
    boolean due = next != null && (next.after <= begun || waiting <= awaited.size());
    begun++;
    return due ? awaited.remove().custody : null;
  }

  /** Takes out the last run that this thread's work has handed in. */
  synchronized @Nullable Errand withdraw() {
    Object owner = Custody.owner();
    for (Iterator<Turn> turns = awaited.descendingIterator(); owner != null && turns.hasNext(); ) {
      Custody own = turns.next().custody;
      if (own.awaitedBy() == owner) {
        turns.remove();
        return own.errand();
      }
    }
    return null;
  }
}
