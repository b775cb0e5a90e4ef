package dev.pmesh.weaver.heap;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * A {@code StableValue} is stamped from inside, which also covers the suppliers, functions, lists
 * and maps that are built on it. As with any memoizer, a value that was worked out without reading
 * data has no label.
 */
@AutoService(Weaving.class)
public final class StableValues implements Weaving {
  private static final String VALUE = "jdk.internal.lang.stable.StableValueImpl";
  private static final Site SITE =
      new Site(new Site.Position("java/lang/StableValue", "set", 0), "a stable value", VALUE);

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(VALUE, named("trySet"), Store.class);
    weaver.intercept(VALUE, named("orElseSetSlowPath"), "get", WorkOut.class);
    weaver.advise(VALUE, named("orElseSetSlowPath"), Read.class);
    weaver.advise(VALUE, named("wrappedContentsAcquire"), Read.class);
  }

  static final class Store {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object holder,
        @Advice.FieldValue("contents") @Nullable Object present,
        @Advice.Argument(0) @Nullable Object value) {
      if (present == null && !(value instanceof Sealed)) {
        Stamps.write(holder, SITE);
      }
    }

    /** One that came too late has learnt that. */
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object holder) {
      Read.exit(holder);
    }
  }

  static final class WorkOut {
    static @Nullable Object intercept(Object supplier, Object holder, MethodHandle get)
        throws Throwable {
      long reads = Custody.reads();
      Object value = get.invoke(supplier);
      if (Custody.reads() != reads && !(value instanceof Sealed)) {
        Stamps.write(holder, SITE);
      }
      return value;
    }
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object holder) {
      Actor.take(Stamps.inTheTable(holder));
    }
  }
}
