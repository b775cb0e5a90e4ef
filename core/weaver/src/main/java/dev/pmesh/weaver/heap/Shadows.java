package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;

import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.PerClass;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * The field in which a woven class keeps the stamps of its own fields, so that they die with their
 * object. Reflection does not show it. A class that was loaded before the agent can gain none, and
 * uses {@link Cells}.
 */
final class Shadows {
  static final String TYPE = "L" + Code.OBJECT + ";";
  static final long NONE = -1;

  private static final PerClass<long[]> OFFSETS =
      new PerClass<>() {
        @Override
        protected long[] workOut(Class<?> type) {
          long[] above = type.getSuperclass() == null ? new long[0] : get(type.getSuperclass());
          long own = offsetIn(type);
          if (own == NONE) {
            return above;
          }
          long[] all = Arrays.copyOf(above, above.length + 1);
          all[above.length] = own;
          return all;
        }
      };

  private Shadows() {}

  static boolean isNeededBy(ClassNode type) {
    return type.fields.stream()
        .anyMatch(
            field ->
                (field.access & (ACC_STATIC | ACC_FINAL)) == 0
                    || FieldWeaver.isCaptured(field.name));
  }

  static void addTo(ClassNode type) {
    type.visitField(ACC_PRIVATE | ACC_TRANSIENT | ACC_SYNTHETIC, Linkage.NAME, TYPE, null, null);
  }

  static boolean isIn(ClassNode type) {
    return type.fields.stream().anyMatch(field -> field.name.equals(Linkage.NAME));
  }

  static long offsetIn(Class<?> type) {
    return Outline.of(type) == null ? NONE : Memory.LINKED.offset(type, Linkage.NAME);
  }

  /**
   * That of the class which declares a field, as the JVM finds it from the class that code names.
   */
  static long find(Class<?> ofHolder, String owner, String field) {
    boolean reached = false;
    for (Class<?> type = ofHolder; type != null; type = type.getSuperclass()) {
      reached |= Type.getInternalName(type).equals(owner);
      Outline own = reached ? Outline.of(type) : null;
      if (own != null && (own.fields().contains(field) || field.equals(FieldSite.CONSTRUCTED))) {
        return offsetIn(type);
      }
    }
    return NONE;
  }

  /** Those of a class and of its superclasses. */
  static long[] of(Class<?> type) {
    return OFFSETS.get(type);
  }

  static @Nullable Stamp read(Object holder, long shadow) {
    return (Stamp) Memory.LINKED.reference(holder, shadow);
  }

  @SuppressWarnings(
      "ReferenceEquality") // A stamp that a write does not raise stays the same object.
  static void write(Object holder, long shadow, Site site, Label label, long request) {
    Stamp old;
    Stamp raised;
    do {
      old = read(holder, shadow);
      raised = Stamp.raised(old, site, label, request);
    } while (raised != old && !Memory.LINKED.replace(holder, shadow, old, raised));
  }
}
