package dev.pmesh.weaver.caches;

import com.google.common.collect.Sets;
import com.google.common.primitives.Primitives;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.runtime.Members;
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
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A number that changes when a value is changed in place. It looks into the application's objects
 * and the JDK's containers, to any depth. A library's value gives its own hash code, or is opened
 * if it is plain data.
 */
public final class Fingerprint {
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

  /** The field for the value in each class of future. Guava has moved its own. */
  private static final Map<String, String> FUTURES =
      Map.of(
          "java.util.concurrent.CompletableFuture", "result",
          "java.util.concurrent.FutureTask", "outcome",
          "com.google.common.util.concurrent.AbstractFuture", "value",
          "com.google.common.util.concurrent.AbstractFutureState", "valueField",
          "com.google.common.util.concurrent.ImmediateFuture", "value");

  /**
   * An entity's parts that are loaded at first use, and the fields in which they then keep what was
   * loaded. Their methods would load it.
   */
  private static final Pattern LAZY_PARTS =
      Pattern.compile(
          "org\\.hibernate\\.(collection\\..*Persistent\\w+|proxy\\.AbstractLazyInitializer)"
              + "|org\\.eclipse\\.persistence\\.(internal\\.)?indirection\\..*");

  private static final Set<String> LOADED =
      Set.of(
          "array",
          "bag",
          "collection",
          "delegate",
          "list",
          "map",
          "set",
          "target",
          "value",
          "valueHolder",
          "values",
          "operationQueue");

  /** A logger leads to all others of the process, which come and go. */
  private static final Set<String> LOGGERS =
      Set.of(
          "org.apache.commons.logging.Log",
          "org.apache.logging.log4j.Logger",
          "org.jboss.logging.BasicLogger",
          "org.slf4j.Logger");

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
    ENTRY,
    FUTURE,
    LAZY,
    BEAN,
    OPAQUE
  }

  private record Shape(Kind kind, List<Field> fields, boolean changes) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          Kind kind = kindOf(type);
          if (kind == Kind.FUTURE) {
            return new Shape(kind, outcomeFields(type), true);
          }
          if (kind == Kind.LAZY) {
            return new Shape(kind, lazyFields(type), true);
          }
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
    print.pending.add(value);
    return print.finish();
  }

  /** What {@link #of} gives for a future once it has this value. */
  static Look ofOutcome(Object value) {
    Fingerprint print = new Fingerprint();
    print.addOutcome(value);
    return print.finish();
  }

  /** A future's value, read without taking it. Null if it has none. */
  static @Nullable Object outcome(Object future) {
    for (Field field : SHAPES.get(future.getClass()).fields) {
      Object value = Profile.read(field, future);
      // The futures keep a failure, and the like, in classes of their own.
      if (value != null && !FUTURES.containsKey(value.getClass().getNestHost().getName())) {
        return value;
      }
    }
    return null;
  }

  private Look finish() {
    try {
      while (!pending.isEmpty()) {
        open(pending.remove());
      }
      return new Look(hash, parts + primitives / PRIMITIVES_A_PART > MANY_PARTS);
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
        for (Object item : (Object[]) value) {
          add(item);
        }
      }
      case LAZY -> shape.fields.forEach(field -> add(Profile.read(field, value)));
      case FUTURE -> addOutcome(outcome(value));
      case COLLECTION -> addAll((Collection<?>) value);
      case MAP -> addAll((Map<?, ?>) value);
      case ENTRY -> {
        add(((Map.Entry<?, ?>) value).getKey());
        add(((Map.Entry<?, ?>) value).getValue());
      }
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
    for (Object item : items) {
      add(item);
    }
  }

  private void add(@Nullable Object part) {
    parts++;
    if (part == null) {
      mix(0);
      return;
    }
    Shape shape = SHAPES.get(part.getClass());
    // Null, 0, 0L and "" have one hash code.
    mix(part.getClass().hashCode());
    if (part instanceof Long wide) {
      mix(wide);
    } else {
      mix(shape.kind == Kind.SCALAR ? part.hashCode() : System.identityHashCode(part));
    }
    if (shape.changes && isWorthOpening(part)) {
      pending.add(part);
    }
  }

  /** To get a value that cannot change is no change. That value has the future's own label. */
  private void addOutcome(@Nullable Object value) {
    if (value != null && canChange(value.getClass())) {
      add(value);
    }
  }

  private boolean isWorthOpening(Object part) {
    if (seen == null) {
      seen = Sets.newIdentityHashSet();
    }
    return seen.add(part);
  }

  private void mix(long more) {
    hash = (hash + more + 1) * MULTIPLIER;
  }

  public static boolean isScalar(Class<?> type) {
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

  /**
   * Whether a library's object is a holder of data, such as a document or a row. One that is closed
   * after use, or has parts that are made for many threads, is machinery that changes by itself.
   */
  private static boolean isPlainData(Class<?> type) {
    try {
      List<Field> fields = Members.instanceFields(type);
      return !AutoCloseable.class.isAssignableFrom(type)
          && !type.isHidden()
          && !isALogger(type)
          && !NOT_HASHED.matcher(type.getName()).matches()
          && fields.stream().noneMatch(Fingerprint::isOfMachinery);
    } catch (LinkageError namesAnAbsentClass) {
      return false;
    }
  }

  private static boolean isALogger(@Nullable Class<?> type) {
    return type != null
        && (LOGGERS.contains(type.getName())
            || isALogger(type.getSuperclass())
            || Arrays.stream(type.getInterfaces()).anyMatch(Fingerprint::isALogger));
  }

  private static boolean isOfMachinery(Field field) {
    Class<?> type = field.getType();
    return Modifier.isVolatile(field.getModifiers())
        || type.getPackageName().startsWith("java.util.concurrent")
        || AutoCloseable.class.isAssignableFrom(type)
        || Thread.class.isAssignableFrom(type)
        || ThreadLocal.class.isAssignableFrom(type)
        || ClassLoader.class.isAssignableFrom(type);
  }

  private static List<Field> outcomeFields(Class<?> future) {
    return Members.instanceFields(future).stream()
        .filter(field -> field.getName().equals(FUTURES.get(field.getDeclaringClass().getName())))
        .filter(Field::trySetAccessible)
        .toList();
  }

  private static List<Field> lazyFields(Class<?> type) {
    return Members.instanceFields(type).stream()
        .filter(field -> LOADED.contains(field.getName()))
        .filter(field -> LAZY_PARTS.matcher(field.getDeclaringClass().getName()).matches())
        .filter(Field::trySetAccessible)
        .toList();
  }

  private static Kind kindOf(Class<?> type) {
    if (isScalar(type)) {
      return Kind.SCALAR;
    }
    if (Future.class.isAssignableFrom(type) && !outcomeFields(type).isEmpty()) {
      return Kind.FUTURE;
    }
    if (type.isArray()) {
      return type.getComponentType().isPrimitive() ? Kind.PRIMITIVES : Kind.ARRAY;
    }
    if (type.getClassLoader() != null) {
      return switch (Author.of(type)) {
        case APPLICATION -> Kind.BEAN;
        case LIBRARY -> {
          if (type.getName().matches("org\\.(hibernate|eclipse)\\..*")
              && !lazyFields(type).isEmpty()) {
            yield Kind.LAZY;
          }
          if (type.getName().endsWith("Builder")) {
            yield Kind.BEAN;
          }
          if (isALibrarysValue(type)) {
            yield Kind.HASHED;
          }
          yield isPlainData(type) ? Kind.BEAN : Kind.OPAQUE;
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
    if (Map.Entry.class.isAssignableFrom(type)) {
      return Kind.ENTRY;
    }
    // It has a label of its own, which a walk through it would give to the reader.
    if (Queue.class.isAssignableFrom(type) && type.getPackageName().equals(Profile.ADAPTERS)) {
      return Kind.OPAQUE;
    }
    if (Map.class.isAssignableFrom(type)) {
      return Kind.MAP;
    }
    return Collection.class.isAssignableFrom(type) ? Kind.COLLECTION : Kind.OPAQUE;
  }
}
