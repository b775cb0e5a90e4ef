package dev.pmesh.weaver.heap;

/**
 * Tells that one of the JDK's commonest containers has no stamp, from its headers and two cache
 * lines that all barriers share. It is copied with {@link Hooks}.
 */
abstract class PlainObjects extends RawObjects {
  private static final int MAX_CLASSES = 16;
  private static final Class<?>[] CLASSES = new Class<?>[MAX_CLASSES];

  /** For each class, where it has the object that it wraps, or less than zero. */
  private static final int[] LINKS = new int[MAX_CLASSES];

  /** Call it before any code is woven. */
  protected static void knowAsPlain(int position, Class<?> type, long link) {
    LINKS[position] = (int) link;
    CLASSES[position] = type;
  }

  /** False also if it cannot tell. */
  protected static boolean isPlain(Object holder) {
    Class<?> type = holder.getClass();
    for (int i = 0; i < MAX_CLASSES; i++) {
      if (CLASSES[i] == type) {
        Object wrapped = LINKS[i] < 0 ? null : rawReference(holder, LINKS[i]);
        return !mayBeStamped(holder) && (wrapped == null || isPlain(wrapped));
      }
    }
    return false;
  }
}
