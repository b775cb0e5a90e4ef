package dev.pmesh.kafka;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.ExecutionSequencer;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Runnables;
import com.google.common.util.concurrent.SettableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.kafka.internal.call.Attempt;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultEventExecutorGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which kinds of task a call waits for, and when each is over. */
@SuppressWarnings("FutureReturnValueIgnored")
class AwaitedWorkTest extends TasksScenario {
  @Test
  void aTaskThatHasBegunIsWaitedForThoughItsFutureIsDone() {
    var idle = Executors.newCachedThreadPool();
    List<Function<Runnable, Future<?>>> ways =
        List.of(idle::submit, task -> CompletableFuture.runAsync(task, idle));
    try {
      assertThat(ways)
          .allMatch(
              way ->
                  isWaitedFor(
                      () -> {
                        var begun = new Phaser(2);
                        Future<?> result =
                            way.apply(
                                () -> {
                                  begun.arrive();
                                  free.join();
                                });
                        begun.arriveAndAwaitAdvance();
                        result.cancel(false);
                      }));
    } finally {
      idle.shutdown();
    }
  }

  @Test
  void aMinimalStageIsWaitedForUntilItIsDone() {
    assertThat(isWaitedFor(() -> CompletableFuture.completedStage(1).thenRun(() -> {}))).isFalse();
    Attempt call;
    var reply = new CompletableFuture<String>();
    try (Scope scope = zone("worker")) {
      call = callIn(scope);
      reply.minimalCompletionStage().thenAccept(seen::add);
    }
    assertThat(call.isConfirmed()).isFalse();
    reply.complete("a");
    assertThat(call.isConfirmed()).isTrue();
  }

  @Test
  void aTaskThatCombinesGuavasFuturesHasTheZoneOfItsCaller() {
    free.complete(null);
    SettableFuture<String> reply = SettableFuture.create();
    Zone own;
    Future<Zone> found;
    try (Scope scope = zone("worker")) {
      own = scope.zone();
      found = Futures.whenAllComplete(reply).call(Zone::current, pool);
    }
    try (Scope other = zone("worker", RELIGION)) {
      reply.set("quaker");
    }
    assertThat(Futures.getUnchecked(found)).isSameAs(own);
    assertThat(own.label()).isEqualTo(mesh.label(RELIGION));
  }

  @Test
  void aLibrarysTaskIsWaitedForThoughItHasNoZone() {
    assertThat(isWaitedFor(() -> pool.execute(Runnables.doNothing()))).isTrue();
  }

  @Test
  void aListenerOfGuavasIsWaitedForUntilItHasRun() {
    SettableFuture<String> reply = SettableFuture.create();
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = callIn(scope);
      reply.addListener(() -> seen.add("heard"), pool);
    }
    assertThat(call.isConfirmed()).isFalse();
    reply.set("a");
    assertThat(call.isConfirmed()).isFalse();
    free.complete(null);
    CompletableFuture.runAsync(() -> {}, pool).join();
    assertThat(call.isConfirmed()).isTrue();
    assertThat(seen).containsExactly("heard");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachRunOfOneTaskObjectIsWaitedFor(int callers) {
    var looking = lookingPool(2);
    var turns = new Semaphore(0);
    var begun = new Semaphore(0);
    Job job =
        new Job(
            () -> {
              begun.release();
              turns.acquireUninterruptibly();
            });

    List<Attempt> calls = new ArrayList<>();
    for (int i = 0; i <= callers; i++) {
      try (Scope scope = zone("worker")) {
        calls.add(callIn(scope));
        if (i == callers) {
          assertThat(catchThrowable(() -> looking.execute(job))).isNotNull();
        } else {
          IntStream.range(0, 2 / callers).forEach(run -> looking.execute(job));
        }
      }
    }
    assertThat(calls.remove(callers).isConfirmed()).as("the call that was turned down").isTrue();
    assertThat(calls).noneMatch(Attempt::isConfirmed);
    free.complete(null);
    turns.release();
    begun.acquireUninterruptibly(2);
    assertThat(calls.get(0).isConfirmed()).isEqualTo(callers == 2);
    assertThat(calls.get(callers - 1).isConfirmed()).isFalse();
    turns.release();
    CompletableFuture.runAsync(() -> {}, looking).join();
    assertThat(calls).allMatch(Attempt::isConfirmed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool", "timer"})
  void aTaskThatKillsItsThreadIsOver(String kind) throws InterruptedException {
    var runner = new CompletableFuture<Thread>();
    var fail = new CompletableFuture<Void>();
    Runnable faulty =
        () -> {
          Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {});
          runner.complete(Thread.currentThread());
          fail.join();
          throw new IllegalArgumentException("a bug");
        };
    var timer = new Timer(true);
    closing(timer::cancel);
    free.complete(null);
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = callIn(scope);
      if (kind.equals("pool")) {
        pool.execute(new Job(faulty));
      } else {
        timer.schedule(timerTask(faulty), 0);
      }
    }
    Thread thread = runner.join();
    assertThat(call.isConfirmed()).isFalse();
    fail.complete(null);
    thread.join();
    assertThat(call.isConfirmed()).isTrue();
  }

  @Test
  void aTaskThatWasCancelledOrTurnedDownIsNotWaitedFor() {
    ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor();
    Timer timer = new Timer(true);
    timer.schedule(timerTask(free::join), 0);
    var full = new ThreadPoolExecutor(1, 1, 1, HOURS, new SynchronousQueue<>());
    full.execute(free::join);
    Runnable task = () -> {};
    Map<String, Runnable> ways =
        Map.ofEntries(
            Map.entry("cancel", () -> pool.submit(task).cancel(false)),
            Map.entry("stage", () -> CompletableFuture.runAsync(task, pool).cancel(false)),
            Map.entry("schedule", () -> timers.schedule(task, 1, HOURS).cancel(false)),
            Map.entry(
                "zoned schedule",
                () -> Zones.scheduler(timers).schedule(task, 1, HOURS).cancel(false)),
            Map.entry(
                "zoned call",
                () -> Zones.scheduler(timers).schedule(() -> 1, 1, HOURS).cancel(false)),
            Map.entry(
                "timer",
                () -> {
                  TimerTask alarm = timerTask(task);
                  timer.schedule(alarm, HOURS.toMillis(1));
                  alarm.cancel();
                }),
            Map.entry(
                "sequencer",
                () -> {
                  var sequencer = ExecutionSequencer.create();
                  var first = sequencer.submit(() -> 1, pool);
                  sequencer.submit(() -> 2, pool).cancel(false);
                  first.cancel(false);
                }),
            Map.entry(
                "remove",
                () -> {
                  pool.execute(task);
                  pool.remove(task);
                }),
            Map.entry(
                "reject",
                () -> {
                  full.setRejectedExecutionHandler(new ThreadPoolExecutor.AbortPolicy());
                  var unused = catchThrowable(() -> full.execute(task));
                  unused = catchThrowable(() -> full.submit(task));
                  unused = catchThrowable(() -> CompletableFuture.runAsync(task, full));
                  unused = catchThrowable(() -> Zones.executor(full).execute(task));
                }),
            Map.entry(
                "caller runs",
                () -> {
                  full.setRejectedExecutionHandler(new ThreadPoolExecutor.CallerRunsPolicy());
                  full.execute(task);
                }));
    try {
      assertThat(ways.keySet()).filteredOn(way -> isWaitedFor(ways.get(way))).isEmpty();
      assertThat(isWaitedFor(() -> ExecutionSequencer.create().submit(() -> 1, pool).isDone()))
          .isTrue();
    } finally {
      timers.shutdownNow();
      timer.cancel();
      full.shutdown();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "full", "closed"})
  void aTaskWhoseRejectionAFutureSwallowsFailsItsCall(String state) {
    var forkJoin = new ForkJoinPool(1);
    forkJoin.shutdown();
    var full = lookingPool(1);
    full.execute(() -> {});
    Executor on =
        Map.<String, Executor>of("open", Runnable::run, "full", full, "closed", forkJoin)
            .get(state);
    var stage = CompletableFuture.completedFuture("a");
    var future = Futures.immediateFuture("a");
    List<Runnable> ways =
        List.of(
            () -> stage.thenAcceptAsync(seen::add, on),
            () -> stage.thenCombineAsync(stage, String::concat, on),
            () -> future.addListener(() -> {}, on),
            () -> future.addListener(new Job(() -> {}), on),
            () -> assertThat(Futures.transform(future, seen::add, on)).isDone(),
            () -> assertThat(Futures.whenAllComplete(future).run(() -> {}, on)).isDone());
    for (Runnable way : ways) {
      try (Scope scope = zone("worker");
          Attempt call = callIn(scope)) {
        way.run();
        assertThat(call.isConfirmed())
            .as("way " + ways.indexOf(way))
            .isEqualTo(state.equals("open"));
        assertThat(call.failure() == null).isEqualTo(state.equals("open"));
      }
    }
  }

  private static TimerTask timerTask(Runnable task) {
    return new TimerTask() {
      @Override
      public void run() {
        task.run();
      }
    };
  }

  @Test
  void aLibrarysOwnPoolIsWaitedForToo() {
    var netty = new DefaultEventExecutorGroup(1);
    try {
      Attempt call;
      try (Scope scope = zone("worker")) {
        call = callIn(scope);
        netty.execute(free::join);
      }
      assertThat(call.isConfirmed()).isFalse();
      free.complete(null);
      netty.submit(() -> {}).syncUninterruptibly();
      assertThat(call.isConfirmed()).isTrue();
    } finally {
      netty.shutdownGracefully();
    }
  }

  @Test
  void aDetachedWorkerIsNotWaitedForAndEntersZonesOfItsOwn() {
    var jobs = new LinkedBlockingQueue<String>();
    free.complete(null);
    var owner = new AtomicReference<Future<Object>>();
    Callable<Object> worker =
        () -> {
          jobs.take();
          try (Scope scope = zone("worker")) {
            return scope.zone().owner();
          }
        };
    assertThat(isWaitedFor(() -> Zones.detach(() -> owner.set(pool.submit(worker))))).isFalse();
    jobs.add("another request's");
    assertThat(Futures.getUnchecked(owner.get())).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "periodic", "thread", "item"})
  void aYearBringsAnErrorAndNoCommit(String kind) {
    var timers = Executors.newSingleThreadScheduledExecutor();
    closing(timers::shutdownNow);
    var queue = new LinkedBlockingQueue<Sealed<String>>();
    List<String> errors = errors();
    Attempt call;
    Runnable end;
    try (Scope scope = zone("worker", RELIGION)) {
      call = callIn(scope);
      if (kind.equals("task")) {
        end = Zone.current().wrap(() -> {});
      } else if (kind.equals("periodic")) {
        Future<?> ticks = timers.scheduleAtFixedRate(() -> {}, 1, 1, HOURS);
        end = () -> ticks.cancel(false);
      } else if (kind.equals("thread")) {
        Thread thread = new Thread(free::join, "mail-quaker");
        thread.start();
        end =
            () -> {
              free.complete(null);
              Uninterruptibles.joinUninterruptibly(thread);
            };
      } else {
        queue.add(Sealed.of("a"));
        end = () -> seen.add(queue.remove().open());
      }
    }
    call.close();
    call.reportIfLate(0);
    assertThat(errors).isEmpty();
    call.reportIfLate(Duration.ofDays(365).toNanos());
    assertThat(errors)
        .singleElement()
        .asString()
        .doesNotContain("quaker")
        .contains(
            "events-0@7 is not committed",
            "Zones.detach",
            kind.equals("item") ? "a sealed item" : "AwaitedWorkTest");
    assertThat(call.isConfirmed()).isFalse();
    try (Scope job = zone("worker")) {
      end.run();
    }
    assertThat(call.isConfirmed()).isTrue();
  }

  private boolean isWaitedFor(Runnable handler) {
    try (Scope scope = zone("worker");
        Attempt call = callIn(scope)) {
      handler.run();
      return !call.isConfirmed();
    }
  }
}
