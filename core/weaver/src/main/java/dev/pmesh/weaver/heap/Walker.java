package dev.pmesh.weaver.heap;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Stands for a function to which a concurrent container shows its items. That may show what another
 * thread has put since the walk began, so the container's stamp is read for each. It is copied with
 * {@link Hooks}, and so passes for the JDK's on a stack.
 */
@SuppressWarnings({"unchecked", "FunctionalInterfaceClash"}) // It passes on what it is given.
final class Walker
    implements Consumer<Object>,
        UnaryOperator<Object>,
        Predicate<Object>,
        ToIntFunction<Object>,
        ToLongFunction<Object>,
        ToDoubleFunction<Object> {
  private final Object function;
  private final Object container;

  Walker(Object function, Object container) {
    this.function = function;
    this.container = container;
  }

  private Object next() {
    Hooks.readWrapperInJdk(container);
    return function;
  }

  @Override
  public void accept(Object item) {
    ((Consumer<Object>) next()).accept(item);
  }

  @Override
  public Object apply(Object item) {
    return ((Function<Object, Object>) next()).apply(item);
  }

  @Override
  public boolean test(Object item) {
    return ((Predicate<Object>) next()).test(item);
  }

  @Override
  public int applyAsInt(Object item) {
    return ((ToIntFunction<Object>) next()).applyAsInt(item);
  }

  @Override
  public long applyAsLong(Object item) {
    return ((ToLongFunction<Object>) next()).applyAsLong(item);
  }

  @Override
  public double applyAsDouble(Object item) {
    return ((ToDoubleFunction<Object>) next()).applyAsDouble(item);
  }
}
