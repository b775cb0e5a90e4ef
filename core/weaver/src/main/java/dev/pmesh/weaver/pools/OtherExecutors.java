package dev.pmesh.weaver.pools;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.reactive.StreamTimers;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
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

  private static final String THREAD_PER_TASK =
      "reactor.core.scheduler.BoundedElasticThreadPerTaskScheduler";

  /**
   * A task of {@code boundedElastic} on virtual threads, which has no pool of the JDK's under it.
   */
  private static final String REACTORS_TASK = THREAD_PER_TASK + "$SchedulerTask";

  /** The awaited tasks whose handle is a number, as Vert.x's is, by their executor and that. */
  private static final Map<Object, Errand> TIMERS = new MapMaker().weakValues().makeMap();

  /** How the handle that a library gives for a task tells that it was cancelled. */
  private static final ClassValue<Optional<Members>> CANCELLED =
      new ClassValue<>() {
        @Override
        protected Optional<Members> computeValue(Class<?> handle) {
          return Arrays.stream(handle.getMethods())
              .filter(method -> !method.isDefault() && method.trySetAccessible())
              .map(Method::getName)
              .filter(name -> name.equals("isCancelled") || name.equals("isDisposed"))
              .findFirst()
              .map(Members::new);
        }
      };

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
            name -> Author.isOursOrPlumbing(name) || Family.POOL_WRAPPERS.has(name),
            Pattern.compile(HANDS_IN).asMatchPredicate());
    weaver.advise(kind, isPublic().and(not(isStatic())).and(nameMatches(HANDS_IN)), HandIn.class);
    weaver.advise(
        kind, isPublic().and(not(isStatic())).and(named("shutdownNow")), Closings.Stop.class);
    weaver.advise(
        kind,
        not(isStatic()).and(named("cancelTimer")).and(takesArguments(long.class)),
        CancelTimer.class);
    // Behind the executor of the gRPC adapter's event loop.
    weaver.advise(
        "io.grpc.netty.shaded.io.netty.util.concurrent.AbstractEventExecutorGroup",
        nameMatches(HANDS_IN),
        HandIn.class);
    weaver.advise(
        THREAD_PER_TASK + "$SequentialThreadPerTaskExecutor",
        named("shutdown"),
        Closings.Stop.class);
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
    static void exit(
        @Advice.This Object task,
        @Advice.FieldValue("holder") Object executor,
        @Advice.FieldValue("fixedRatePeriod") long period) {
      boolean periodic = period >= 0;
      Custody custody = periodic ? Custody.current().withoutZone() : Custody.current();
      Ticket ticket = new Ticket(custody, periodic, 1);
      boolean awaited = !periodic || StreamTimers.isSetByAwaitedWork();
      Mark.enqueue(task, awaited ? ticket.handedTo(executor, task) : ticket);
    }
  }

  /** A worker also disposes of a task that it rejects. */
  static final class DisposeInReactor {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object task) {
      Ticket.withErrand(task, Errand::callOff);
    }
  }

  static final class CancelTimer {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object executor, @Advice.Argument(0) long id) {
      Errand errand = TIMERS.remove(List.of(System.identityHashCode(executor), id));
      if (errand != null) {
        errand.callOff();
      }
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
      for (int i = 0; i < arguments.length; i++) {
        Object task = arguments[i];
        if (task == null || Author.of(executor.getClass()) == Author.APPLICATION) {
          continue;
        }
        if (task instanceof FutureTask) {
          Mark mark = Mark.find(task);
          if (mark == null || mark.ticket() == null) {
            Ticket.attach(executor, task);
          }
        } else if (isATask(task, i == 0 ? parameters : "")) {
          Class<?> type = task.getClass();
          boolean periodic = method.contains("Fixed") || method.contains("Periodic");
          Carrier carrier =
              new Carrier(
                  task, new Ticket(Custody.current(), periodic, 1).handedTo(executor, task));
          arguments[i] = Proxy.newProxyInstance(type.getClassLoader(), FACES.get(type), carrier);
        }
      }
      return arguments;
    }

    /** Only a run would end the wait for a task that the library turns down or cancels. */
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object executor,
        @Advice.Enter @Nullable Object[] arguments,
        @Advice.Return(typing = DYNAMIC) @Nullable Object handle,
        @Advice.Thrown @Nullable Throwable rejection) {
      for (Object task : arguments) {
        Errand errand = Carrier.errandOf(task);
        if (errand == null) {
          continue;
        }
        if (rejection != null && executor instanceof ExecutorService pool && pool.isShutdown()) {
          errand.drop();
        } else if (rejection != null) {
          errand.callOff();
        } else if (handle instanceof Long id) {
          TIMERS.put(List.of(System.identityHashCode(executor), id), errand);
        } else if (handle != null) {
          CANCELLED
              .get(handle.getClass())
              .ifPresent(
                  cancelled -> errand.callOffWhen(() -> Boolean.TRUE.equals(cancelled.of(handle))));
        }
      }
    }

    /** One that the library can know only by its interfaces. */
    private static boolean isATask(Object argument, String parameters) {
      Class<?> type = argument.getClass();
      return Author.of(type) == Author.APPLICATION
          && !Proxy.isProxyClass(type)
          && (type.isSynthetic()
              || (type.isAnonymousClass() && type.getInterfaces().length == 1)
              || parameters.startsWith("(java.lang.Runnable")
              || parameters.startsWith("(java.util.concurrent.Callable"));
    }
  }

  private record Carrier(Object task, Ticket ticket) implements InvocationHandler {
    static @Nullable Errand errandOf(@Nullable Object task) {
      return task instanceof Proxy && Proxy.getInvocationHandler(task) instanceof Carrier carrier
          ? carrier.ticket.custody().errand()
          : null;
    }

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
