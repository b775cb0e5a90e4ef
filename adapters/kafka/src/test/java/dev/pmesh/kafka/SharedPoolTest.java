package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task is waited for while the queue in front of it moves, whoever has filled that. */
class SharedPoolTest extends KafkaScenario {
  private static final Duration LIMIT = Duration.ofSeconds(5);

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
  @ValueSource(strings = {"the same batch", "another consumer", "a later call"})
  void onlyTheEndOfAnEarlierTaskGivesMoreTime(String whose) throws InterruptedException {
    Errands call = callOfANewConsumer();
    Errands other = whose.equals("the same batch") ? call : callOfANewConsumer();
    boolean earlier = !whose.equals("a later call");
    var ending = new CompletableFuture<Void>();
    if (earlier) {
      handOn(other, ending);
    }
    handOn(call, new CompletableFuture<>());
    assertThat(waits(call)).isTrue();
    if (!earlier) {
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
  void soDoesOneThatATaskHasHandedOnIfThatHasEnded(boolean ended) throws InterruptedException {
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
    assertThat(waits(call)).isEqualTo(ended);
    until(() -> !waits(call));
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
