package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The one way in which a stamp falls: a buffer or collection that is emptied for its next user. It
 * holds only for classes that no two threads may use at once, so no write can come in between.
 */
final class Scratch {
  private Scratch() {}

  /** Before a labelled write. */
  static void noteIfEmpty(Object holder) {
    if (Cells.find(holder) == null && isEmpty(holder)) {
      Cells.of(holder).beganEmpty = true;
    }
  }

  /** To empty what others had filled is a write like any other, unless public code does it. */
  static void forgetIfEmpty(Object holder) {
    Cell cell = Cells.find(holder);
    if (cell != null
        && isEmpty(holder)
        && (cell.beganEmpty || Actor.labelOfWrites(Custody.peekZone()) == null)) {
      cell.forgetContents();
    }
  }

  private static boolean isEmpty(Object holder) {
    Class<?> type = holder.getClass();
    if (type == ArrayList.class || type == ArrayDeque.class) {
      return ((Collection<?>) holder).isEmpty();
    }
    if (type == HashMap.class || type == LinkedHashMap.class) {
      return ((Map<?, ?>) holder).isEmpty();
    }
    return type == ByteArrayOutputStream.class
        ? ((ByteArrayOutputStream) holder).size() == 0
        : holder instanceof StringBuilder text && text.isEmpty();
  }
}
