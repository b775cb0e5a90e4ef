package dev.pmesh.weaver.pools;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Tells an adapter of the tasks that a pool throws away, so that it does not take them for done.
 */
@AutoService(Weaving.class)
public final class Closings implements Weaving {
  private static final Map<Object, Awaited> BY_POOL = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    for (String pool : List.of("ThreadPoolExecutor", "ForkJoinPool")) {
      weaver.advise("java.util.concurrent." + pool, named("shutdownNow"), Stop.class);
    }
    weaver.advise("java.util.Timer", named("cancel"), Stop.class);
    weaver.advise(Pools.SCHEDULER, named("onShutdown"), CancelDelayed.class);
    weaver.advise(Pools.SCHEDULER, named("canRunInCurrentRunState"), TurnDown.class);
    weaver.intercept(
        Pools.POOL + "$DiscardOldestPolicy", named("rejectedExecution"), "poll", Displace.class);
  }

  static void handedTo(@Nullable Object pool, @Nullable Errand errand) {
    if (pool != null && errand != null) {
      BY_POOL.computeIfAbsent(pool, first -> new Awaited()).add(errand);
    }
  }

  /** One pool's errands. They are held weakly, since a task may refer to its pool. */
  private static final class Awaited {
    private static final int FEW = 64;

    private final List<WeakReference<Errand>> errands = new ArrayList<>();
    private int pruneAt = FEW;

    synchronized void add(Errand errand) {
      if (errands.size() >= pruneAt) {
        errands.removeIf(reference -> isOver(reference.get()));
        pruneAt = FEW + 2 * errands.size();
      }
      errands.add(new WeakReference<>(errand));
    }

    private static boolean isOver(@Nullable Errand errand) {
      return errand == null || errand.isOver();
    }

    synchronized void abandon() {
      errands.stream().map(WeakReference::get).filter(Objects::nonNull).forEach(Errand::abandon);
    }
  }

  static final class Stop {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object pool) {
      Awaited awaited = BY_POOL.get(pool);
      if (awaited != null) {
        awaited.abandon();
      }
    }

    /** For the tasks that came in meanwhile. */
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object pool) {
      enter(pool);
    }
  }

  static final class CancelDelayed {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This ScheduledThreadPoolExecutor pool) {
      for (Runnable queued : pool.getQueue()) {
        if (queued instanceof RunnableScheduledFuture<?> task && !outlives(pool, task)) {
          Ticket.withErrand(task, Errand::abandon);
        }
      }
    }

    private static boolean outlives(
        ScheduledThreadPoolExecutor pool, RunnableScheduledFuture<?> task) {
      return task.isPeriodic()
          ? pool.getContinueExistingPeriodicTasksAfterShutdownPolicy()
          : pool.getExecuteExistingDelayedTasksAfterShutdownPolicy()
              || task.getDelay(TimeUnit.NANOSECONDS) <= 0;
    }
  }

  static final class TurnDown {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Object task, @Advice.Return boolean mayRun) {
      if (!mayRun) {
        Ticket.withErrand(task, Errand::drop);
      }
    }
  }

  static final class Displace {
    static @Nullable Object intercept(Object queue, Object policy, MethodHandle poll)
        throws Throwable {
      Object oldest = poll.invoke(queue);
      Ticket.withErrand(oldest, Errand::drop);
      Ticket unused = Ticket.detach(oldest);
      return oldest;
    }
  }
}
