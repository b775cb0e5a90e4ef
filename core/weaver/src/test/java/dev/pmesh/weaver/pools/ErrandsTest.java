package dev.pmesh.weaver.pools;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Runnables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import io.reactivex.rxjava3.core.Observable;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.AbortPolicy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/** What a Kafka input learns of the tasks that its handler hands on. */
@Timeout(60)
@SuppressWarnings({"FutureReturnValueIgnored", "CheckReturnValue"})
class ErrandsTest extends MeshFixture {
  private final CountDownLatch hold = new CountDownLatch(1);
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(1);
  private final Scheduler elastic = Schedulers.newBoundedElastic(1, 100, "elastic");
  private final List<ExecutorService> pools = new ArrayList<>(List.of(scheduler));

  private static final class Job extends TimerTask {
    @Override
    public void run() {}
  }

  @AfterEach
  void close() {
    hold.countDown();
    elastic.dispose();
    pools.forEach(ExecutorService::shutdownNow);
  }

  private List<Errand> errandsOf(Step step) throws Exception {
    List<Errand> errands = new CopyOnWriteArrayList<>();
    request(
        () -> {
          Errand.Sender input = errands::add;
          Zone.current().belongTo(input);
          step.run();
        });
    return errands;
  }

  private void block() {
    Uninterruptibles.awaitUninterruptibly(hold);
  }

  /** It has room for one task. */
  private ThreadPoolExecutor busyPool(RejectedExecutionHandler whenFull) {
    var pool = new ThreadPoolExecutor(1, 1, 1, DAYS, new ArrayBlockingQueue<>(1), whenFull);
    pools.add(pool);
    pool.execute(this::block);
    return pool;
  }

  private static void assertDone(List<Errand> errands) {
    await().until(() -> errands.stream().allMatch(Errand::isOver));
    assertThat(errands).isNotEmpty().noneMatch(Errand::wasDropped);
  }

  private void assertDroppedBy(Runnable closing, Step handIn) throws Exception {
    List<Errand> errands = errandsOf(handIn);
    assertThat(errands).isNotEmpty().noneMatch(Errand::isOver);
    closing.run();
    assertThat(errands).anyMatch(Errand::wasDropped);
  }

  @Test
  void aTaskThatRanIsDoneAlsoIfItsPoolClosesLater() throws Exception {
    List<Errand> errands = errandsOf(() -> scheduler.submit(new Job()));
    assertDone(errands);
    scheduler.shutdownNow();
    assertDone(errands);
    assertThat(errands).map(Errand::name).containsExactly(Job.class.getName());
  }

  @Test
  void aClosingPoolDropsItsTasks() throws Exception {
    ExecutorService plain = busyPool(new AbortPolicy());
    assertDroppedBy(plain::shutdownNow, () -> plain.execute(() -> {}));
    ExecutorService staged = busyPool(new AbortPolicy());
    assertDroppedBy(staged::shutdownNow, () -> CompletableFuture.runAsync(() -> {}, staged));
    ExecutorService forkJoin = new ForkJoinPool(1);
    assertDroppedBy(forkJoin::shutdownNow, () -> forkJoin.execute(this::block));
    assertDroppedBy(scheduler::shutdown, () -> scheduler.scheduleAtFixedRate(() -> {}, 1, 1, DAYS));
    Timer timer = new Timer(true);
    assertDroppedBy(timer::cancel, () -> timer.schedule(new Job(), DAYS.toMillis(1)));
    assertDroppedBy(elastic::dispose, () -> elastic.schedule(() -> {}, 1, DAYS));
  }

  @Test
  void soDoesOneThatDiscardsOrIsClosed() throws Exception {
    ThreadPoolExecutor pool = busyPool(new ThreadPoolExecutor.DiscardOldestPolicy());
    assertDroppedBy(() -> pool.execute(new Job()), () -> pool.submit(() -> {}));
    pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    assertThat(errandsOf(() -> pool.execute(() -> {}))).anyMatch(Errand::wasDropped);
    pool.setRejectedExecutionHandler(new ThreadPoolExecutor.CallerRunsPolicy());
    assertDone(errandsOf(() -> pool.execute(() -> {})));
    pool.shutdown();
    assertThat(errandsOf(() -> pool.execute(() -> {}))).anyMatch(Errand::wasDropped);
    assertThat(errandsOf(() -> CompletableFuture.completedFuture(1).thenRunAsync(() -> {}, pool)))
        .anyMatch(Errand::wasDropped);
  }

  @Test
  void whatTheHandlerCancelsOrIsRefusedIsNotAwaited() throws Exception {
    assertDone(errandsOf(() -> scheduler.schedule(() -> {}, 1, DAYS).cancel(false)));
    assertDone(errandsOf(() -> elastic.schedule(() -> {}, 1, DAYS).dispose()));
    Vertx vertx = Vertx.vertx();
    assertDone(errandsOf(() -> vertx.cancelTimer(vertx.setTimer(DAYS.toMillis(1), id -> {}))));
    vertx.close().await();
    ExecutorService own = busyPool(new AbortPolicy());
    assertDone(
        errandsOf(
            () -> {
              own.execute(() -> {});
              assertThatThrownBy(() -> own.execute(() -> {}))
                  .isInstanceOf(RejectedExecutionException.class);
              own.shutdownNow();
            }));
  }

  @Test
  void anAwaitedThreadOrPeriodicTaskKeepsItsZoneUntilItEnds() throws Exception {
    Semaphore runsInAZone = new Semaphore(0);
    FutureTask<?> late =
        new FutureTask<>(
            () -> {
              block();
              assertHoldsOnlyBasics();
            },
            null);
    List<Future<?>> ticks = new ArrayList<>();
    Runnable tick = () -> Zone.find().ifPresent(zone -> runsInAZone.release());
    List<Errand> errands =
        errandsOf(
            () -> {
              new Thread(late).start();
              ticks.add(scheduler.scheduleAtFixedRate(tick, 0, 1, MILLISECONDS));
            });
    runsInAZone.drainPermits();
    runsInAZone.acquire(3);
    assertThat(errands).hasSize(2).noneMatch(Errand::isOver);
    hold.countDown();
    late.get();
    ticks.get(0).cancel(false);
    assertDone(errands);
  }

  @Test
  void detachedWorkSharesTheLabelAndIsNotAwaited() throws Exception {
    Step handler =
        () -> {
          Zones.detach(() -> scheduler.schedule(() -> {}, 1, DAYS));
          assertHoldsOnlyBasics();
          Zones.detach(this::readReligion);
          assertHoldsReligion();
          Zones.detach(this::assertHoldsReligion);
        };
    assertThat(errandsOf(handler)).isEmpty();
  }

  @Test
  void aStreamsTimerIsAwaitedUntilTheStreamEnds() throws Exception {
    Duration day = Duration.ofDays(1);
    assertThat(errandsOf(() -> Mono.delay(day, elastic).subscribe())).isNotEmpty();
    assertThat(errandsOf(() -> Flux.interval(day, elastic).take(1).subscribe()))
        .isNotEmpty()
        .noneMatch(Errand::isOver);
    List<Long> ticks = new CopyOnWriteArrayList<>();
    Flux<Long> three = Flux.interval(Duration.ofMillis(1), elastic).take(3);
    assertDone(errandsOf(() -> three.subscribeOn(elastic).subscribe(ticks::add)));
    assertDone(errandsOf(() -> Observable.interval(1, MILLISECONDS).take(3).subscribe(ticks::add)));
    assertThat(ticks).hasSize(6);
  }

  @Test
  void anotherLibrarysHeartbeatIsNotAwaited() throws Exception {
    assertThat(errandsOf(() -> scheduler.scheduleAtFixedRate(Runnables.doNothing(), 1, 1, DAYS)))
        .isEmpty();
  }
}
