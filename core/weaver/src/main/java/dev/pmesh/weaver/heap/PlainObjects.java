package dev.pmesh.weaver.heap;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells that one of the JDK's commonest containers needs no read, from its headers and a small
 * table that all barriers share. It is copied with {@link Hooks}.
 */
public abstract class PlainObjects extends FastPaths {
  private static final int SLOTS = 256;
  private static final Class<?>[] CLASSES = new Class<?>[SLOTS];

  /** For each class, where it has the object that it wraps, or less than zero. */
  private static final int[] LINKS = new int[SLOTS];

  private static final long ACCESS_ORDER = rawOffset(LinkedHashMap.class, "accessOrder");

  private static final Class<?> LIST_ITERATOR = new ArrayList<>().iterator().getClass();
  private static final long ITS_LIST = rawOffset(LIST_ITERATOR, "this$0");
  private static final Class<?> KEY_ITERATOR = new HashMap<>().keySet().iterator().getClass();
  private static final Class<?> VALUE_ITERATOR = new HashMap<>().values().iterator().getClass();
  private static final Class<?> ENTRY_ITERATOR = new HashMap<>().entrySet().iterator().getClass();
  private static final long ITS_TABLE = rawOffset(KEY_ITERATOR.getSuperclass(), "this$0");
  private static final Class<?> HEAP_BUFFER = ByteBuffer.allocate(0).getClass();
  static final long ITS_ARRAY = rawOffset(ByteBuffer.class, "hb");
  private static final long ITS_MAP = rawOffset(HashSet.class, "map");

  protected PlainObjects() {}

  // Each gives the object whose header stands for a call's receiver, or null if it cannot tell.

  @Inline
  public static @Nullable Object ofAList(@Nullable Object receiver) {
    return receiver != null && receiver.getClass() == ArrayList.class ? receiver : null;
  }

  @Inline
  public static @Nullable Object ofAQueue(@Nullable Object receiver) {
    return receiver != null && receiver.getClass() == ArrayDeque.class ? receiver : null;
  }

  @Inline
  public static @Nullable Object ofAMap(@Nullable Object receiver) {
    return receiver != null && receiver.getClass() == HashMap.class ? receiver : null;
  }

  @Inline
  public static @Nullable Object ofAText(@Nullable Object receiver) {
    return receiver instanceof StringBuilder ? receiver : null;
  }

  @Inline
  public static @Nullable Object ofASet(@Nullable Object receiver) {
    return wrapped(receiver, HashSet.class, ITS_MAP);
  }

  @Inline
  public static @Nullable Object ofAnIterator(@Nullable Object receiver) {
    return wrapped(receiver, LIST_ITERATOR, ITS_LIST);
  }

  /** The list or map of one that {@link #isACommonIterator}. */
  @Inline
  static @Nullable Object walkedBy(Object iterator) {
    return iterator.getClass() == LIST_ITERATOR
        ? MEMORY.getReference(iterator, ITS_LIST)
        : MEMORY.getReference(iterator, ITS_TABLE);
  }

  /** Those never have a stamp of their own. */
  @Inline
  static boolean isACommonIterator(Object iterator) {
    Class<?> type = iterator.getClass();
    return type == LIST_ITERATOR
        || type == KEY_ITERATOR
        || type == VALUE_ITERATOR
        || type == ENTRY_ITERATOR;
  }

  @Inline
  public static @Nullable Object ofABuffer(@Nullable Object receiver) {
    return wrapped(receiver, HEAP_BUFFER, ITS_ARRAY);
  }

  @Inline
  private static @Nullable Object wrapped(@Nullable Object receiver, Class<?> type, long link) {
    return receiver != null && receiver.getClass() == type && !mayBeStamped(receiver)
        ? MEMORY.getReference(receiver, link)
        : null;
  }

  /** As {@link #stampIfOwn}, if it is the commonest kind of container. */
  @Inline
  static boolean stampIfAnOwnList(Object contents, int site) {
    return contents.getClass() == ArrayList.class
        && stampIfOwn(contents, ((ArrayList<?>) contents).isEmpty() ? BEGAN_EMPTY : 0, false, site);
  }

  /** Whether it is a text or a boxed number, which nothing writes to. */
  @Inline
  protected static boolean isAValue(Object value) {
    return value instanceof String
        || value instanceof Integer
        || value instanceof Long
        || value instanceof Double
        || value instanceof Boolean;
  }

  /** Call it before any code is woven. */
  protected static void knowAsPlain(Class<?> type, long link) {
    int slot = slotOf(type);
    LINKS[slot] = (int) link;
    CLASSES[slot] = type;
  }

  /** Its own, or an empty one. */
  private static int slotOf(Class<?> type) {
    int slot = System.identityHashCode(type) & (SLOTS - 1);
    while (CLASSES[slot] != type && CLASSES[slot] != null) {
      slot = (slot + 1) & (SLOTS - 1);
    }
    return slot;
  }

  /** Whether to look a key up moves it to the end. */
  @Inline
  protected static boolean ordersByUse(Object holder) {
    return holder instanceof LinkedHashMap && MEMORY.getBoolean(holder, ACCESS_ORDER);
  }

  /** False also if it cannot tell, or if a read changes the container. */
  protected static boolean isPlain(Object holder) {
    for (Object each = holder; each != null; ) {
      int slot = slotOf(each.getClass());
      if (CLASSES[slot] == null || !isReadableByKey(each) || ordersByUse(each)) {
        return false;
      }
      each = LINKS[slot] < 0 ? null : rawReference(each, LINKS[slot]);
    }
    return true;
  }
}
