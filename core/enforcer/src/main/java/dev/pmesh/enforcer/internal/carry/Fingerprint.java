package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.Sets;
import com.google.common.primitives.Primitives;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.StringWriter;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A number that changes when a value is changed in place. It looks into the application's objects
 * and the JDK's containers, nearest parts first. A library's value gives its own hash code.
 */
final class Fingerprint {
  /** Past this many parts only shallow ones are opened, or a bean would lead to all the others. */
  private static final int NEAREST_PARTS = 512;

  /** Such as a collection in an item of a list. */
  private static final int SHALLOW = 2;

  private static final int MANY_PARTS = 10_000;
  private static final int PRIMITIVES_A_PART = 16;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Going through a view may load what is behind it, so the walk goes to that instead. */
  private static final String VIEW = "java.util.Collections$Unmodifiable";

  /** These cannot change, or would load or compute something to give their hash code. */
  private static final Pattern NOT_HASHED =
      Pattern.compile(
          ".*(Immutable|Proxy|Persistent|Lazy|[cC]ache).*|com\\.google\\.common\\..*\\$.*"
              + "|org\\.eclipse\\.persistence\\..*");

  private static final Set<Class<?>> TEXTS =
      Set.of(
          AtomicBoolean.class,
          ByteArrayOutputStream.class,
          CharArrayWriter.class,
          StringBuffer.class,
          StringBuilder.class,
          StringJoiner.class,
          StringWriter.class);

  private enum Kind {
    SCALAR,
    TEXT,
    HASHED,
    BYTES,
    PRIMITIVES,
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
              Members.instanceFields(type).stream()
                  .filter(Fingerprint::holdsContent)
                  .filter(Field::trySetAccessible)
                  .toList();
          return new Shape(
              kind,
              fields,
              extendsAContainer(type) || !fields.stream().allMatch(Fingerprint::isConstant));
        }
      };

  private final Queue<Object> pending = new ArrayDeque<>();
  private int parts;
  private long primitives;
  private int depth;
  private @Nullable Set<Object> seen;
  private long hash;

  private Fingerprint() {}

  /** Whether a value of this class can change in a way that shows here. */
  static boolean canChange(Class<?> type) {
    return type != String.class && SHAPES.get(type).changes;
  }

  /**
   * The outcome of one look.
   *
   * @param costly whether it took long enough to be worth sparing
   */
  record Look(long hash, boolean costly) {}

  static Look of(Object value) {
    Fingerprint print = new Fingerprint();
    try {
      for (print.pending.add(value); !print.pending.isEmpty(); ) {
        print.depth++;
        for (int left = print.pending.size(); left > 0; left--) {
          print.open(print.pending.remove());
        }
      }
      return new Look(print.hash, print.parts + print.primitives / PRIMITIVES_A_PART > MANY_PARTS);
    } catch (RuntimeException | StackOverflowError changedMeanwhileOrCyclic) {
      return new Look(System.nanoTime(), false);
    }
  }

  private void open(Object value) {
    Shape shape = SHAPES.get(value.getClass());
    switch (shape.kind) {
      case TEXT -> mix(value.toString().hashCode());
      case HASHED -> mix(value.hashCode());
      case BYTES -> mix(((ByteBuffer) value).duplicate().clear().hashCode());
      case PRIMITIVES -> {
        primitives += Array.getLength(value);
        mix(Arrays.deepHashCode(new Object[] {value}));
      }
      case ARRAY -> {
        Object[] items = (Object[]) value;
        for (int i = 0; i < items.length && isInReach(); i++) {
          add(items[i]);
        }
      }
      case COLLECTION -> addAll((Collection<?>) value);
      case MAP -> addAll((Map<?, ?>) value);
      case BOX ->
          add(
              value instanceof Optional<?> it
                  ? it.orElse(null)
                  : ((AtomicReference<?>) value).get());
      default -> {
        shape.fields.forEach(field -> add(Profile.read(field, value)));
        if (value instanceof Collection<?> items && extendsAContainer(value.getClass())) {
          addAll(items);
        } else if (value instanceof Map<?, ?> entries && extendsAContainer(value.getClass())) {
          addAll(entries);
        }
      }
    }
  }

  private void addAll(Map<?, ?> entries) {
    addAll(entries.values());
    addAll(entries.keySet());
  }

  private void addAll(Collection<?> items) {
    mix(items.size());
    for (var each = items.iterator(); isInReach() && each.hasNext(); ) {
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
    if (shape.changes && isWorthOpening(part)) {
      pending.add(part);
    }
  }

  private boolean isInReach() {
    return parts < NEAREST_PARTS || depth <= SHALLOW + 1;
  }

  private boolean isWorthOpening(Object part) {
    if (parts <= NEAREST_PARTS) {
      return true;
    }
    if (seen == null) {
      seen = Sets.newIdentityHashSet();
    }
    return depth <= SHALLOW && seen.add(part);
  }

  private void mix(long more) {
    hash = (hash + more + 1) * MULTIPLIER;
  }

  static boolean isScalar(Class<?> type) {
    return type == String.class
        || Primitives.unwrap(type).isPrimitive()
        || Enum.class.isAssignableFrom(type);
  }

  private static boolean isConstant(Field field) {
    return Modifier.isFinal(field.getModifiers()) && isScalar(field.getType());
  }

  /** The JDK's other fields are counters and views that a read may set. */
  private static boolean holdsContent(Field field) {
    Class<?> owner = field.getDeclaringClass();
    return owner.getClassLoader() != null
        || (owner.getName().startsWith(VIEW) && Modifier.isFinal(field.getModifiers()));
  }

  /** Whether the application's class keeps its items in a class of the JDK's. */
  private static boolean extendsAContainer(Class<?> type) {
    Class<?> above = type;
    while (above.getClassLoader() != null) {
      above = above.getSuperclass();
    }
    return above != type && above != Object.class && !Modifier.isAbstract(above.getModifiers());
  }

  private static boolean isALibrarysValue(Class<?> type) {
    try {
      return type.getMethod("hashCode").getDeclaringClass() != Object.class
          && !NOT_HASHED.matcher(type.getName()).matches()
          && !Members.instanceFields(type).stream().allMatch(Fingerprint::isConstant);
    } catch (NoSuchMethodException | LinkageError namesAnAbsentClass) {
      return false;
    }
  }

  private static Kind kindOf(Class<?> type) {
    if (isScalar(type)) {
      return Kind.SCALAR;
    }
    if (type.isArray()) {
      return type.getComponentType().isPrimitive() ? Kind.PRIMITIVES : Kind.ARRAY;
    }
    if (type.getClassLoader() != null) {
      return switch (Author.of(type)) {
        case APPLICATION -> Kind.BEAN;
        case LIBRARY -> {
          if (type.getName().endsWith("Builder")) {
            yield Kind.BEAN;
          }
          yield isALibrarysValue(type) ? Kind.HASHED : Kind.OPAQUE;
        }
        case PLUMBING -> Kind.OPAQUE;
      };
    }
    if (ByteBuffer.class.isAssignableFrom(type)) {
      return Kind.BYTES;
    }
    if (type == Date.class || type == BitSet.class) {
      return Kind.HASHED;
    }
    if (TEXTS.contains(type)
        || (Number.class.isAssignableFrom(type) && type.getPackageName().endsWith(".atomic"))) {
      return Kind.TEXT;
    }
    if (type == Optional.class || type == AtomicReference.class) {
      return Kind.BOX;
    }
    if (type.getName().startsWith(VIEW)) {
      return Kind.BEAN;
    }
    if (Map.class.isAssignableFrom(type)) {
      return Kind.MAP;
    }
    return Collection.class.isAssignableFrom(type) ? Kind.COLLECTION : Kind.OPAQUE;
  }
}
