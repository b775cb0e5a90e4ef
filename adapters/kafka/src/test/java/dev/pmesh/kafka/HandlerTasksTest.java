package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.Zones;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tasks that a handler hands on are part of its call, however that is committed. */
@SuppressWarnings("FutureReturnValueIgnored")
class HandlerTasksTest extends TasksScenario {
  @ParameterizedTest
  @ValueSource(strings = {"in the transaction", "beside it", "state", "parked", "blocked"})
  void anInputWaitsForItsTask(String kind) {
    var builder = consumer("worker", events).deadLetters(broker.topic("dead", 1));
    var producer = kind.equals("in the transaction") ? transactional(PATIENT) : producer("worker");
    if (kind.equals("in the transaction")) {
      builder.transactions(producer);
    } else if (kind.equals("beside it") || kind.equals("blocked")) {
      builder.transactions(transactional(PATIENT));
    }
    var state = open();
    String ads = broker.topic("ads", 1);
    emit("a", RELIGION);
    var running =
        closing(
            builder.start(
                record -> {
                  pool.execute(() -> producer.send(new ProducerRecord<>(out, record.value())));
                  seen.add(record.value());
                  switch (kind) {
                    case "state" -> count(state, "calls");
                    case "parked" -> throw new IllegalStateException("a bug");
                    case "blocked" -> producer.send(new ProducerRecord<>(ads, record.value()));
                    default -> {}
                  }
                }));
    expect(seen, "a");
    assertHeldAt(0, running);
    free.complete(null);
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputWaitsForATaskThatASendsCallbackHandsOn(boolean transactions) {
    Map<String, Object> slow = Map.of("linger.ms", 500, "transaction.timeout.ms", 200_000);
    var builder = consumer("worker", events);
    var producer =
        transactions ? transactional(slow) : closing(kafka("worker").producer(WRITE, WRITE, slow));
    if (transactions) {
      builder.transactions(producer);
    }
    emit("a");
    var running =
        closing(
            builder.start(
                record ->
                    producer.send(
                        new ProducerRecord<>(out, "first"),
                        (stored, failure) -> {
                          pool.execute(() -> producer.send(new ProducerRecord<>(out, "second")));
                          seen.add("stored");
                        })));
    expect(seen, "stored");
    assertHeldAt(0, running);
    free.complete(null);
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatATaskWithNoneEntersIsPartOfItsCall(boolean refused) {
    var slow = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 200_000)));
    var buffers = new ArrayBlockingQueue<>(2, false, List.of("a", "b"));
    var sent = new CompletableFuture<Void>();
    Runnable work =
        () -> {
          try (Scope scope = zone("worker")) {
            slow.send(new ProducerRecord<>(out, "a"));
            sent.complete(null);
          }
        };
    free.complete(null);
    emit("a");
    var running =
        closing(
            consumer("worker", events)
                .start(
                    record -> {
                      Runnable task = refused && seen.isEmpty() ? () -> withNoLease(work) : work;
                      seen.add(record.value());
                      pool.submit(
                          () -> {
                            buffers.poll(); // This makes the task a worker.
                            task.run();
                          });
                    }));
    until(() -> sent.isDone() || committed() == 1);
    assertHeldAt(0, running);
    slow.flush();
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void aThreadThatATaskStartsHasItsZoneWhileTheInputWaits() {
    var producer = producer("worker");
    emit("a", RELIGION);
    emit("b");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(record.value());
                  Runnable send = () -> producer.send(new ProducerRecord<>(out, record.value()));
                  pool.execute(() -> new Thread(send).start());
                }));
    expect(seen, "a", "b");
    free.complete(null);
    awaitCommitted(2);
    assertThat(values(broker.readRaw(out))).containsExactlyInAnyOrder("a", "b");
    expect(watch("ads", out), "b []");
  }

  @Test
  void whatATaskSendsAndWritesIsUndoneWithItsCall() {
    var producer = transactional(PATIENT);
    var state = open();
    emit("a");
    var running =
        closing(
            consumer("worker", events)
                .transactions(producer)
                .start(
                    record -> {
                      String call = "call " + seen.size();
                      pool.execute(
                          () -> {
                            count(state, "a");
                            producer.send(new ProducerRecord<>(out, call));
                          });
                      seen.add(call);
                      if (call.equals("call 0")) {
                        throw new IllegalStateException("once");
                      }
                    }));
    expect(seen, "call 0");
    assertHeldAt(0, running);
    assertThat(seen).hasSize(1);
    free.complete(null);
    awaitCommitted(1);
    expect(watch("ads", out), "call 1 []");
    assertThat(stored("a")).isEqualTo(1);
  }

  @Test
  void aStateOfTheConsumersOwnTakesATasksWriteOnlyWithItsInput() {
    var state = new AtomicReference<KeyedState<String, Long>>();
    emit("a");
    closing(
        consumer("worker", events)
            .onPartitions(
                new PartitionListener() {
                  @Override
                  public void assigned(Collection<TopicPartition> partitions) {
                    state.set(open());
                  }
                })
            .start(
                record -> {
                  pool.execute(() -> count(state.get(), "a"));
                  seen.add(record.value());
                  if (seen.size() == 1) {
                    throw new IllegalStateException("once");
                  }
                }));
    until(() -> !seen.isEmpty());
    free.complete(null);
    awaitCommitted(1);
    assertThat(stored("a")).isEqualTo(1);
  }

  @Test
  void aConsumerThatClosesLeavesAnInputWhoseTaskHasNotRun() {
    var producer = producer("worker");
    var closed = new AtomicReference<GuardedConsumer>();
    closed.set(
        consumer("worker", events)
            .settings(HASTY)
            .transactions(transactional(PATIENT))
            .start(
                record -> {
                  pool.execute(() -> producer.send(new ProducerRecord<>(out, record.value())));
                  closed.get().close();
                }));
    emit("a");
    closed.get().ended().join();
    assertThat(committed()).isZero();
  }

  @Test
  void aFirstWriteLetsTheTasksOfEarlierCallsGoFirst() {
    var state = open();
    emit("by a task");
    emit("at once");
    var running =
        closing(
            consumer("worker", events)
                .start(
                    record -> {
                      seen.add(record.value());
                      Runnable append =
                          () ->
                              state.put(
                                  "order",
                                  10 * state.get("order").orElse(0L) + record.offset() + 1);
                      (record.offset() == 0 ? pool : MoreExecutors.newDirectExecutorService())
                          .submit(append);
                    }));
    expect(seen, "by a task", "at once");
    assertHeldAt(0, running);
    free.complete(null);
    awaitCommitted(2);
    assertThat(stored("order")).isEqualTo(12);
  }

  @Test
  void aTaskOfACallThatWasGivenUpCannotSendInALaterTransaction() {
    var producer = transactional(PATIENT);
    var late = new AtomicReference<Runnable>();
    List<String> errors = errors();
    emit("a", RELIGION);
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "late"));
    try (var running =
        consumer("worker", events)
            .settings(HASTY)
            .transactions(producer)
            .start(record -> late.set(Zone.current().wrap(send)))) {
      until(() -> errors.stream().anyMatch(line -> line.contains("Zones.detach")));
    }
    assertThat(committed()).isZero();
    producer.beginTransaction();
    assertThatThrownBy(late.get()::run).hasMessageContaining("its handler's call has ended");
  }

  @Test
  void detachedWorkOutlivesItsInputAndKeepsItsLabel() {
    var producer = producer("worker");
    emit("a", RELIGION);
    emit("b");
    closing(
        consumer("worker", events)
            .transactions(transactional(PATIENT))
            .start(
                record -> {
                  Runnable send = () -> producer.send(new ProducerRecord<>(out, record.value()));
                  Zones.detach(() -> pool.execute(send));
                }));
    awaitCommitted(2);
    free.complete(null);
    expect(watch("matchmaking", out), "a [religion]", "b []");
  }
}
