package dev.pmesh.weaver.heap;

import dev.pmesh.agent.SpareFields;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cell of an array, or of an object that has no {@link Shadows shadow}. The collector
 * must copy each cell at least once, though its object has died, so the barriers make as few as
 * they can.
 */
final class Cells {
  private static final int STRIPE_BITS = 3;
  private static final int LEAST_SLOTS = 64;
  private static final Cells[] STRIPES = new Cells[1 << STRIPE_BITS];

  // Requests make many of these, so -javaagent gives them a field for their cell.
  private static final long IN_A_FLAG = Memory.LINKED.offset(AtomicBoolean.class, SpareFields.NAME);
  private static final long IN_A_REFERENCE =
      Memory.LINKED.offset(AtomicReference.class, SpareFields.NAME);

  static {
    for (int i = 0; i < STRIPES.length; i++) {
      STRIPES[i] = new Cells();
    }
  }

  private volatile Table table = new Table(LEAST_SLOTS);
  private int used;
  private int usedAfterTheSweep;

  /** The next collection clears it. */
  private WeakReference<Object> canary = new WeakReference<>(new Object());

  /**
   * Open addressing, at most half full. A cell leaves only when the table is rebuilt.
   *
   * @param hashes beside the cells, so that a search touches no other object's
   */
  @SuppressWarnings("ArrayRecordComponent") // Tables are never compared.
  private record Table(int[] hashes, @Nullable Cell[] cells, int mask) {
    Table(int slots) {
      this(new int[slots], new Cell[slots], slots - 1);
    }

    @Nullable Cell find(Object holder, int hash) {
      for (int i = (hash >>> STRIPE_BITS) & mask; hashes[i] != 0; i = (i + 1) & mask) {
        Cell cell = hashes[i] == hash ? cells[i] : null;
        if (cell != null && cell.get() == holder) {
          return cell;
        }
      }
      return null;
    }

    void insert(Cell cell, int hash) {
      int i = (hash >>> STRIPE_BITS) & mask;
      while (hashes[i] != 0) {
        i = (i + 1) & mask;
      }
      VarHandle.storeStoreFence();
      cells[i] = cell;
      hashes[i] = hash;
    }
  }

  private Cells() {}

  static @Nullable Cell find(Object holder) {
    if (!Memory.LINKED.isHashed(holder)) {
      return null;
    }
    long field = spareFieldOf(holder);
    if (field != Shadows.NONE) {
      return (Cell) Memory.LINKED.reference(holder, field);
    }
    int hash = hash(holder);
    return stripe(hash).table.find(holder, hash);
  }

  static Cell of(Object holder) {
    Cell cell = beside(holder);
    HeaderStamps.moveTo(cell, holder);
    return cell;
  }

  /** As {@link #of}, but a stamp that is in the header stays there. */
  static Cell beside(Object holder) {
    Cell known = find(holder);
    if (known != null) {
      return known;
    }
    Memory.LINKED.watchKinds(JdkWeaver.kindsOf(holder.getClass()));
    int hash = hash(holder);
    long field = spareFieldOf(holder);
    if (field == Shadows.NONE) {
      return stripe(hash).add(holder, hash);
    }
    Cell own = new Cell(null);
    return Memory.LINKED.replace(holder, field, null, own) ? own : beside(holder);
  }

  private static long spareFieldOf(Object holder) {
    if (holder.getClass() == AtomicBoolean.class) {
      return IN_A_FLAG;
    }
    return holder.getClass() == AtomicReference.class ? IN_A_REFERENCE : Shadows.NONE;
  }

  /** It is never zero. */
  private static int hash(Object holder) {
    return System.identityHashCode(holder) | Integer.MIN_VALUE;
  }

  private static Cells stripe(int hash) {
    return STRIPES[hash & (STRIPES.length - 1)];
  }

  private synchronized Cell add(Object holder, int hash) {
    Cell cell = table.find(holder, hash);
    if (cell == null) {
      // Dead cells that stayed until a second collection would fill the old generation.
      if (used * 2 > table.mask || (used > 2 * usedAfterTheSweep && canary.refersTo(null))) {
        dropTheDead();
      }
      cell = new Cell(holder);
      table.insert(cell, hash);
      used++;
    }
    return cell;
  }

  /** The new table has room for as many as the old one held, since as many will come again. */
  private void dropTheDead() {
    Table old = table;
    Table next = new Table(Math.max(LEAST_SLOTS, Integer.highestOneBit(used * 6)));
    used = 0;
    for (int i = 0; i <= old.mask; i++) {
      Cell cell = old.cells[i];
      if (cell != null && !cell.refersTo(null)) {
        next.insert(cell, old.hashes[i]);
        used++;
      }
    }
    table = next;
    usedAfterTheSweep = used;
    canary = new WeakReference<>(new Object());
  }
}
