package dev.pmesh.weaver.heap;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** The weak table of {@link Cells}, from one rebuilding to the next. No cell leaves it. */
final class CellTable {
  private static final int LEAST_SLOTS = 512;

  /**
   * Oldest first, so that the collector meets them, their objects and their stamps in the order of
   * memory. In the order of their hashes, each is a cache miss. See journal/agent-cost.md.
   */
  private final @Nullable Cell[] cells;

  /** Open addressing, at most half full. Each has a hash, and under it a position in the cells. */
  private final AtomicLongArray slots;

  private final int mask;
  private final AtomicInteger used = new AtomicInteger();
  private int inherited;

  /** The next collection clears it. */
  private final WeakReference<Object> canary = new WeakReference<>(new Object());

  CellTable(int expected) {
    int count = Math.max(LEAST_SLOTS, Integer.highestOneBit(expected * 6));
    this.cells = new Cell[count / 2];
    this.slots = new AtomicLongArray(count);
    this.mask = count - 1;
  }

  @Nullable Cell find(Object holder, int hash) {
    long slot;
    for (int i = hash & mask; (slot = slots.get(i)) != 0; i = (i + 1) & mask) {
      Cell cell = (int) (slot >>> Integer.SIZE) == hash ? cells[(int) slot] : null;
      if (cell != null && cell.get() == holder) {
        return cell;
      }
    }
    return null;
  }

  /** For an object that has no cell. Null if the table must be rebuilt first. */
  @Nullable Cell tryAdd(Object holder, int hash) {
    int position = used.getAndIncrement();
    // Dead cells that stayed until a second collection would fill the old generation.
    if (position >= cells.length || (position > 2 * inherited && canary.refersTo(null))) {
      return null;
    }
    Cell cell = new Cell(holder, hash);
    insert(cell, position);
    return cell;
  }

  private void insert(Cell cell, int position) {
    cells[position] = cell;
    long slot = (long) cell.hash << Integer.SIZE | position;
    int i = cell.hash & mask;
    while (!slots.compareAndSet(i, 0, slot)) {
      i = (i + 1) & mask;
    }
  }

  /** The new table has room for as many as this one holds, since as many will come again. */
  CellTable withoutTheDead() {
    CellTable next = new CellTable(used.get());
    for (Cell cell : cells) {
      if (cell != null && !cell.refersTo(null)) {
        next.insert(cell, next.inherited++);
      }
    }
    next.used.set(next.inherited);
    return next;
  }
}
