package dev.pmesh.weaver.heap;

import java.util.HashMap;
import java.util.Hashtable;
import java.util.List;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Looks into the table of one of the JDK's hash maps. It runs no code of the map or its keys. */
record Bins(long table, long hash, long next, int hashBits) {
  private static final Bins PLAIN = within(HashMap.class, -1);
  private static final Bins CONCURRENT = within(ConcurrentHashMap.class, Integer.MAX_VALUE);

  private static final List<Class<?>> TABLES =
      List.of(HashMap.class, ConcurrentHashMap.class, Hashtable.class, WeakHashMap.class);

  private static Bins within(Class<?> map, int hashBits) {
    Class<?> node = Class.forName(map.getModule(), map.getName() + "$Node");
    Memory memory = Memory.LINKED;
    return new Bins(
        memory.offset(map, "table"),
        memory.offset(node, "hash"),
        memory.offset(node, "next"),
        hashBits);
  }

  /** Null for any other object. */
  static @Nullable Bins of(@Nullable Object map) {
    return map instanceof HashMap ? PLAIN : map instanceof ConcurrentHashMap ? CONCURRENT : null;
  }

  /** The size of the table of any of the JDK's hash maps. Less than zero for any other object. */
  static int slotsOf(Object map) {
    for (Class<?> type : TABLES) {
      if (type.isInstance(map)) {
        Object table = Memory.LINKED.reference(map, Memory.LINKED.offset(type, "table"));
        return table instanceof Object[] slots ? slots.length : 0;
      }
    }
    return -1;
  }

  /** False only if no key has this hash code. */
  boolean mayHave(Object map, int key) {
    int spread = (key ^ (key >>> 16)) & hashBits;
    Object node =
        Memory.LINKED.reference(map, table) instanceof Object[] bins
            ? bins[spread & (bins.length - 1)]
            : null;
    for (; node != null; node = Memory.LINKED.reference(node, next)) {
      int own = Memory.LINKED.number(node, hash);
      // A concurrent map has such a node for a bin that has moved, is a tree or is being filled.
      if (own == spread || (own & ~hashBits) != 0) {
        return true;
      }
    }
    return false;
  }
}
