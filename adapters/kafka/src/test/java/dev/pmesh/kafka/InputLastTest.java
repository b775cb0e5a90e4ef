package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a call ends, and whatever it sent through, its input is committed with that or later. */
@SuppressWarnings("FutureReturnValueIgnored")
class InputLastTest extends KafkaScenario {
  private static final Map<String, Object> PATIENT = Map.of("transaction.timeout.ms", 200_000);

  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final String out = broker.topic("out", 1);
  private final ExecutorService pool = Executors.newSingleThreadExecutor();
  private final CompletableFuture<Void> free = new CompletableFuture<>();
  private final List<Runnable> wrapped = new CopyOnWriteArrayList<>();

  private long committed() {
    return broker.committed(group("worker", events), events);
  }

  @Test
  void aRetryIsCommittedTogetherWithItsInput() {
    String retry = broker.topic("retry", 1);
    var producer = transactional(Map.of());
    emit("a");
    emit("b");
    closing(
        consumer("worker", events)
            .transactions(producer)
            .retries(retry, 1)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  if (record.value().equals("b")) {
                    // What a restart would go on from, if the process died here.
                    seen.add("from " + broker.stable(group("worker", events), events));
                  }
                  producer.send(new ProducerRecord<>(out, record.value()));
                  if (record.value().equals("a") && !record.topic().equals(retry)) {
                    throw new IllegalStateException("later");
                  }
                }));
    expect(watch("ads", out), "b []", "a []");
    assertThat(seen).containsExactly("from 1");
  }

  @Test
  void withoutTransactionsARetryIsCommittedWithItsInputAndAfterEarlierOutputs() {
    String retry = broker.topic("retry", 1);
    var stuck = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 100_000)));
    List.of("earlier", "fails", "next").forEach(this::emit);
    closing(
        consumer("worker", events)
            .retries(retry, 1)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  if (record.topic().equals(retry)) {
                    return;
                  }
                  if (record.value().equals("earlier")) {
                    stuck.send(new ProducerRecord<>(out, "receipt"));
                  } else if (record.value().equals("fails")) {
                    seen.add("failed");
                    throw new IllegalStateException("later");
                  } else {
                    seen.add("from " + broker.stable(group("worker", events), events));
                  }
                }));
    try {
      until(() -> !seen.isEmpty());
      forAWhile(() -> committed() == 0);
    } finally {
      stuck.flush();
    }
    expect(seen, "failed", "from 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocked", "parked"})
  void aCallThatThrowsIsDoneOnlyOnceItsOtherSendsAreStored(String end) {
    String ads = broker.topic("ads", 1);
    var stuck = kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 100_000));
    var sound = producer("worker");
    var producer = transactional(PATIENT);
    emit("faith", RELIGION);
    closing(
        consumer("worker", events)
            .transactions(producer)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  (seen.isEmpty() ? stuck : sound).send(new ProducerRecord<>(out, "receipt"));
                  seen.add(record.value());
                  if (end.equals("blocked")) {
                    producer.send(new ProducerRecord<>(ads, record.value()));
                  }
                  throw new IllegalStateException("a bug");
                }));
    try {
      expect(seen, "faith");
      forAWhile(() -> committed() == 0);
    } finally {
      stuck.close(Duration.ZERO);
    }
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("receipt");
  }

  @Test
  void inputsWaitForTheApplicationsOwnTransactionAndComeAgainIfItIsAborted() {
    var producer = transactional(PATIENT);
    producer.beginTransaction();
    emit("a");
    emit("b");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  synchronized (producer) {
                    Calls.await(producer.send(new ProducerRecord<>(out, record.value())));
                  }
                  seen.add(record.value());
                }));
    expect(seen, "a", "b");
    forAWhile(() -> committed() == 0);

    synchronized (producer) {
      producer.abortTransaction();
      producer.beginTransaction();
    }
    expect(seen, "a", "b", "a", "b");
    producer.commitTransaction();
    awaitCommitted(2);
    expect(watch("ads", out), "a []", "b []");
  }

  private void handOn(String way, Runnable task) {
    switch (way) {
      case "execute" -> pool.execute(task);
      case "submit" -> pool.submit(task);
      case "async" -> CompletableFuture.runAsync(task, pool);
      case "callback" -> free.thenRun(task);
      case "complete" -> new CompletableFuture<>().completeAsync(() -> run(task), pool);
      case "thread" ->
          new Thread(
                  () -> {
                    free.join();
                    task.run();
                  })
              .start();
      default -> wrapped.add(Zone.current().wrap(task));
    }
  }

  private static boolean run(Runnable task) {
    task.run();
    return true;
  }

  private GuardedConsumer startSendingLate(ConsumerBuilder<String, String> builder, String way) {
    var producer = producer("worker");
    pool.execute(free::join);
    emit("a");
    var running =
        closing(
            builder.start(
                record -> {
                  handOn(way, () -> producer.send(new ProducerRecord<>(out, record.value())));
                  seen.add(record.value());
                }));
    expect(seen, "a");
    return running;
  }

  @AfterEach
  void endPool() {
    pool.shutdownNow();
    free.complete(null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"execute", "submit", "async", "callback", "wrap", "complete", "thread"})
  void anInputWaitsForATaskThatHasYetToSend(String way) {
    assertHeldAt(0, startSendingLate(consumer("worker", events), way));
    free.complete(null);
    wrapped.forEach(Runnable::run);
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void aCallThatAbortsItsOwnTransactionIsDone() {
    var producer = transactional(Map.of());
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(record.value());
                  producer.beginTransaction();
                  producer.send(new ProducerRecord<>(out, record.value()));
                  producer.abortTransaction();
                }));
    awaitCommitted(1);
    assertThat(seen).containsExactly("a");
  }
}
