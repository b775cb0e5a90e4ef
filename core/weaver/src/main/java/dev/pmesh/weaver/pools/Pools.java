package dev.pmesh.weaver.pools;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.futures.Stages;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TimerTask;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/** Runs each task of the JDK's pools and timers under the custody of the code that handed it in. */
@AutoService(Weaving.class)
public final class Pools implements Weaving {
  static final String POOL = "java.util.concurrent.ThreadPoolExecutor";
  static final String SCHEDULER = "java.util.concurrent.ScheduledThreadPoolExecutor";
  public static final String GUAVA_TASK =
      "com.google.common.util.concurrent.TrustedListenableFutureTask";
  private static final String FORK_JOIN = "java.util.concurrent.ForkJoin";

  @Override
  public void declare(Weaver weaver) {
    weaver.open(Profile.ADAPTERS);
    weaver.advise(POOL, named("addWorker"), FirstWorker.class);
    weaver.advise(POOL, named("execute"), Execute.class);
    weaver.advise(POOL, named("reject"), Reject.class);
    weaver.advise(POOL, named("remove"), Remove.class);
    weaver.advise(POOL, named("drainQueue"), Drain.class);
    weaver.advise(POOL, named("getTask"), NextTask.class);
    weaver.advise(POOL + "$Worker", named("run"), FirstTask.class);
    weaver.advise(SCHEDULER, named("delayedExecute"), Delay.class);
    weaver.advise("java.util.concurrent.FutureTask", namedOneOf("run", "runAndReset"), Run.class);
    weaver.advise(
        "com.google.common.util.concurrent.SequentialExecutor", named("execute"), Wrap.class);

    weaver.advise(GUAVA_TASK, named("run"), Run.class);
    weaver.advise(FORK_JOIN + "Task", named("fork"), Fork.class);
    weaver.advise(FORK_JOIN + "Task", named("doExec"), Run.class);
    weaver.advise(FORK_JOIN + "Pool", named("externalSubmit"), Submit.class);
    weaver.adviseIfPresent(FORK_JOIN + "Pool", named("poolSubmit"), PoolSubmit.class);
    weaver.advise(
        "java.util.concurrent.DelayScheduler$ScheduledForkJoinTask",
        isConstructor(),
        DelayInForkJoin.class);

    weaver.advise("java.util.Timer", named("sched"), AddToTimer.class);
    weaver.advise("java.util.TimerTask", named("cancel"), CancelInTimer.class);
    weaver.advise("java.util.TaskQueue", namedOneOf("removeMin", "rescheduleMin"), Fire.class);
    weaver.advise("java.util.TaskQueue", named("isEmpty"), TimerLooks.class);
  }

  /** Whether the application has a name for the task's class, and so may look for it in a queue. */
  public static boolean isKnownByItsClass(Runnable task) {
    return !task.getClass().isSynthetic() && Author.of(task.getClass()) == Author.APPLICATION;
  }

  /**
   * A future, or a task of the application's, is queued as it is with its ticket beside it. Any
   * other is wrapped unless the pool would notice. So is one that is already waiting, as two
   * tickets beside one object would cost both runs their zone.
   */
  static final class Execute {
    private static final Set<Class<?>> BLIND_QUEUES =
        Set.of(
            LinkedBlockingQueue.class,
            ArrayBlockingQueue.class,
            SynchronousQueue.class,
            LinkedBlockingDeque.class,
            LinkedTransferQueue.class);

    private static final ClassValue<Boolean> LOOKS_AT_TASKS =
        new ClassValue<>() {
          @Override
          protected Boolean computeValue(Class<?> pool) {
            return pool != ThreadPoolExecutor.class
                && (get(pool.getSuperclass())
                    || Arrays.stream(pool.getDeclaredMethods())
                        .anyMatch(method -> method.getName().matches("(before|after)Execute")));
          }
        };

    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Runnable enter(
        @Advice.This Object pool,
        @Advice.FieldValue("workQueue") BlockingQueue<Runnable> queue,
        @Advice.Argument(0) @Nullable Runnable task) {
      if (task == null || Author.of(task.getClass()) == Author.PLUMBING) {
        Closings.handedTo(pool, Stages.errandOf(task));
        return task;
      }
      boolean unseen =
          BLIND_QUEUES.contains(queue.getClass()) && !LOOKS_AT_TASKS.get(pool.getClass());
      if (task instanceof Future || !(unseen || Profile.of(task.getClass()).bareLambda)) {
        Ticket.attach(pool, task);
        return task;
      }
      return Author.of(task.getClass()) == Author.APPLICATION
              && Mark.find(pool) != null
              && attachIfFirst(pool, task)
          ? task
          : CarriedTask.wrap(pool, task);
    }

    private static boolean attachIfFirst(Object pool, Runnable task) {
      Mark mark = Mark.of(task);
      synchronized (mark) {
        boolean first = mark.isFree();
        if (first) {
          Ticket.attach(pool, task);
        }
        return first;
      }
    }
  }

  /**
   * Marks a pool whose workers all start under the agent. An earlier one may be waiting in its old
   * code, which would redeem no ticket, so its tasks are wrapped.
   */
  static final class FirstWorker {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object pool, @Advice.FieldValue("largestPoolSize") int workers) {
      if (workers == 0) {
        Mark unused = Mark.of(pool);
      }
    }
  }

  static final class Wrap {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Runnable enter(@Advice.Argument(0) @Nullable Runnable task) {
      return CarriedTask.wrap(null, task);
    }
  }

  /** The handler gets the task itself. Unless it is the JDK's, it may queue it, ticket and all. */
  static final class Reject {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static Runnable enter(@Advice.Argument(0) Runnable queued) {
      if (queued instanceof CarriedTask carried) {
        Mark.enqueue(carried.task(), carried.ticket());
      }
      return CarriedTask.unwrap(queued);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Enter Runnable task,
        @Advice.This ThreadPoolExecutor pool,
        @Advice.Thrown @Nullable Throwable thrown) {
      Class<?> handler = pool.getRejectedExecutionHandler().getClass();
      boolean stock = handler.getNestHost() == ThreadPoolExecutor.class;
      if (pool.isShutdown() || handler == ThreadPoolExecutor.DiscardPolicy.class) {
        Ticket.withErrand(task, Errand::drop);
      } else if (stock || thrown != null) {
        Ticket.withErrand(task, Errand::callOff);
      }
      if (stock) {
        Ticket unused = Ticket.detach(task);
      }
    }
  }

  static final class Remove {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Runnable enter(
        @Advice.FieldValue("workQueue") BlockingQueue<Runnable> queue,
        @Advice.Argument(0) @Nullable Runnable task) {
      if (task != null && !(task instanceof FutureTask) && !(task instanceof CarriedTask)) {
        for (Runnable queued : queue) {
          if (task.equals(CarriedTask.unwrap(queued))) {
            return queued;
          }
        }
      }
      return task;
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This ThreadPoolExecutor pool,
        @Advice.Enter @Nullable Runnable task,
        @Advice.Return boolean removed) {
      if (removed) {
        // A pool that closes as a task comes in takes it out again.
        Ticket.withErrand(task, pool.isShutdown() ? Errand::drop : Errand::callOff);
        if (!(task instanceof Future) && !pool.isShutdown()) {
          Ticket unused = Ticket.detach(task);
        }
      }
    }
  }

  static final class CancelInTimer {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object task, @Advice.Return boolean stopped) {
      if (stopped) {
        Ticket.withErrand(task, Errand::callOff);
      }
    }
  }

  static final class Drain {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return List<Runnable> neverRun) {
      for (Runnable task : neverRun) {
        Custody.gainOrKeep(Ticket.labelOf(task), "a task that never ran");
      }
      neverRun.replaceAll(CarriedTask::unwrap);
    }
  }

  static final class NextTask {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      Shift.end();
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return @Nullable Runnable task) {
      if (!(task instanceof FutureTask)) {
        Shift.begin(task);
      }
    }
  }

  static final class FirstTask {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("firstTask") @Nullable Runnable task) {
      NextTask.exit(task);
    }
  }

  static final class Delay {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object pool, @Advice.Argument(0) RunnableScheduledFuture<?> task) {
      if (task.isPeriodic() || task.getDelay(TimeUnit.NANOSECONDS) > 0) {
        Ticket.attachForLater(pool, task, task.isPeriodic());
      } else {
        Ticket.attach(pool, task);
      }
    }
  }

  static final class Run extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object task) {
      return Ticket.redeem(task);
    }
  }

  static final class Fork {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object task) {
      Ticket.attach(ForkJoinTask.getPool(), task);
    }
  }

  static final class Submit {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object pool, @Advice.Argument(0) @Nullable Object task) {
      Ticket.attach(pool, task);
    }
  }

  static final class PoolSubmit {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object pool, @Advice.Argument(1) @Nullable Object task) {
      Ticket.attach(pool, task);
    }
  }

  static final class DelayInForkJoin {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object task,
        @Advice.FieldValue("pool") Object pool,
        @Advice.FieldValue("nextDelay") long period) {
      Ticket.attachForLater(pool, task, period != 0);
    }
  }

  static final class AddToTimer {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object pool,
        @Advice.Argument(0) @Nullable Object task,
        @Advice.Argument(2) long period) {
      Ticket.attachForLater(pool, task, period != 0);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Argument(0) @Nullable Object task, @Advice.Thrown @Nullable Throwable closed) {
      if (closed != null) {
        Ticket.withErrand(task, Errand::drop);
      }
    }
  }

  /** The timer's thread takes the first task off its queue, or moves it back, and then runs it. */
  static final class Fire {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("queue") TimerTask[] heap) {
      Shift.begin(heap[1]);
    }
  }

  static final class TimerLooks {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      if (Thread.currentThread().getClass().getName().equals("java.util.TimerThread")) {
        Shift.end();
      }
    }
  }
}
