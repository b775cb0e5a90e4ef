package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Members;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the label of a value that is about to be serialised, and runs none of its code. */
public final class SerialForm {
  private static final ClassValue<long[]> WRITTEN_FIELDS =
      new ClassValue<>() {
        @Override
        protected long[] computeValue(Class<?> type) {
          return Members.instanceFields(type).stream()
              .filter(SerialForm::mayBeWritten)
              .mapToLong(Memory.LINKED::offset)
              .toArray();
        }
      };

  private SerialForm() {}

  /** A library's collection writes its transient fields itself. */
  private static boolean mayBeWritten(Field field) {
    return !field.getType().isPrimitive()
        && (!Modifier.isTransient(field.getModifiers())
            || Outline.of(field.getDeclaringClass()) == null);
  }

  /** That of the stamps on the value and on all its parts. */
  public static Label labelOf(@Nullable Object value) {
    Label label = Label.PUBLIC;
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> pending = new ArrayList<>(Collections.singleton(value));
    while (!pending.isEmpty()) {
      Object part = pending.remove(pending.size() - 1);
      if (part == null || !isWritten(part) || !seen.add(part)) {
        continue;
      }
      for (Stamp stamp = Stamps.ofAll(part); stamp != null; stamp = stamp.next()) {
        label = Actor.isExempt(stamp.site()) ? label : label.join(stamp.label());
      }
      if (part instanceof Object[] items) {
        Collections.addAll(pending, items);
      }
      for (long offset : WRITTEN_FIELDS.get(part.getClass())) {
        pending.add(Memory.LINKED.reference(part, offset));
      }
    }
    return label;
  }

  /** The nodes of a collection are not serialisable, and lead to its items. */
  private static boolean isWritten(Object part) {
    return !(part instanceof String || part instanceof Class || part instanceof Enum)
        && (part instanceof Serializable
            || part instanceof Map.Entry
            || Serializable.class.isAssignableFrom(part.getClass().getNestHost()));
  }
}
