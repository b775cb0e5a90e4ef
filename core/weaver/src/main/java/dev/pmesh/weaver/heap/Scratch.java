package dev.pmesh.weaver.heap;

import dev.pmesh.weaver.runtime.Members;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The one way in which a stamp falls: a buffer or collection that is emptied for its next user. It
 * holds only for classes that no two threads may use at once, so no write can come in between.
 */
final class Scratch {
  private static final Map<Class<?>, Long> SIZES =
      Stream.<Class<?>>of(
              ArrayList.class,
              HashMap.class,
              LinkedHashMap.class,
              StringBuilder.class,
              ByteArrayOutputStream.class)
          .collect(Collectors.toUnmodifiableMap(type -> type, type -> offset(type, "size|count")));

  private static final long HEAD = offset(ArrayDeque.class, "head");
  private static final long TAIL = offset(ArrayDeque.class, "tail");

  private Scratch() {}

  static boolean includes(Class<?> type) {
    return type == ArrayDeque.class || SIZES.containsKey(type);
  }

  /** The field that counts its contents, or less than zero. */
  static long sizeOf(Class<?> type) {
    return SIZES.getOrDefault(type, -1L);
  }

  /** Before a labelled write. */
  static void noteIfEmpty(Object holder, Site site) {
    if (!HeaderStamps.isOwn(holder, site) && isEmpty(holder) && Stamps.ofAll(holder) == null) {
      Cells.of(holder).beganEmpty = true;
    }
  }

  /** To empty what others had filled is a write like any other, unless public code does it. */
  static void forgetIfEmpty(Object holder) {
    if (!Memory.LINKED.isHashed(holder) || !isEmpty(holder)) {
      return;
    }
    boolean isPublic = Actor.labelOfWrites() == null;
    HeaderStamps.forget(holder, isPublic);
    Cell cell = Cells.find(holder);
    if (cell != null && (cell.beganEmpty || isPublic)) {
      cell.forgetContents();
    }
  }

  /** It calls no method of the object, which may be a test's spy. */
  static boolean isEmpty(Object holder) {
    if (holder.getClass() == ArrayDeque.class) {
      return Memory.LINKED.number(holder, HEAD) == Memory.LINKED.number(holder, TAIL);
    }
    Long size = SIZES.get(holder.getClass());
    return size != null && Memory.LINKED.number(holder, size) == 0;
  }

  private static long offset(Class<?> type, String names) {
    return Members.instanceFields(type).stream()
        .filter(field -> field.getName().matches(names))
        .mapToLong(Memory.LINKED::offset)
        .findFirst()
        .orElseThrow();
  }
}
