package dev.pmesh.weaver.guava;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.caches.SharedValue;
import dev.pmesh.weaver.futures.Callback;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Keeps the label of a value that one of Guava's memoizing suppliers has computed. */
@AutoService(Weaving.class)
public final class Memoizers implements Weaving {
  private static final String ORIGIN = "a memoized value";

  @Override
  public void declare(Weaver weaver) {
    for (String kind : List.of("", "NonSerializable", "Expiring")) {
      String memoizer = "com.google.common.base.Suppliers$" + kind + "MemoizingSupplier";
      weaver.advise(memoizer, isConstructor(), Make.class);
      weaver.intercept(memoizer, named("get"), "get", Compute.class);
      weaver.advise(memoizer, namedOneOf("get", "toString"), Take.class);
    }
  }

  /** The supplier may have captured its maker's data. */
  static final class Make {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object memoizer, @Advice.Argument(0) Object supplier) {
      if (!Callback.isPlumbing(supplier) && !Callers.isInitialisingAClass()) {
        Mark.give(memoizer);
      }
    }
  }

  /**
   * A supplier that was made with no data and reads none gives a constant, such as a client or a
   * pattern. That must not take the label of whichever request first needs it.
   */
  static final class Compute {
    static Object intercept(Object supplier, Object memoizer, MethodHandle get) throws Throwable {
      if (Callback.isPlumbing(supplier)) {
        return get.invoke(supplier);
      }
      Mark.take(memoizer, ORIGIN);
      try (Scope scope = Custody.current().resume(Tenure.CALLBACK)) {
        Object value = get.invoke(supplier);
        if (Custody.wasConsulted(scope) || Mark.find(memoizer) != null) {
          Mark.give(memoizer);
        }
        return value;
      }
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object memoizer, @Advice.FieldValue("value") @Nullable Object value) {
      Mark.take(memoizer, ORIGIN);
      Label changes = SharedValue.hold(value);
      if (!Label.PUBLIC.covers(changes) && !Custody.covers(changes) && !Callers.isForPlumbing()) {
        Custody.gain(changes, ORIGIN);
      }
    }
  }
}
