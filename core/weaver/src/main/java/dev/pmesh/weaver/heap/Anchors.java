package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values that requests have lately stored in places that may be shared. Nearly all die with
 * their request. One that outlives two collections gets a cell, which keeps its request's {@link
 * Legends}.
 */
final class Anchors {
  private static final int LEAST_ROOM = 256;

  private static @Nullable Anchor[] waiting = new Anchor[LEAST_ROOM];
  private static int count;

  /** The next collection clears it. */
  private static WeakReference<Object> canary = new WeakReference<>(new Object());

  private static final class Anchor extends WeakReference<Object> {
    final HashRange range;
    boolean hasSurvived;

    Anchor(Object value, HashRange range) {
      super(value);
      this.range = range;
    }
  }

  private Anchors() {}

  static synchronized void add(Object value, HashRange range) {
    if (canary.refersTo(null)) {
      canary = new WeakReference<>(new Object());
      sweep(false);
    }
    if (count == waiting.length) {
      waiting = Arrays.copyOf(waiting, 2 * count);
    }
    waiting[count++] = new Anchor(value, range);
  }

  /** Lets the legends of all that still live be found now. */
  static synchronized void settleAll() {
    if (count > 0) {
      sweep(true);
    }
  }

  private static void sweep(boolean all) {
    @Nullable Anchor[] old = waiting;
    int before = count;
    waiting = new Anchor[Math.max(LEAST_ROOM, before)];
    count = 0;
    for (int i = 0; i < before; i++) {
      Anchor anchor = requireNonNull(old[i]);
      Object value = anchor.get();
      if (value != null && (all || anchor.hasSurvived)) {
        Cell cell = Cells.beside(value);
        // What an earlier request has stored is not of this one's making.
        if (cell.storedBy == null) {
          cell.storedBy = anchor.range.keepTheLegends();
        }
      } else if (value != null) {
        anchor.hasSurvived = true;
        waiting[count++] = anchor;
      }
      old[i] = null; // The array may be old by now, and would keep it through a young collection.
    }
  }
}
