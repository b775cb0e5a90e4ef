package dev.pmesh.weaver.pools;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Runs the application's tasks on any library's executor, event loop or timer as on the JDK's. A
 * task may be of any interface, so it is handed in behind a proxy.
 */
@AutoService(Weaving.class)
public final class OtherExecutors implements Weaving {
  private static final String HANDS_IN =
      "(lazyE|tryE|e)xecute(Blocking)?|submit|schedule\\w*|runOnContext|newTimeout|set(Timer|Periodic)";

  /** These pass each task on to one of the JDK's. */
  private static final List<String> WRAPPERS =
      List.of("com.google.common.", "org.springframework.");

  /**
   * A task of {@code boundedElastic} on virtual threads, which has no pool of the JDK's under it.
   */
  private static final String REACTORS_TASK =
      "reactor.core.scheduler.BoundedElasticThreadPerTaskScheduler$SchedulerTask";

  private static final ClassValue<Class<?>[]> FACES =
      new ClassValue<>() {
        @Override
        protected Class<?>[] computeValue(Class<?> task) {
          return TypeToken.of(task).getTypes().interfaces().rawTypes().stream()
              .filter(face -> !face.isSealed())
              .toArray(Class<?>[]::new);
        }
      };

  @Override
  public void declare(Weaver weaver) {
    Kind kind =
        new Kind(
            List.of(
                "Executor",
                "ExecutorGroup",
                "ExecutorService",
                "EventLoop",
                "ThreadPool",
                "Scheduler",
                "Timer",
                "Worker",
                "Vertx",
                "VertxImpl",
                "ContextBase",
                "ContextImpl",
                "ContextInternal"),
            name -> Author.isOursOrPlumbing(name) || WRAPPERS.stream().anyMatch(name::startsWith),
            Pattern.compile(HANDS_IN).asMatchPredicate());
    weaver.advise(kind, isPublic().and(not(isStatic())).and(nameMatches(HANDS_IN)), HandIn.class);
    // Behind the executor of the gRPC adapter's event loop.
    weaver.advise(
        "io.grpc.netty.shaded.io.netty.util.concurrent.AbstractEventExecutorGroup",
        nameMatches(HANDS_IN),
        HandIn.class);
    weaver.advise(REACTORS_TASK, isConstructor(), ScheduleInReactor.class);
    weaver.advise(REACTORS_TASK, named("run"), Pools.Run.class);
    weaver.advise(REACTORS_TASK, named("dispose"), DisposeInReactor.class);
  }

  /**
   * Gives the ticket that Reactor's task gets on a pool of the JDK's. It cannot come from the start
   * of the thread, which is often the work of the task before.
   */
  static final class ScheduleInReactor {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object task, @Advice.FieldValue("fixedRatePeriod") long period) {
      boolean periodic = period >= 0;
      Custody custody = periodic ? Custody.current().withoutZone() : Custody.current();
      Mark.of(task).enqueue(new Ticket(custody, periodic, 1).handedOn(task));
    }
  }

  /** A worker also disposes of a task that it rejects. */
  static final class DisposeInReactor {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object task) {
      Ticket.giveUp(task);
    }
  }

  static final class HandIn {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.AsScalar
    @Advice.AssignReturned.ToAllArguments(typing = DYNAMIC)
    static @Nullable Object[] enter(
        @Advice.This Object executor,
        @Advice.Origin("#m") String method,
        @Advice.Origin("#s") String parameters,
        @Advice.AllArguments @Nullable Object[] arguments) {
      boolean periodic = method.contains("Fixed") || method.contains("Periodic");
      for (int i = 0; i < arguments.length; i++) {
        Object task = arguments[i];
        if (task == null || Author.of(executor.getClass()) == Author.APPLICATION) {
          continue;
        }
        if (task instanceof FutureTask) {
          Mark mark = Mark.find(task);
          if (mark == null || mark.ticket() == null) {
            Ticket.attach(task, false);
          }
        } else if (isATask(task, i == 0 ? parameters : "")) {
          Class<?> type = task.getClass();
          Carrier carrier =
              new Carrier(task, new Ticket(Custody.current(), periodic, 1).handedOn(task));
          arguments[i] = Proxy.newProxyInstance(type.getClassLoader(), FACES.get(type), carrier);
        }
      }
      return arguments;
    }

    /** One that the library can know only by its interfaces. */
    private static boolean isATask(Object argument, String parameters) {
      Class<?> type = argument.getClass();
      return Author.of(type) == Author.APPLICATION
          && !Proxy.isProxyClass(type)
          && (type.isHidden()
              || (type.isAnonymousClass() && type.getInterfaces().length == 1)
              || parameters.startsWith("(java.lang.Runnable")
              || parameters.startsWith("(java.util.concurrent.Callable"));
    }
  }

  private record Carrier(Object task, Ticket ticket) implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
        throws Throwable {
      if (method.getDeclaringClass() == Object.class) {
        return switch (method.getName()) {
          case "equals" -> arguments != null && proxy == arguments[0];
          case "hashCode" -> System.identityHashCode(proxy);
          default -> task.getClass().getName();
        };
      }
      Label ofResult = Label.PUBLIC;
      try (Scope scope = ticket.open()) {
        method.trySetAccessible();
        Object result = method.invoke(task, arguments);
        ofResult = Profile.isBare(result) ? Custody.ofResults() : ofResult;
        return result;
      } catch (InvocationTargetException e) {
        throw e.getCause();
      } finally {
        // The library goes on to complete a future with it.
        Custody.gainOrKeep(ofResult, Futures.ORIGIN);
      }
    }
  }
}
