package dev.pmesh.weaver.guava;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/**
 * Guava's event buses queue each event, and whoever posts hands on all that is waiting. So an event
 * waits together with its poster's custody.
 */
@AutoService(Weaving.class)
public final class GuavaEvents implements Weaving {
  private static final String BUS = "com.google.common.eventbus.";

  private record Posted(Object event, Custody poster) {}

  @Override
  public void declare(Weaver weaver) {
    for (String waiting :
        List.of("LegacyAsyncDispatcher$EventWithSubscriber", "PerThreadQueuedDispatcher$Event")) {
      weaver.advise(
          BUS + "Dispatcher$" + waiting, isConstructor().and(takesArguments(2)), Post.class);
    }
    weaver.advise(BUS + "Subscriber", named("dispatchEvent"), Dispatch.class);
  }

  static final class Post {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static Object enter(@Advice.Argument(0) Object event) {
      return new Posted(event, Custody.current());
    }
  }

  static final class Dispatch {
    /** Gives the event, and the scope that it needs if this thread is not its poster. */
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 0, index = 0))
    static @Nullable Object[] enter(@Advice.Argument(0) Object waiting) {
      if (!(waiting instanceof Posted posted)) {
        return new @Nullable Object[] {waiting, null};
      }
      Scope scope = isThisThreads(posted.poster) ? null : posted.poster.resume(Tenure.TASK);
      return new @Nullable Object[] {posted.event, scope};
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object[] entered) {
      OpensScope.exit(entered[1]);
    }

    private static boolean isThisThreads(Custody poster) {
      Custody here = Custody.current();
      return poster.hasZone()
          ? poster.or(here).hasZone()
          : !here.hasZone() && here.label().equals(poster.label());
    }
  }
}
