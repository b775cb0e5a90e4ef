package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.policy.Label;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries zones where the agent does not: through executors that are not the JDK's, and into tasks
 * that outlive their request. A task runs in the zone that submitted it, or in none if there was
 * none, whatever an earlier task left on the thread.
 */
public final class Zones {
  private Zones() {}

  public static Executor executor(Executor executor) {
    return task -> execute(executor, task);
  }

  public static ExecutorService executorService(ExecutorService executor) {
    return new ZonedExecutorService(executor);
  }

  public static ScheduledExecutorService scheduler(ScheduledExecutorService scheduler) {
    return new ZonedScheduler(scheduler);
  }

  /** Threads for one task each. Not for a pool, whose threads would keep their first zone. */
  public static ThreadFactory threadPerTask(ThreadFactory threads) {
    return task -> threads.newThread(bind(Scope.boundZone(), task));
  }

  /** {@link CompletableFuture#supplyAsync}, refused in no zone. */
  public static <T> CompletableFuture<T> supplyAsync(Supplier<T> task, Executor executor) {
    Zone unused = Zone.current();
    return CompletableFuture.supplyAsync(task, executor);
  }

  /**
   * Runs work now, with this thread's label. No Kafka input waits for the tasks and threads that it
   * starts, so they may outlive the input, and are lost if the process ends.
   */
  public static void detach(Runnable work) {
    Label read = Label.PUBLIC;
    try (Scope scope = Custody.current().detached().resume(Custody.Tenure.CALLBACK)) {
      try {
        work.run();
      } finally {
        read = Custody.ofResults();
      }
    } finally {
      Custody.gainOrKeep(read, "detached work");
    }
  }

  static void execute(Executor executor, Runnable task) {
    Zone zone = Scope.boundZone();
    Errand errand = Errand.begin(zone, task);
    try {
      executor.execute(bind(zone, task, errand));
    } catch (RejectedExecutionException e) {
      Errand.end(errand);
      throw e;
    }
  }

  static Runnable bind(@Nullable Zone zone, Runnable task) {
    return bind(zone, task, Errand.begin(zone, task));
  }

  static Runnable bind(@Nullable Zone zone, Runnable task, @Nullable Errand errand) {
    return () -> {
      try (Scope scope = Custody.of(zone, errand).resume(Custody.Tenure.CALLBACK)) {
        try {
          task.run();
        } catch (RuntimeException | Error failure) {
          scope.yieldsResult();
          throw failure;
        }
      }
    };
  }

  static <T> Callable<T> bind(@Nullable Zone zone, Callable<T> task) {
    return bind(zone, task, Errand.begin(zone, task));
  }

  static <T> Callable<T> bind(@Nullable Zone zone, Callable<T> task, @Nullable Errand errand) {
    return () -> {
      try (Scope scope = Custody.of(zone, errand).resume(Custody.Tenure.CALLBACK)) {
        try {
          return task.call();
        } finally {
          scope.yieldsResult();
        }
      }
    };
  }
}
