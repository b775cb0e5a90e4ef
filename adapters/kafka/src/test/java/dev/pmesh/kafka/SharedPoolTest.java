package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task is waited for while the queue in front of it moves, whoever has filled that. */
class SharedPoolTest extends KafkaScenario {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration BRIEF = Duration.ofSeconds(1);

  private static Errands callOfANewConsumer() {
    return new Errands(new Tasks(Duration.ZERO, () -> false));
  }

  private @Nullable Errand handOn(Errands call, Future<?> task) {
    try (Scope scope = zone("worker")) {
      Errand.Sender sender = call::add;
      scope.zone().belongTo(sender);
      return Errand.begin(scope.zone(), task);
    }
  }

  private static boolean waits(Errands call) {
    return call.remainInTheirQueue(LIMIT.toNanos());
  }

  @ParameterizedTest
  @ValueSource(strings = {"the same batch", "another consumer", "a much later call"})
  void onlyTheEndOfAnEarlierTaskGivesMoreTime(String whose) throws InterruptedException {
    Errands call = callOfANewConsumer();
    Errands other = whose.equals("the same batch") ? call : callOfANewConsumer();
    boolean earlier = !whose.equals("a much later call");
    var ending = new CompletableFuture<Void>();
    if (earlier) {
      handOn(other, ending);
    }
    handOn(call, new CompletableFuture<>());
    assertThat(waits(call)).isTrue();
    if (!earlier) {
      Thread.sleep(LIMIT.toMillis() + 100);
      handOn(other, ending);
    }
    assertThat(waits(other)).isTrue();
    Thread.sleep(LIMIT.toMillis() + 1_100);
    ending.complete(null);
    assertThat(other.anyUnfinished()).isEqualTo(other == call);
    assertThat(waits(call)).isEqualTo(earlier);
    until(() -> !waits(call));
  }

  /** As after a rebalance, when the earlier call's input is no longer the consumer's. */
  @Test
  void soDoesOneWhoseCallNobodyLooksAt() throws InterruptedException {
    Errand earlier = handOn(callOfANewConsumer(), new CompletableFuture<>());
    Errands call = callOfANewConsumer();
    handOn(call, new CompletableFuture<>());
    assertThat(waits(call)).isTrue();
    Thread.sleep(LIMIT.toMillis() + 1_100);
    Errand.end(earlier);
    assertThat(waits(call)).isTrue();
    until(() -> !waits(call));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneThatATaskHasHandedOn(boolean ended) throws InterruptedException {
    Errands call = callOfANewConsumer();
    Errand parent = handOn(call, new CompletableFuture<>());
    assertThat(waits(call)).isTrue();
    Errand child = handOn(call, new CompletableFuture<>());
    handOn(call, new CompletableFuture<>());
    if (ended) {
      Errand.end(parent);
    }
    Thread.sleep(LIMIT.toMillis() + 1_100);
    Errand.end(child);
    assertThat(waits(call)).isTrue();
    until(() -> !waits(call));
  }

  /** A stage's run is told of only when it begins, which is too late to show its age. */
  @Test
  void soDoesAStageOfACallThatNobodyLooksAt() throws InterruptedException {
    Queue<Runnable> pool = new ConcurrentLinkedQueue<>();
    handle(callOfANewConsumer(), () -> CompletableFuture.runAsync(() -> {}, pool::add));
    Errands call = callOfANewConsumer();
    handOn(call, new CompletableFuture<>());
    assertThat(waitsBriefly(call)).isTrue();
    outlastTheBriefLimit();
    assertGivesMoreTime(call, pool.remove());
  }

  @Test
  void soDoesALaterCallsTaskThatAStageHasBeenQueuedBehind() throws InterruptedException {
    Queue<Runnable> pool = new ConcurrentLinkedQueue<>();
    Errands call = callOfANewConsumer();
    handle(
        call,
        () -> CompletableFuture.supplyAsync(() -> 1, pool::add).thenRunAsync(() -> {}, pool::add));
    assertThat(waitsBriefly(call)).isTrue();
    outlastTheBriefLimit();
    Errand later = handOn(callOfANewConsumer(), new CompletableFuture<>());
    pool.remove().run();
    assertThat(call.anyUnfinished()).isTrue();
    outlastTheBriefLimit();
    assertGivesMoreTime(call, () -> Errand.end(later));
  }

  /** As for a stage of a future that no task of the call completes. */
  @Test
  void soDoesOneThatWasHandedOnWithinTheLimit() throws InterruptedException {
    Errands call = callOfANewConsumer();
    handOn(call, new CompletableFuture<>());
    assertThat(call.remainInTheirQueue(Duration.ofDays(1).toNanos())).isTrue();
    Errand later = handOn(callOfANewConsumer(), new CompletableFuture<>());
    outlastTheBriefLimit();
    assertGivesMoreTime(call, () -> Errand.end(later));
  }

  private void handle(Errands call, Supplier<Future<?>> handler) {
    try (Scope scope = zone("worker")) {
      Errand.Sender sender = call::add;
      scope.zone().belongTo(sender);
      assertThat(handler.get()).isNotDone();
    }
  }

  private static boolean waitsBriefly(Errands call) {
    return call.remainInTheirQueue(BRIEF.toNanos());
  }

  /** Also the second in which ends are noted as one. */
  private static void outlastTheBriefLimit() throws InterruptedException {
    Thread.sleep(BRIEF.toMillis() + 1_100);
  }

  /** The wait still ends, but a whole limit after that. */
  private static void assertGivesMoreTime(Errands call, Runnable end) {
    long before = System.nanoTime();
    end.run();
    until(() -> !waitsBriefly(call));
    assertThat(Duration.ofNanos(System.nanoTime() - before)).isGreaterThanOrEqualTo(BRIEF);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEndlessTaskIsGivenUpThoughOthersKeepEnding(boolean itsOwn) {
    Errands call = callOfANewConsumer();
    handOn(call, new CompletableFuture<>());
    until(
        () -> {
          Errand.end(handOn(itsOwn ? call : callOfANewConsumer(), new CompletableFuture<>()));
          return !call.remainInTheirQueue(Duration.ofMillis(300).toNanos());
        });
  }

  @Test
  void aTaskThatHandsItselfOnForEverIsGivenUp() {
    Errands call = callOfANewConsumer();
    Errand[] last = {handOn(call, new CompletableFuture<>())};
    until(
        () -> {
          Errand next = handOn(call, new CompletableFuture<>());
          Errand.end(last[0]);
          last[0] = next;
          return !call.remainInTheirQueue(Duration.ofMillis(300).toNanos());
        });
  }
}
