package dev.pmesh.enforcer.carry;

import com.google.common.primitives.Primitives;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A number that changes when a value is changed in place. It looks into the application's objects
 * and the JDK's containers, nearest parts first, and calls no method of the application's.
 */
final class Fingerprint {
  /** Bounds the cost of a read from a cache, and ends a walk round a cycle. */
  private static final int MAX_PARTS = 512;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Going through a view may load what is behind it, or read a whole cache. */
  private static final List<String> VIEWS = List.of("java.util.Collections$Unmodifiable");

  private enum Kind {
    SCALAR,
    TEXT,
    ARRAY,
    COLLECTION,
    MAP,
    BOX,
    BEAN,
    OPAQUE
  }

  private record Shape(Kind kind, List<Field> fields, boolean changes) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          Kind kind = kindOf(type);
          if (kind != Kind.BEAN) {
            return new Shape(kind, List.of(), kind != Kind.SCALAR && kind != Kind.OPAQUE);
          }
          List<Field> fields =
              Members.instanceFields(type).stream().filter(Field::trySetAccessible).toList();
          return new Shape(kind, fields, !fields.stream().allMatch(Fingerprint::isConstant));
        }
      };

  private final Queue<Object> pending = new ArrayDeque<>();
  private int parts;
  private long hash;

  private Fingerprint() {}

  /** Whether a value of this class can change in a way that shows here. */
  static boolean canChange(Class<?> type) {
    return type != String.class && SHAPES.get(type).changes;
  }

  static long of(Object value) {
    Fingerprint print = new Fingerprint();
    try {
      for (Object next = value; next != null; next = print.pending.poll()) {
        print.open(next);
      }
      return print.hash;
    } catch (RuntimeException changedMeanwhile) {
      return System.nanoTime();
    }
  }

  private void open(Object value) {
    Shape shape = SHAPES.get(value.getClass());
    switch (shape.kind) {
      case TEXT -> mix(value instanceof Date ? value.hashCode() : value.toString().hashCode());
      case ARRAY -> {
        for (int i = 0; i < Array.getLength(value) && parts < MAX_PARTS; i++) {
          add(Array.get(value, i));
        }
      }
      case COLLECTION -> addAll((Collection<?>) value);
      case MAP -> {
        addAll(((Map<?, ?>) value).values());
        addAll(((Map<?, ?>) value).keySet());
      }
      case BOX ->
          add(
              value instanceof Optional<?> it
                  ? it.orElse(null)
                  : ((AtomicReference<?>) value).get());
      default -> shape.fields.forEach(field -> add(Profile.read(field, value)));
    }
  }

  private void addAll(Collection<?> items) {
    mix(items.size());
    for (var each = items.iterator(); parts < MAX_PARTS && each.hasNext(); ) {
      add(each.next());
    }
  }

  private void add(@Nullable Object part) {
    parts++;
    if (part == null) {
      mix(0);
      return;
    }
    Shape shape = SHAPES.get(part.getClass());
    mix(shape.kind == Kind.SCALAR ? part.hashCode() : System.identityHashCode(part));
    if (shape.changes && parts <= MAX_PARTS) {
      pending.add(part);
    }
  }

  private void mix(long more) {
    hash = (hash + more + 1) * MULTIPLIER;
  }

  private static boolean isScalar(Class<?> type) {
    return type == String.class
        || Primitives.unwrap(type).isPrimitive()
        || Enum.class.isAssignableFrom(type);
  }

  private static boolean isConstant(Field field) {
    return Modifier.isFinal(field.getModifiers()) && isScalar(field.getType());
  }

  private static Kind kindOf(Class<?> type) {
    if (isScalar(type)) {
      return Kind.SCALAR;
    }
    if (type.isArray()) {
      return Kind.ARRAY;
    }
    if (type.getClassLoader() != null) {
      return Author.of(type) == Author.APPLICATION ? Kind.BEAN : Kind.OPAQUE;
    }
    if (type == StringBuilder.class
        || type == StringBuffer.class
        || type == Date.class
        || type == AtomicBoolean.class
        || (Number.class.isAssignableFrom(type) && type.getPackageName().endsWith(".atomic"))) {
      return Kind.TEXT;
    }
    if (type == Optional.class || type == AtomicReference.class) {
      return Kind.BOX;
    }
    if (Author.isIn(type, VIEWS)) {
      return Kind.OPAQUE;
    }
    if (Map.class.isAssignableFrom(type)) {
      return Kind.MAP;
    }
    return Collection.class.isAssignableFrom(type) ? Kind.COLLECTION : Kind.OPAQUE;
  }
}
