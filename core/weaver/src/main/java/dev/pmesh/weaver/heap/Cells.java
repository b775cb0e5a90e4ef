package dev.pmesh.weaver.heap;

import dev.pmesh.agent.SpareFields;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cell of an array, or of an object that has no {@link Shadows shadow}. The collector
 * must copy each cell at least once, though its object has died, so the barriers make as few as
 * they can.
 */
final class Cells {
  /** To add a cell takes the one for its hash. To rebuild the table takes all. */
  private static final Object[] LOCKS = Stream.generate(Object::new).limit(16).toArray();

  // Requests make many of these, so -javaagent gives them a field for their cell.
  private static final long IN_A_FLAG = Memory.LINKED.offset(AtomicBoolean.class, SpareFields.NAME);
  private static final long IN_A_REFERENCE =
      Memory.LINKED.offset(AtomicReference.class, SpareFields.NAME);

  private static volatile CellTable table = new CellTable(0);

  private Cells() {}

  static @Nullable Cell find(Object holder) {
    if (!Memory.LINKED.isHashed(holder)) {
      return null;
    }
    long field = spareFieldOf(holder);
    if (field != Shadows.NONE) {
      return (Cell) Memory.LINKED.reference(holder, field);
    }
    return table.find(holder, hash(holder));
  }

  static Cell of(Object holder) {
    Cell known = find(holder);
    if (known != null) {
      return known;
    }
    Memory.LINKED.watchKinds(JdkWeaver.kindsOf(holder.getClass()));
    int hash = hash(holder);
    long field = spareFieldOf(holder);
    if (field == Shadows.NONE) {
      return add(holder, hash);
    }
    Cell own = new Cell(null, hash);
    return Memory.LINKED.replace(holder, field, null, own) ? own : of(holder);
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

  private static Cell add(Object holder, int hash) {
    while (true) {
      CellTable seen;
      synchronized (LOCKS[hash & (LOCKS.length - 1)]) {
        seen = table;
        Cell known = seen.find(holder, hash);
        Cell cell = known == null ? seen.tryAdd(holder, hash) : known;
        if (cell != null) {
          return cell;
        }
      }
      rebuild(seen, 0);
    }
  }

  private static void rebuild(CellTable old, int locksHeld) {
    if (locksHeld < LOCKS.length) {
      synchronized (LOCKS[locksHeld]) {
        rebuild(old, locksHeld + 1);
      }
    } else if (table == old) {
      table = old.withoutTheDead();
    }
  }
}
