package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Job;
import dev.pmesh.kafka.internal.call.Lost;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input is not done if a task's output or write has failed, whoever heard of that. */
@SuppressWarnings("FutureReturnValueIgnored")
class TaskFailuresTest extends TasksScenario {
  @ParameterizedTest
  @ValueSource(strings = {"send", "state", "trySend", "visit", "commit", "in the caller", "stage"})
  void anInputComesAgainIfItsTaskWasRefused(String kind) {
    var producer = kind.equals("commit") ? transactional(PATIENT) : producer("worker");
    var state = open();
    var output = new ProducerRecord<String, String>(out, "a");
    Runnable work =
        switch (kind) {
          case "state" -> () -> count(state, "a");
          case "trySend" ->
              () -> Denial.requireNone(producer.trySend(Zone.current(), output, null));
          case "visit" ->
              () -> {
                state.forEach((key, value) -> {});
                producer.send(output);
              };
          case "commit" -> producer::commitTransaction;
          default -> () -> producer.send(output);
        };
    if (!kind.equals("in the caller")) {
      free.complete(null);
    }
    var full =
        new ThreadPoolExecutor(
            1, 1, 1, HOURS, new SynchronousQueue<>(), new ThreadPoolExecutor.CallerRunsPolicy());
    closing(full::shutdown);
    full.execute(free::join);
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  boolean first = seen.isEmpty();
                  seen.add(record.value());
                  if (kind.equals("stage")) {
                    free.thenRun(first ? () -> withNoLease(work) : work);
                    return;
                  }
                  (free.isDone() ? pool : full)
                      .submit(
                          () -> {
                            if (kind.equals("commit")) {
                              producer.beginTransaction();
                              producer.send(output);
                              readReligion();
                            }
                            if (first) {
                              withNoLease(work);
                            } else {
                              work.run();
                            }
                          });
                }));
    awaitCommitted(1);
    assertThat(seen).hasSizeGreaterThan(1);
    if (kind.equals("commit")) {
      // Readers see a transaction only once its markers have followed its commit.
      until(() -> !broker.readRaw(out).isEmpty());
    }
    assertThat(kind.equals("state") ? stored("a") : broker.readRaw(out).size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "state", "next task", "next stage", "next thread"})
  void anInputComesAgainIfItsTaskHadLostItsZone(String kind) {
    var producer = producer("worker");
    var state = open();
    var buffers = new ArrayBlockingQueue<>(1, false, List.of("a"));
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "a"));
    Runnable work =
        switch (kind) {
          case "state" -> () -> count(state, "a");
          case "next task" -> () -> pool.submit(send);
          case "next stage" -> () -> CompletableFuture.runAsync(send, pool);
          case "next thread" -> () -> new Thread(new FutureTask<>(send, null)).start();
          default -> send;
        };
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(record.value());
                  pool.submit(
                      () -> {
                        if (!buffers.isEmpty()) {
                          buffers.poll(); // This makes the first call's task a worker.
                        }
                        work.run();
                      });
                }));
    expect(seen, "a");
    free.complete(null);
    awaitCommitted(1);
    assertThat(kind.equals("state") ? stored("a") : broker.readRaw(out).size()).isEqualTo(1);
  }

  @Test
  void aSendThatAClosedProducerThrowsAtATaskFailsItsCall() {
    free.complete(null);
    var producer = producer("worker");
    for (boolean closed : List.of(false, true)) {
      if (closed) {
        producer.close();
      }
      Attempt call;
      try (Scope scope = zone("worker")) {
        call = callIn(scope);
        pool.submit(() -> producer.send(new ProducerRecord<>(out, "a")));
      }
      assertThat(catchThrowable(call::confirm) instanceof Lost).isEqualTo(closed);
    }
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void anInputWhosePartitionerThrowsInATaskIsParked() {
    String dead = broker.topic("dead", 1);
    var producer =
        closing(kafka("worker").producer(WRITE, WRITE, Map.of("partitioner.class", Picky.class)));
    emit("");
    emit("a");
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record ->
                    CompletableFuture.supplyAsync(
                            () -> producer.send(new ProducerRecord<>(out, record.value())))
                        .join()));
    awaitCommitted(2);
    assertThat(broker.readRaw(dead)).hasSize(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void anInputComesAgainIfItsTaskTookAFailedSendFromItsFuture() {
    var producer = producer("worker");
    var hasty =
        closing(
            kafka("worker")
                .producer(SharedBroker.WRITE, SharedBroker.WRITE, Map.of("max.block.ms", 0)));
    free.complete(null);
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  // Its first send finds no metadata, and times out.
                  var through = seen.isEmpty() ? hasty : producer;
                  seen.add(record.value());
                  pool.submit(() -> through.send(new ProducerRecord<>(out, "a")).get());
                }));
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void inputsComeAgainIfTheirCallsSharedATaskObjectAndSoItHadNoZone() {
    var producer = producer("worker");
    var looking = lookingPool(10);
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "sent"));
    Job job = new Job(() -> new FutureTask<>(send, null).run());
    emit("a");
    emit("b");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  looking.execute(job);
                  seen.add(record.value());
                }));
    expect(seen, "a", "b");
    free.complete(null);
    awaitCommitted(2);
    assertThat(broker.readRaw(out)).hasSizeGreaterThanOrEqualTo(2);
    assertThat(seen.subList(2, seen.size())).contains("a", "b");
  }

  @Test
  void aBacklogThatSharedATaskObjectComesAgainOnlyOnce() {
    int inputs = 20;
    var producer = producer("worker");
    var looking = lookingPool(1000);
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "sent"));
    Job job = new Job(() -> new FutureTask<>(send, null).run());
    IntStream.rangeClosed(1, inputs).forEach(i -> emit(i == inputs ? "last" : "earlier"));
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  looking.execute(job);
                  seen.add(record.value());
                }));
    until(() -> seen.contains("last"));
    free.complete(null);
    awaitCommitted(inputs);
    assertThat(broker.readRaw(out)).hasSizeGreaterThanOrEqualTo(inputs);
    assertThat(seen).filteredOn("last"::equals).hasSize(2);
  }
}
