package dev.pmesh.weaver.heap;

import java.util.LinkedHashMap;

/**
 * Tells that one of the JDK's commonest containers has no stamp, from its headers and two cache
 * lines that all barriers share. It is copied with {@link Hooks}.
 */
abstract class PlainObjects extends RawObjects {
  private static final int MAX_CLASSES = 16;
  private static final Class<?>[] CLASSES = new Class<?>[MAX_CLASSES];

  /** For each class, where it has the object that it wraps, or less than zero. */
  private static final int[] LINKS = new int[MAX_CLASSES];

  private static final long ACCESS_ORDER = rawOffset(LinkedHashMap.class, "accessOrder");

  /** Call it before any code is woven. */
  protected static void knowAsPlain(int position, Class<?> type, long link) {
    LINKS[position] = (int) link;
    CLASSES[position] = type;
  }

  /** Whether to look a key up moves it to the end. */
  protected static boolean ordersByUse(Object holder) {
    return holder instanceof LinkedHashMap && rawBoolean(holder, ACCESS_ORDER);
  }

  /** False also if it cannot tell, or if a read changes the container. */
  protected static boolean isPlain(Object holder) {
    Class<?> type = holder.getClass();
    for (int i = 0; i < MAX_CLASSES; i++) {
      if (CLASSES[i] == type) {
        Object wrapped = LINKS[i] < 0 ? null : rawReference(holder, LINKS[i]);
        return !mayBeStamped(holder)
            && !ordersByUse(holder)
            && (wrapped == null || isPlain(wrapped));
      }
    }
    return false;
  }
}
