package dev.pmesh.weaver.caches;

import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import net.bytebuddy.asm.Advice;

/** Gives a memoized function of Vavr's the label of the calls in which it has read data. */
@AutoService(Weaving.class)
public final class VavrFunctions implements Weaving {
  private static final int MAX_ARITY = 8;

  /** Like the function's own, but held until a new value has its label. */
  private static final Map<Object, Lock> LOCKS = new MapMaker().weakKeys().makeMap();

  private record Call(Object results, Lock lock, Scope scope) {}

  @Override
  public void declare(Weaver weaver) {
    for (int arity = 1; arity <= MAX_ARITY; arity++) {
      for (String kind : new String[] {"Function", "CheckedFunction"}) {
        weaver.advise("io.vavr." + kind + arity, nameStartsWith("lambda$memoized$"), Apply.class);
      }
    }
  }

  static final class Apply {
    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.AllArguments Object[] captured) {
      Object results =
          Arrays.stream(captured).filter(Map.class::isInstance).findFirst().orElse(captured);
      Lock lock = LOCKS.computeIfAbsent(results, first -> new ReentrantLock());
      lock.lock();
      return new Call(results, lock, Custody.current().resume(Tenure.CALLBACK));
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object entered) {
      Call call = (Call) entered;
      try (Scope scope = call.scope) {
        if (Custody.wasConsulted(scope)) {
          Mark.give(call.results);
        }
      } finally {
        call.lock.unlock();
      }
      Mark.takeOnThread(call.results, "a memoized value");
    }
  }
}
