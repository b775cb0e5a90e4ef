package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * Finds an object's cell. No class gains a field, so serialisation and mappers see each as it was
 * written, and one that was loaded before the agent is like any other.
 */
final class Cells {
  private static final int STRIPE_BITS = 6;
  private static final int LEAST_SLOTS = 256;
  private static final Cells[] STRIPES = new Cells[1 << STRIPE_BITS];

  static {
    for (int i = 0; i < STRIPES.length; i++) {
      STRIPES[i] = new Cells();
    }
  }

  /** Open addressing, at most half full. A cell leaves only when the table is rebuilt. */
  private volatile @Nullable Cell[] slots = new Cell[LEAST_SLOTS];

  private int used;

  private Cells() {}

  static @Nullable Cell find(Object holder) {
    if (!Memory.LINKED.isHashed(holder)) {
      return null;
    }
    int hash = System.identityHashCode(holder);
    return stripe(hash).probe(holder, hash);
  }

  static Cell of(Object holder) {
    Cell known = find(holder);
    if (known != null) {
      return known;
    }
    int hash = System.identityHashCode(holder);
    return stripe(hash).add(holder, hash);
  }

  private static Cells stripe(int hash) {
    return STRIPES[hash & (STRIPES.length - 1)];
  }

  private @Nullable Cell probe(Object holder, int hash) {
    @Nullable Cell[] table = slots;
    for (int i = hash >>> STRIPE_BITS; ; i++) {
      Cell cell = table[i & (table.length - 1)];
      if (cell == null || (cell.hash == hash && cell.get() == holder)) {
        return cell;
      }
    }
  }

  private synchronized Cell add(Object holder, int hash) {
    Cell cell = probe(holder, hash);
    if (cell == null) {
      if (used * 2 >= slots.length) {
        dropTheDead();
      }
      cell = new Cell(holder, hash);
      insert(slots, cell);
      used++;
    }
    return cell;
  }

  private void dropTheDead() {
    Cell[] live = new Cell[used];
    used = 0;
    for (Cell cell : slots) {
      if (cell != null && !cell.refersTo(null)) {
        live[used++] = cell;
      }
    }
    @Nullable Cell[] table = new Cell[Math.max(LEAST_SLOTS, Integer.highestOneBit(used * 6))];
    for (int i = 0; i < used; i++) {
      insert(table, live[i]);
    }
    slots = table;
  }

  private static void insert(@Nullable Cell[] table, Cell cell) {
    int i = cell.hash >>> STRIPE_BITS;
    while (table[i & (table.length - 1)] != null) {
      i++;
    }
    table[i & (table.length - 1)] = cell;
  }
}
