package dev.pmesh.weaver.threads;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.AbstractExecutionThreadService;
import com.google.common.util.concurrent.AbstractIdleService;
import com.google.common.util.concurrent.ExecutionSequencer;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Service;
import com.google.common.util.concurrent.ServiceManager;
import com.google.common.util.concurrent.SettableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.weaver.MeshFixture;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultEventExecutor;
import java.lang.ref.Cleaner;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/** Zones on the JDK's threads and pools, with nothing wrapped. */
@Timeout(60)
public class StockThreadsTest extends MeshFixture {
  private final ExecutorService pool = Executors.newSingleThreadExecutor();
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(1);
  private final ForkJoinPool forkJoin = new ForkJoinPool(2);
  private final Timer timer = new Timer(true);

  @AfterEach
  void stopPools() {
    List.of(pool, scheduler, forkJoin).forEach(ExecutorService::shutdownNow);
    timer.cancel();
  }

  /** Each task is in the zone of its own request, or in none, and its reads raise that zone. */
  private void assertCarries(Executor executor) throws Exception {
    request(
        () -> {
          run(executor, this::readReligion);
          assertHoldsReligion();
          run(executor, this::assertHoldsReligion);
        });
    request(() -> run(executor, this::assertHoldsOnlyBasics));
    run(executor, this::assertHasNoZone);
  }

  private static void run(Executor executor, Runnable task) throws InterruptedException {
    CountDownLatch done = new CountDownLatch(1);
    AtomicReference<Throwable> failure = new AtomicReference<>();
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | AssertionError e) {
            failure.set(e);
          }
          done.countDown();
        });
    done.await();
    assertThat(failure.get()).isNull();
  }

  private static TimerTask timerTask(Runnable task) {
    return new TimerTask() {
      @Override
      public void run() {
        task.run();
      }
    };
  }

  @SuppressWarnings({"FutureReturnValueIgnored", "CheckReturnValue"})
  @Test
  void everyWayToHandOnATaskCarriesItsZone() throws Exception {
    assertCarries(pool);
    assertCarries(pool::submit);
    assertCarries(scheduler);
    assertCarries(task -> scheduler.schedule(task, 1, MILLISECONDS));
    assertCarries(forkJoin);
    assertCarries(forkJoin::submit);
    assertCarries(CompletableFuture::runAsync);
    assertCarries(CompletableFuture.delayedExecutor(1, MILLISECONDS));
    assertCarries(task -> timer.schedule(timerTask(task), 1));
    assertCarries(task -> new Thread(task).start());
    assertCarries(MoreExecutors.listeningDecorator(pool)::submit);
    assertCarries(MoreExecutors.newSequentialExecutor(forkJoin));
    assertCarries(new SimpleAsyncTaskExecutor());
    assertCarries(
        task ->
            new Thread() {
              @Override
              public void run() {
                task.run();
              }
            }.start());
  }

  @Test
  void aServiceOfGuavasIsAThreadThatItsStarterStarts() throws Exception {
    assertCarries(
        task ->
            new AbstractExecutionThreadService() {
              @Override
              protected void run() {
                task.run();
              }
            }.startAsync());
    assertCarries(
        task -> {
          Service idle =
              new AbstractIdleService() {
                @Override
                protected void startUp() {
                  task.run();
                }

                @Override
                protected void shutDown() {}
              };
          new ServiceManager(List.of(idle)).startAsync();
        });
  }

  @Test
  @EnabledForJreRange(minVersion = 25)
  @SuppressWarnings("FutureReturnValueIgnored")
  void virtualThreadsAndDelayedForkJoinTasksCarryTheZone() throws Exception {
    var virtual =
        (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    assertCarries(virtual);
    Method start = Thread.class.getMethod("startVirtualThread", Runnable.class);
    assertCarries(
        task -> assertThatCode(() -> start.invoke(null, task)).doesNotThrowAnyException());
    assertCarries(virtual::submit);
    assertCarries(task -> ((ScheduledExecutorService) forkJoin).schedule(task, 1, MILLISECONDS));

    List<Future<?>> all = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      try (Scope request = enforcer.enter("home")) {
        all.add(
            virtual.submit(
                () -> {
                  Thread.sleep(1);
                  assertThat(Zone.current()).isSameAs(request.zone());
                  return null;
                }));
      }
    }
    for (Future<?> task : all) {
      task.get();
    }
  }

  @Test
  void aPoolThatLooksAtItsTasksSeesThemAsTheyWereGiven() throws Exception {
    record Ranked(int rank, Runnable task) implements Runnable, Comparable<Ranked> {
      @Override
      public void run() {
        task.run();
      }

      @Override
      public int compareTo(Ranked other) {
        return Integer.compare(rank, other.rank);
      }
    }
    var ranked = new ThreadPoolExecutor(1, 1, 1, SECONDS, new PriorityBlockingQueue<>());
    ThreadPoolTaskExecutor spring = new ThreadPoolTaskExecutor();
    spring.initialize();
    try {
      assertCarries(task -> ranked.execute(new Ranked(1, task)));
      assertCarries(task -> Futures.immediateVoidFuture().addListener(new Ranked(1, task), ranked));
      assertCarries(spring);
      assertCarries(task -> spring.execute(new Ranked(1, task)));
    } finally {
      ranked.shutdown();
      spring.shutdown();
    }
  }

  @Test
  void aPoolGivesBackTheTasksThatItWasGiven() throws Exception {
    List<Runnable> rejected = new ArrayList<>();
    var small =
        new ThreadPoolExecutor(
            1, 1, 1, SECONDS, new ArrayBlockingQueue<>(2), (task, full) -> rejected.add(task));
    CountDownLatch hold = new CountDownLatch(1);
    Runnable kept = this::readReligion;
    Runnable removed = this::assertHasNoZone;
    Runnable excess = this::assertHoldsReligion;
    request(
        () -> {
          small.execute(() -> Uninterruptibles.awaitUninterruptibly(hold));
          List.of(kept, removed, excess).forEach(small::execute);
        });
    assertThat(rejected).containsExactly(excess);
    assertThat(small.remove(removed)).isTrue();
    assertThat(small.shutdownNow()).containsExactly(kept);
    hold.countDown();
  }

  private record Job(String text) implements Runnable {
    @Override
    public void run() {}
  }

  /** Its one thread waits until the pool is shut down. */
  private static ThreadPoolExecutor busyPool() {
    var busy = new ThreadPoolExecutor(1, 1, 1, SECONDS, new LinkedBlockingQueue<>());
    Future<?> unused = busy.submit(() -> new CountDownLatch(1).await(1, TimeUnit.MINUTES));
    return busy;
  }

  @Test
  void aPoolsQueueHoldsTheTasksThemselves() throws Exception {
    ThreadPoolExecutor busy = busyPool();
    BlockingQueue<Runnable> waiting = busy.getQueue();
    assertDoesNotRaise(
        () -> {
          busy.execute(new Job("weather"));
          assertThat(waiting.contains(new Job("weather"))).isTrue();
          assertThat(waiting.peek()).isInstanceOf(Job.class);
          assertThat(waiting.remove(new Job("weather"))).isTrue();

          Runnable lambda = this::readReligion;
          busy.execute(lambda);
          assertThat(waiting.peek()).isSameAs(lambda);
          assertThat(waiting.remove(lambda)).isTrue();

          MoreExecutors.listeningDecorator(busy).submit(() -> "never").cancel(false);
          busy.purge();
          assertThat(waiting).isEmpty();
        });
    busy.shutdownNow();
  }

  @Test
  void theTextOfAWaitingFutureOrWrappedTaskHasItsLabel() throws Exception {
    ThreadPoolExecutor busy = busyPool();
    request(() -> assertThat(busy.submit(new Job("weather"))).isNotDone());
    request(
        () -> {
          Job job = new Job(readReligion());
          assertThat(busy.submit(job)).isNotDone();
          assertThat(MoreExecutors.listeningDecorator(busy).submit(job)).isNotDone();
          busy.execute(job);
          busy.execute(job);
        });
    assertDoesNotRaise(() -> assertThat(busy.getQueue().remove().toString()).contains("weather"));
    for (int i = 0; i < 4; i++) {
      assertRaises(() -> assertThat(busy.getQueue().remove().toString()).contains("a faith"));
    }
    busy.shutdownNow();
  }

  @Test
  void whoeverLooksAtAWaitingTaskGainsItsLabel() throws Exception {
    ThreadPoolExecutor busy = busyPool();
    BlockingQueue<Runnable> waiting = busy.getQueue();
    request(() -> busy.execute(new Job("weather")));
    request(() -> busy.execute(new Job(readReligion())));
    assertDoesNotRaise(() -> assertThat(waiting.size()).isEqualTo(2));
    assertDoesNotRaise(waiting::poll);
    assertRaises(waiting::peek);
    assertRaises(() -> assertThat(waiting.toString()).contains("a faith"));
    assertRaises(() -> assertThat(String.valueOf(waiting)).contains("a faith"));
    assertRaises(() -> assertThat(waiting.stream().map(Object::toString).toList()).hasSize(1));
    assertDoesNotRaise(busy::purge);
    assertRaises(() -> waiting.iterator().next());
    assertRaises(() -> waiting.drainTo(new ArrayList<>()));
    busy.shutdownNow();
  }

  @Test
  void oneTaskThatWaitsForTwoRequestsRunsInTheZoneOfEach() throws Exception {
    CountDownLatch hold = new CountDownLatch(1);
    BlockingQueue<Optional<Zone>> ran = new LinkedBlockingQueue<>();
    Runnable shared =
        new Runnable() {
          @Override
          public void run() {
            ran.add(Zone.find());
          }
        };
    pool.execute(() -> Uninterruptibles.awaitUninterruptibly(hold));
    List<Zone> zones = List.of(newZone(), newZone());
    zones.forEach(zone -> zone.wrap(() -> pool.execute(shared)).run());
    hold.countDown();
    for (Zone zone : zones) {
      assertThat(ran.take()).containsSame(zone);
    }
  }

  @Test
  void oneTaskThatWaitsTwiceIsInTheQueueTwice() throws Exception {
    ThreadPoolExecutor busy = busyPool();
    Job job = new Job("weather");
    try {
      request(() -> busy.execute(job));
      request(() -> busy.execute(job));
      request(
          () -> {
            List<Runnable> waiting = List.copyOf(busy.getQueue());
            assertThat(waiting).hasSize(2).startsWith(job);
            ExpectedFailure.of("pool-queue", () -> assertThat(waiting.get(1)).isSameAs(job));
          });
    } finally {
      busy.shutdownNow();
    }
  }

  @Test
  void aSequencerRunsEachTaskInItsOwnZone() throws Exception {
    for (Executor executor : List.of(pool, MoreExecutors.directExecutor())) {
      ExecutionSequencer sequencer = ExecutionSequencer.create();
      SettableFuture<Void> first = SettableFuture.create();
      Future<?> unused = sequencer.submitAsync(() -> first, executor);
      List<Future<?>> tasks = new ArrayList<>();
      request(() -> tasks.add(sequencer.submit(this::readReligion, executor)));
      request(() -> tasks.add(sequencer.submit(() -> sendTo("ads"), executor)));
      first.set(null);
      assertRaises(() -> tasks.get(0).get(30, SECONDS));
      assertDoesNotRaise(() -> assertThat(tasks.get(1).get()).isEqualTo(List.of("basics")));
    }
  }

  @Test
  void whoeverInvokesAFinishedForkJoinTaskGainsItsLabel() throws Exception {
    List<ForkJoinTask<String>> tasks =
        List.of(ForkJoinTask.adapt(this::readReligion), ForkJoinTask.adapt(() -> "weather"));
    for (ForkJoinTask<String> task : tasks) {
      request(task::invoke);
    }
    assertRaises(tasks.get(0)::invoke);
    assertDoesNotRaise(tasks.get(1)::invoke);
  }

  @Test
  void aParallelStreamRunsInItsRequestsZone() throws Exception {
    for (int round = 0; round < 2; round++) {
      Set<Zone> zones = ConcurrentHashMap.newKeySet();
      Set<Thread> threads = ConcurrentHashMap.newKeySet();
      request(
          () -> {
            IntStream.range(0, 64)
                .parallel()
                .forEach(
                    i -> {
                      zones.add(Zone.current());
                      threads.add(Thread.currentThread());
                      await()
                          .pollInSameThread()
                          .pollDelay(0, SECONDS)
                          .until(() -> threads.size() > 1);
                    });
            assertThat(zones).containsExactly(Zone.current());
          });
    }
  }

  @Test
  void aRequestThatHelpsAPoolLendsItsZoneToNoOtherTask() throws Exception {
    ForkJoinPool busy = new ForkJoinPool(1, ignored -> null, null, false);
    Future<?> waiting = busy.submit(this::assertHasNoZone);
    assertDoesNotRaise(
        () -> {
          while (!waiting.isDone()) {
            busy.awaitQuiescence(10, MILLISECONDS);
          }
        });
    waiting.get();
  }

  @Test
  void aPoolsTaskKeepsItsZoneAfterTheRequest() throws Exception {
    CountDownLatch over = new CountDownLatch(1);
    Future<?> late;
    try (Scope request = enforcer.enter("home", religion)) {
      late =
          pool.submit(
              () -> {
                Uninterruptibles.awaitUninterruptibly(over);
                assertHoldsReligion();
              });
    }
    over.countDown();
    late.get();
  }

  @Test
  void aThreadOrPeriodicTaskHasTheZoneOnlyUntilItsRequestIsOver() throws Exception {
    Map<String, Optional<Zone>> seen = new ConcurrentHashMap<>();
    Thread loop =
        new Thread(
            () -> {
              while (!Thread.interrupted()) {
                seen.put("thread", Zone.find());
              }
            });
    try (Scope request = enforcer.enter("home")) {
      loop.start();
      Future<?> unused =
          scheduler.scheduleAtFixedRate(() -> seen.put("pool", Zone.find()), 0, 1, MILLISECONDS);
      timer.schedule(timerTask(() -> seen.put("timer", Zone.find())), 0, 1);
      await().until(() -> seen.size() == 3);
      assertThat(seen.values()).containsOnly(Optional.of(request.zone()));
    }
    await().until(() -> seen.values().stream().allMatch(Optional::isEmpty));
    loop.interrupt();
  }

  @Test
  void aWorkerThatARequestStartsDoesNotServeOthersInItsZone() throws Exception {
    for (Executor starter : List.<Executor>of(pool, task -> new Thread(task).start())) {
      BlockingQueue<Runnable> jobs = new LinkedBlockingQueue<>();
      FutureTask<?> job = new FutureTask<>(this::assertHasNoZone, null);
      request(
          () -> {
            starter.execute(() -> Uninterruptibles.takeUninterruptibly(jobs).run());
            onForeignThread(() -> jobs.add(job));
            job.get();
          });
    }
  }

  @Test
  void aTaskThatDrainsASharedQueueSendsOnlyInTheZonesThatItIsGiven() throws Exception {
    Queue<Sealed<String>> batch = new ConcurrentLinkedQueue<>();
    request(() -> batch.add(Sealed.of(readReligion())));
    Runnable flush =
        () -> {
          Sealed<String> item = batch.poll();
          assertHasNoZone();
          try (Scope job = enforcer.enter("home")) {
            assertThat(item.open()).isEqualTo("a faith");
            assertHoldsReligion();
          }
        };
    request(() -> run(pool, flush));
  }

  @Test
  void aLibrarysLoopThatARequestStartsHasNoZone() throws Exception {
    var ownThread = new DefaultEventExecutor();
    var borrowedThread = new DefaultEventExecutor(pool);
    try (var publisher = new SubmissionPublisher<Runnable>(forkJoin, 4)) {
      request(
          () -> {
            Future<?> unused = publisher.consume(Runnable::run);
            for (Executor loop : List.<Executor>of(ownThread, borrowedThread, publisher::submit)) {
              run(loop, this::assertHasNoZone);
              run(Zones.executor(loop), this::assertHoldsOnlyBasics);
            }
          });
    } finally {
      Future<?> unused = ownThread.shutdownGracefully(0, 0, SECONDS);
      unused = borrowedThread.shutdownGracefully(0, 0, SECONDS);
    }
  }

  @Test
  void aThreadThatTheJdkStartsForItselfHasNoZone() throws Exception {
    FutureTask<?> check = new FutureTask<>(this::assertHasNoZone, null);
    request(
        () -> {
          assertThat(Cleaner.create(loop -> new Thread(check))).isNotNull();
          check.get();
        });
  }

  @Test
  void aThreadThatLostItsZoneStillHasItsLabel() throws Exception {
    CountDownLatch over = new CountDownLatch(1);
    FutureTask<?> late =
        new FutureTask<>(
            () -> {
              over.await();
              assertHasNoZone();
              request(this::assertHoldsReligion);
              return null;
            });
    try (Scope request = enforcer.enter("home", religion)) {
      new Thread(late).start();
    }
    over.countDown();
    late.get();
  }

  @Test
  void whoeverDrainsAPoolGainsTheLabelsOfItsTasks() throws Exception {
    ExecutorService busy = Executors.newSingleThreadExecutor();
    Future<?> unused = busy.submit(() -> new CountDownLatch(1).await(1, TimeUnit.MINUTES));
    request(
        () -> {
          String faith = readReligion();
          busy.execute(() -> assertThat(faith).isNotEmpty());
        });
    assertRaises(busy::shutdownNow);
    assertDoesNotRaise(pool::shutdownNow);
  }

  @Test
  void aFailureThatEndsAPoolsThreadKeepsItsLabel() throws Exception {
    CompletableFuture<Custody> atHandler = new CompletableFuture<>();
    ExecutorService failing =
        Executors.newSingleThreadExecutor(
            task -> {
              Thread thread = new Thread(task);
              thread.setUncaughtExceptionHandler((t, e) -> atHandler.complete(Custody.current()));
              return thread;
            });
    request(() -> failing.execute(() -> Integer.parseInt(readReligion())));
    assertThat(atHandler.get().label().covers(religion)).isTrue();
    try (Scope withNoPast = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      run(failing, () -> assertThat(Custody.current()).isSameAs(Custody.NONE));
    }
    failing.shutdown();
  }

  @Test
  void whoeverTakesATasksResultOrFailureGainsItsLabel() throws Exception {
    for (ExecutorService executor : List.of(pool, scheduler, forkJoin)) {
      List<Future<?>> tasks = new ArrayList<>();
      request(() -> tasks.add(executor.submit(this::readReligion)));
      request(() -> tasks.add(executor.submit(() -> Integer.parseInt(readReligion()))));
      request(() -> tasks.add(executor.submit(() -> "weather")));
      tasks.add(executor.submit(newZone().wrap(this::readReligion)));
      tasks.add(
          executor.submit(
              () -> {
                try (Scope job = enforcer.enter("home")) {
                  return readReligion();
                }
              }));
      assertRaises(() -> tasks.get(0).get());
      assertRaises(() -> assertThatThrownBy(tasks.get(1)::get).hasStackTraceContaining("a faith"));
      assertDoesNotRaise(() -> tasks.get(2).get());
      assertRaises(() -> tasks.get(3).get());
      assertRaises(() -> tasks.get(4).get());
    }
  }
}
