package dev.pmesh.weaver.heap;

import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Wraps a function whose result a container stores, as in {@code computeIfAbsent}. The function may
 * raise its zone, and another thread may read the result before the call returns. So the stamp is
 * set between the function and the store.
 */
final class Callbacks {
  private static final Pattern STORES_ITS_RESULT =
      Pattern.compile(
          "compute(IfAbsent|IfPresent)?|merge|replaceAll|getAnd(Update|Accumulate)|(update|accumulate)AndGet");

  /** By the internal name of the function's type. */
  private static final Map<String, Wrapper> WRAPPERS = wrappers();

  /** Makes a function of one type that runs a step before the given one, and a step after. */
  interface Wrapper {
    Object wrap(Object function, Around around);
  }

  private Callbacks() {}

  @SuppressWarnings("unchecked") // They pass on what they are given.
  private static Map<String, Wrapper> wrappers() {
    Wrapper unary =
        (f, around) ->
            (UnaryOperator<Object>) a -> around.get(() -> ((Function<Object, Object>) f).apply(a));
    Wrapper binary =
        (f, around) ->
            (BinaryOperator<Object>)
                (a, b) -> around.get(() -> ((BiFunction<Object, Object, Object>) f).apply(a, b));
    return Map.of(
        Type.getInternalName(Function.class),
        unary,
        Type.getInternalName(UnaryOperator.class),
        unary,
        Type.getInternalName(BiFunction.class),
        binary,
        Type.getInternalName(BinaryOperator.class),
        binary,
        Type.getInternalName(IntUnaryOperator.class),
        (f, around) ->
            (IntUnaryOperator) a -> around.get(() -> ((IntUnaryOperator) f).applyAsInt(a)),
        Type.getInternalName(LongUnaryOperator.class),
        (f, around) ->
            (LongUnaryOperator) a -> around.get(() -> ((LongUnaryOperator) f).applyAsLong(a)),
        Type.getInternalName(IntBinaryOperator.class),
        (f, around) ->
            (IntBinaryOperator)
                (a, b) -> around.get(() -> ((IntBinaryOperator) f).applyAsInt(a, b)),
        Type.getInternalName(LongBinaryOperator.class),
        (f, around) ->
            (LongBinaryOperator)
                (a, b) -> around.get(() -> ((LongBinaryOperator) f).applyAsLong(a, b)));
  }

  /** Null unless the method's last argument is such a function. */
  static @Nullable Wrapper wrapperFor(MethodInsnNode call) {
    Type[] arguments = Type.getArgumentTypes(call.desc);
    return arguments.length > 0 && STORES_ITS_RESULT.matcher(call.name).matches()
        ? WRAPPERS.get(arguments[arguments.length - 1].getInternalName())
        : null;
  }

  record Around(Runnable first, Runnable last) {
    <T> T get(Supplier<T> function) {
      first.run();
      T value = function.get();
      last.run();
      return value;
    }
  }

  /** For a supplier of what a stream collects into, which may be shared. */
  static Supplier<Object> stampingItsResult(Supplier<?> supplier, Site site) {
    return () -> {
      Object container = supplier.get();
      stampAResult(container, site);
      return container;
    };
  }

  static void stampAResult(Object container, Site site) {
    if (Actor.labelOfWrites() == null
        || (container instanceof Object[] array && array.length == 0)) {
      return;
    }
    Backing.writeThrough(container, site);
    // To group into a map adds to the groups that it has already.
    if (container instanceof Map<?, ?> groups) {
      for (Object group : groups.values()) {
        if (group != null && Backing.of(group.getClass()).isContainer()) {
          Backing.writeThrough(group, site);
        }
      }
    }
  }
}
