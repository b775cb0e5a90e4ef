package dev.pmesh.weaver.reactive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.MeshFixture;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/** What {@code boundedElastic} is when Spring Boot has virtual threads on. */
@Timeout(120)
@EnabledForJreRange(minVersion = 21)
class ReactorThreadPerTaskTest extends MeshFixture {
  private Scheduler scheduler;

  @BeforeEach
  void runOneTaskAtATime() throws Exception {
    Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
    Object threads = Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    scheduler =
        new Schedulers.Factory() {}.newThreadPerTaskBoundedElastic(1, 100, (ThreadFactory) threads);
    scheduler.init();
  }

  @AfterEach
  void dispose() {
    scheduler.dispose();
  }

  private void runsInTheRequestsZone(Supplier<Mono<?>> hop) throws Exception {
    request(
        () -> {
          readReligion();
          hop.get().doOnNext(value -> assertHoldsReligion()).block();
        });
    request(() -> hop.get().doOnNext(value -> assertHoldsOnlyBasics()).block());
  }

  /** A task of Reactor's own, which the agent does not wrap as it would a lambda of the test's. */
  private Mono<Label> labelOfAStep() {
    return Mono.fromCallable(() -> Custody.current().label()).subscribeOn(scheduler);
  }

  private CountDownLatch occupy() {
    CountDownLatch release = new CountDownLatch(1);
    scheduler.schedule(() -> Uninterruptibles.awaitUninterruptibly(release));
    return release;
  }

  @Test
  void publishOn() throws Exception {
    runsInTheRequestsZone(() -> Mono.just(1).publishOn(scheduler));
  }

  @Test
  void subscribeOn() throws Exception {
    runsInTheRequestsZone(() -> Mono.just(1).hide().subscribeOn(scheduler));
  }

  @Test
  void aDelay() throws Exception {
    runsInTheRequestsZone(() -> Mono.delay(Duration.ofMillis(1), scheduler));
  }

  @Test
  void eachRunOfAPeriodicTaskHasOnlyTheLabel() throws Exception {
    Flux<Custody> runs =
        Flux.interval(Duration.ofMillis(1), scheduler).map(i -> Custody.current()).take(3, false);
    request(
        () -> {
          readReligion();
          assertThat(runs.collectList().block())
              .hasSize(3)
              .allMatch(run -> !run.hasZone() && run.label().covers(religion));
        });
    request(() -> assertThat(runs.blockLast().label().covers(religion)).isFalse());
  }

  /** Each one's thread is started by the thread of the one before. */
  @Test
  void queuedTasksHaveTheLabelsOfTheirOwnRequests() throws Exception {
    CountDownLatch release = occupy();
    List<CompletableFuture<Label>> steps = new CopyOnWriteArrayList<>();
    request(
        () -> {
          readReligion();
          steps.add(labelOfAStep().toFuture());
        });
    request(() -> steps.add(labelOfAStep().toFuture()));
    steps.add(labelOfAStep().toFuture());
    release.countDown();

    Label basics = mesh.label("basics");
    request(
        () ->
            assertThat(steps.stream().map(CompletableFuture::join))
                .containsExactly(basics.join(religion), basics, Label.PUBLIC));
  }

  @Test
  void aTaskIsAwaitedUntilItIsCancelledOrRejected() throws Exception {
    CountDownLatch release = occupy();
    Scheduler.Worker worker = scheduler.createWorker();
    List<Errand> errands = new CopyOnWriteArrayList<>();
    Runnable ofALibrary = new Thread();
    request(
        () -> {
          Errand.Sender input = errands::add;
          Zone.current().belongTo(input);
          worker.schedule(ofALibrary);
          assertThat(errands).hasSize(1).noneMatch(Errand::isOver);
          worker.dispose();
          assertThatThrownBy(() -> worker.schedule(ofALibrary))
              .isInstanceOf(RejectedExecutionException.class);
          assertThat(errands).isNotEmpty().allMatch(Errand::isOver);
        });
    release.countDown();
  }
}
