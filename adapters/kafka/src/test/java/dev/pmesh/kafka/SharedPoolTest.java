package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  private static final long DAY = Duration.ofDays(1).toNanos();

  private static Errands callOfANewConsumer() {
    return new Errands(new Tasks(Duration.ZERO, () -> false));
  }

  private static Errands callAmong(Tasks.Ends ends) {
    return new Errands(new Tasks(Duration.ZERO, () -> false, ends));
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

  @Test
  void soDoesOneThatATaskHasHandedOn() throws InterruptedException {
    Errands call = callOfANewConsumer();
    handOn(call, new CompletableFuture<>());
    assertThat(waits(call)).isTrue();
    Errand child = handOn(call, new CompletableFuture<>());
    handOn(call, new CompletableFuture<>());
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
    assertThat(call.remainInTheirQueue(DAY)).isTrue();
    Errand later = handOn(callOfANewConsumer(), new CompletableFuture<>());
    outlastTheBriefLimit();
    assertGivesMoreTime(call, () -> Errand.end(later));
  }

  @Test
  void soDoesAThreadOfACallThatNobodyLooksAt() throws InterruptedException {
    Tasks.Ends ends = new Tasks.Ends();
    Thread thread = new Thread(() -> {});
    try (Scope scope = zone("worker")) {
      Errand.Sender sender = callAmong(ends)::add;
      scope.zone().belongTo(sender);
      assertThat(Errand.beginThread(scope.zone(), thread, false)).isNotNull();
    }
    Errands call = callAmong(ends);
    handOn(call, new CompletableFuture<>());
    assertThat(waitsBriefly(call)).isTrue();
    outlastTheBriefLimit();
    long before = System.nanoTime();
    Thread.sleep(2 * Tasks.Ends.BETWEEN_LOOKS.toMillis());
    assertThat(call.remainInTheirQueue(DAY)).isTrue();
    thread.start();
    thread.join();
    until(() -> !waitsBriefly(call));
    assertThat(Duration.ofNanos(System.nanoTime() - before)).isGreaterThanOrEqualTo(BRIEF);
  }

  /** The turn is noted ahead of the clock, so that it is recent however slowly this runs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tasksCountThatWereHandedOnUpToOneLimitAfterTheCall(boolean within)
      throws InterruptedException {
    Tasks.Ends ends = new Tasks.Ends();
    Errands call = callAmong(ends);
    handOn(call, new CompletableFuture<>());
    long before = System.nanoTime();
    assertThat(call.remainInTheirQueue(DAY)).isTrue();
    long after = tick();
    ends.turns.note((within ? before : after) + DAY, after + DAY);
    assertThat(call.remainInTheirQueue(0)).isEqualTo(within);
  }

  /** Each turn is noted a day after the last, which is then forgotten. */
  @ParameterizedTest
  @ValueSource(strings = {"came", "ended"})
  void laterOnesCountFourTimesIfOneOfTheCallsOwnHasSince(String what) throws InterruptedException {
    Tasks.Ends ends = new Tasks.Ends();
    Errands call = callAmong(ends);
    handOn(call, new CompletableFuture<>());
    List<@Nullable Errand> own = new ArrayList<>();
    while (own.size() < 5) {
      own.add(handOn(call, new CompletableFuture<>()));
    }
    assertThat(call.remainInTheirQueue(0)).isTrue();
    List<Boolean> waited = new ArrayList<>();
    for (int round = 0; round < own.size(); round++) {
      long born = tick();
      ends.turns.note(born, born + (round + 1) * DAY);
      if (what.equals("came")) {
        handOn(call, new CompletableFuture<>());
      } else {
        Errand.end(own.get(round));
      }
      waited.add(call.remainInTheirQueue(0));
    }
    assertThat(waited).containsExactly(true, true, true, true, false);
  }

  /** A time that is later than any that was read before. */
  private static long tick() throws InterruptedException {
    Thread.sleep(2);
    return System.nanoTime();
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
