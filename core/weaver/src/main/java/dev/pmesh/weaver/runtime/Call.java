package dev.pmesh.weaver.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/** A kind of call to a queue or a future. {@link CallSites} has each such call say who makes it. */
public enum Call {
  /** It puts an item in, or completes the future. */
  GIVE,
  /** It gets an item or the outcome. */
  TAKE,
  /** It asks whether the future is done. */
  ASK,
  /** It gives to or takes from a queue, in a method that may have been handed that queue. */
  HELP;

  private static final class Bridge {
    static final MethodHandle CALLER = find("caller", Class.class, Object.class, int.class);
    static final MethodHandle FORGET = find("forget", void.class);
    static final MethodHandle INITIALISING = find("isAnyInitialising", boolean.class);

    static final Class<?> QUEUE =
        requireNonNull(Class.forName(Object.class.getModule(), Linker.QUEUE));

    private static MethodHandle find(String name, Class<?> result, Class<?>... parameters) {
      try {
        return MethodHandles.publicLookup()
            .findStatic(
                Class.forName(Linker.COPY, true, null),
                name,
                MethodType.methodType(result, parameters));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("another version of the agent is in this JVM", e);
      }
    }
  }

  /**
   * The class that is making this call on this thread. Null if the call came through reflection, a
   * method reference, or a method that was already running when the agent started.
   */
  @SuppressWarnings("EnumOrdinal") // It is never stored.
  public @Nullable Class<?> to(Object receiver) {
    try {
      return (Class<?>) Bridge.CALLER.invokeExact(receiver, ordinal());
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Whether a class initialiser, on any thread, is calling a class that has to do with futures. */
  public static boolean isAnyFromAnInitialiser() {
    try {
      return (boolean) Bridge.INITIALISING.invokeExact();
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static AssertionError unchecked(Throwable e) {
    Throwables.throwIfUnchecked(e);
    return new AssertionError(e);
  }

  /** Whether a guarded client has made the queue for itself. No other code ever has such a one. */
  public static boolean isAClientsOwn(Object queue) {
    return queue.getClass() == Bridge.QUEUE;
  }

  /** For advice on the called method. If that throws, its caller must not be taken for the next. */
  public static void ended(@Nullable Throwable thrown) {
    try {
      if (thrown != null) {
        Bridge.FORGET.invokeExact();
      }
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }
}
