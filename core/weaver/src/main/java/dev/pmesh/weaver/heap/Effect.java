package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/** What a call does to a receiver whose code has no barriers of its own. */
interface Effect {
  /**
   * The call is about to be made.
   *
   * @param first its first argument, or null if that is a primitive or there is none
   * @return what to tell of the rest of the call, if anything
   */
  @Nullable Effect before(Object receiver, @Nullable Object first, @Nullable Object last);

  /** Gives what to pass in place of a function whose result the receiver stores. */
  default Object callback(Object function, Object receiver, @Nullable Object first) {
    return function;
  }

  /** Null if no header can tell that the effect is needless. */
  default @Nullable Shortcut shortcut() {
    return null;
  }

  /** The call has returned. A primitive result is given as null. */
  default void after(Object receiver, @Nullable Object first, @Nullable Object result) {}
}
