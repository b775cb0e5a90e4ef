package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler's input is done when the stage that it returns is. */
@SuppressWarnings("FutureReturnValueIgnored")
class AsyncHandlerTest extends TasksScenario {
  private final List<CompletableFuture<Void>> stages = new CopyOnWriteArrayList<>();

  /** Nothing but the stage tells of this work, as with a bare item in a queue. */
  private CompletionStage<Void> later(Object input) {
    var stage = new CompletableFuture<Void>();
    stages.add(stage);
    return stage;
  }

  @Test
  void callsOverlapUpToTheLimitAndAreCommittedInOrder() {
    List.of("a", "b", "c").forEach(this::emit);
    var running = closing(consumer("worker", events).startAsync(2, this::later));
    until(() -> stages.size() == 2);
    stages.get(1).complete(null);
    assertHeldAt(0, running);
    assertThat(stages).hasSize(2);
    stages.get(0).complete(null);
    until(() -> stages.size() == 3);
    awaitCommitted(2);
    assertHeldAt(2, running);
    stages.get(2).complete(null);
    awaitCommitted(3);
  }

  /** A writer then leaves out their rows, which could land after a later owner's. */
  @Test
  void theWorkOfCallsThatTheConsumerGivesUpIsUnwanted() {
    List.of("a", "b").forEach(this::emit);
    List<Errand> writes = new CopyOnWriteArrayList<>();
    closing(
        consumer("worker", events)
            .start(
                record -> writes.add(Objects.requireNonNull(Errand.begin(Zone.current(), this)))));
    try {
      until(() -> writes.size() == 2);
      assertThat(writes).noneMatch(Errand::isUnwanted);
      writes.get(0).drop();
      until(() -> writes.size() >= 3);
      assertThat(writes.get(1).isUnwanted()).isTrue();
      assertThat(writes.get(2).isUnwanted()).isFalse();
    } finally {
      until(
          () -> {
            writes.forEach(Errand::end);
            return broker.committed(group("worker", events), events) == 2;
          });
    }
  }

  @Test
  void anInputWhoseStageFailsIsParkedUnderTheLabelOfTheFailure() {
    String dead = broker.topic("dead", 1);
    emit("a");
    var running = closing(consumer("worker", events).deadLetters(dead).startAsync(10, this::later));
    for (int call : List.of(0, 1)) {
      until(() -> stages.size() > call);
      assertHeldAt(0, running);
      try (Scope scope = zone("worker", RELIGION)) {
        stages.get(call).completeExceptionally(new IllegalStateException("a quaker"));
      }
    }
    awaitCommitted(1);
    expect(watch("matchmaking", dead), "a [religion]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBlockInAStageEndsItsRecordAndLosesNoAllowedOne(int batchSize) {
    String ads = broker.topic("ads", 1);
    var producer = producer("worker");
    emit("faith", RELIGION);
    emit("weather");
    var running =
        closing(
            consumer("worker", events)
                .startBatchesAsync(
                    batchSize,
                    Duration.ofHours(1),
                    10,
                    batch -> {
                      seen.addAll(values(batch));
                      return CompletableFuture.runAsync(
                          () ->
                              batch.forEach(
                                  one -> producer.send(new ProducerRecord<>(ads, one.value()))),
                          pool);
                    }));
    expect(seen, "faith", "weather");
    assertHeldAt(0, running);
    free.complete(null);
    awaitCommitted(2);
    assertThat(values(broker.readRaw(ads))).containsExactly("weather");
    assertThat(seen.size() > 2).as("came again").isEqualTo(batchSize > 1);
  }

  @Test
  void whatAFailedStageSentAndWroteIsUndone() {
    var producer = transactional(PATIENT);
    var state = open();
    free.complete(null);
    emit("a");
    closing(
        consumer("worker", events)
            .transactions(producer)
            .startAsync(
                10,
                record ->
                    CompletableFuture.runAsync(
                            () -> {
                              count(state, "a");
                              producer.send(new ProducerRecord<>(out, "call " + seen.size()));
                              seen.add(record.value());
                              Preconditions.checkState(seen.size() > 1);
                            },
                            pool)
                        .minimalCompletionStage()));
    awaitCommitted(1);
    expect(watch("ads", out), "call 1 []");
    assertThat(stored("a")).isEqualTo(1);
  }
}
