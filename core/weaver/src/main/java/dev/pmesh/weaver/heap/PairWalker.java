package dev.pmesh.weaver.heap;

import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToIntBiFunction;
import java.util.function.ToLongBiFunction;

/** As {@link Walker}, for a function of two. No class can be both kinds of function. */
@SuppressWarnings({"unchecked", "FunctionalInterfaceClash"}) // It passes on what it is given.
final class PairWalker
    implements BiConsumer<Object, Object>,
        BiFunction<Object, Object, Object>,
        ToIntBiFunction<Object, Object>,
        ToLongBiFunction<Object, Object>,
        ToDoubleBiFunction<Object, Object> {
  private final Object function;
  private final Object container;

  PairWalker(Object function, Object container) {
    this.function = function;
    this.container = container;
  }

  private Object next() {
    Hooks.readWrapperInJdk(container);
    return function;
  }

  @Override
  public void accept(Object one, Object other) {
    ((BiConsumer<Object, Object>) next()).accept(one, other);
  }

  @Override
  public Object apply(Object one, Object other) {
    return ((BiFunction<Object, Object, Object>) next()).apply(one, other);
  }

  @Override
  public int applyAsInt(Object one, Object other) {
    return ((ToIntBiFunction<Object, Object>) next()).applyAsInt(one, other);
  }

  @Override
  public long applyAsLong(Object one, Object other) {
    return ((ToLongBiFunction<Object, Object>) next()).applyAsLong(one, other);
  }

  @Override
  public double applyAsDouble(Object one, Object other) {
    return ((ToDoubleBiFunction<Object, Object>) next()).applyAsDouble(one, other);
  }
}
