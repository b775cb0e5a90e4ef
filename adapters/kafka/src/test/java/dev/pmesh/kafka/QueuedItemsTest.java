package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.local.Child;
import dev.pmesh.local.Jvm;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sealed item that a handler queues holds back its input's commit, and nothing else. */
@SuppressWarnings("FutureReturnValueIgnored")
class QueuedItemsTest extends KafkaScenario {
  private static final long LIMIT = Tasks.LIMIT.toNanos();

  private final Queue<Sealed<String>> queue = new LinkedBlockingDeque<>();
  private final Turns turns = new Turns(Tasks.LIMIT);
  private final TopicPartition first = new TopicPartition("events", 0);
  private final TopicPartition second = new TopicPartition("events", 1);

  private long committed() {
    return broker.committed(group("worker", events), events);
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "addAll", "task"})
  void anInputIsCommittedOnceItsWorkersRecordIsStored(String way) {
    String out = broker.topic("out", 1);
    var slow = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 60_000)));
    var later = new CompletableFuture<Void>();
    var called = new CompletableFuture<Void>();
    emit("faith", RELIGION);
    emit("weather");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  Sealed<String> item = Sealed.of(record.value());
                  switch (way) {
                    case "add" -> queue.add(item);
                    case "addAll" -> queue.addAll(List.of(item));
                    default -> later.thenRun(() -> queue.add(item));
                  }
                  if (record.offset() == 1) {
                    called.complete(null);
                  }
                }));
    called.join();
    later.complete(null);
    forAWhile(() -> committed() == 0);
    for (long offset : List.of(0L, 1L)) {
      try (Scope job = zone("worker")) {
        // Stages run newest first.
        var item =
            queue.stream()
                .filter(one -> offset == 1 || one.label().equals(mesh.label(RELIGION)))
                .findFirst()
                .orElseThrow();
        queue.remove(item);
        slow.send(new ProducerRecord<>(out, item.open()));
      }
      forAWhile(() -> committed() == offset);
      slow.flush();
      awaitCommitted(offset + 1);
    }
    expect(watch("ads", out), "weather []");
  }

  @Test
  void afterAKillTheInputsOfQueuedItemsComeAgain(@TempDir Path dir) {
    emit("a");
    emit("b", RELIGION);
    String credentials = broker.credentials(Role.SERVICE, "worker").dir().toString();
    List<String> args = List.of(credentials, broker.bootstrap(), events);
    List<String> options = List.of("-Djava.io.tmpdir=" + dir);
    try (Child doomed =
        Child.start(Jvm.launch("queuer", dir, 96, options, Doomed.class.getName(), args))) {
      doomed.await("queueing", Duration.ofMinutes(2), () -> doomed.logTail().contains("queued 2"));
      forAWhile(() -> committed() == 0);
    }
    assertThat(committed()).isZero();
    expect(watch("worker", events), "a []", "b [religion]");
  }

  @Test
  void aQueueThatNobodyEmptiesHoldsUpNeitherTheHandlerNorTheLastCommit() {
    int inputs = Outbox.MAX_INPUTS_A_PARTITION + 2_000;
    try (Scope scope = zone("gateway")) {
      for (int i = 0; i < inputs; i++) {
        gateway.send(new ProducerRecord<>(events, "a"));
      }
    }
    try (var consumer =
        consumer("worker", events).start(record -> queue.add(Sealed.of(record.value())))) {
      until(() -> queue.size() == inputs);
    }
    assertThat(committed()).isEqualTo(inputs);
  }

  @Test
  void anItemDoesNotMoveTheCommitOfKeyedStateBack() {
    var log = new TopicPartition(broker.changelog(1), 0);
    var state = closing(kafka("worker").state(log, Serdes.String(), Serdes.Long()));
    emit("queued");
    emit("counted");
    emit("queued later");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  queue.add(Sealed.of(record.value()));
                  if (record.offset() == 1) {
                    state.put("key", 1L);
                  }
                }));
    until(() -> queue.size() == 3);
    awaitCommitted(2);
    forAWhile(() -> committed() >= 2);
  }

  @Test
  void anItemIsHeldUntilTheZoneThatOpenedItEndsOrItsTimeIsUp() {
    Outbox outbox = new Outbox();
    Runnable open = hold(outbox, first, 3);
    var unused = hold(outbox, first, 4);
    long now = System.nanoTime();
    try (Scope job = zone("worker")) {
      open.run();
      assertThat(outbox.oldest(first, now)).isEqualTo(3);
    }
    assertThat(outbox.oldest(first, now)).isEqualTo(4);
    assertThat(outbox.oldest(first, System.nanoTime() + LIMIT + 1)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void onlyAnEarlierItemsTurnGivesAnItemMoreTime() {
    Outbox outbox = new Outbox();
    var unused = hold(outbox, second, 9);
    Runnable open = hold(outbox, first, 3);
    unused = hold(outbox, first, 4);
    long late = System.nanoTime() + LIMIT + 1;
    try (Scope job = zone("worker")) {
      open.run();
    }
    assertThat(outbox.oldest(first, late)).isEqualTo(4);
    assertThat(outbox.oldest(second, late)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void soDoesTheTurnOfAnotherConsumersItem() {
    Outbox ahead = new Outbox();
    Outbox behind = new Outbox();
    Runnable open = hold(ahead, first, 3);
    var unused = hold(behind, second, 9);
    long late = System.nanoTime() + LIMIT + 1;
    try (Scope job = zone("worker")) {
      open.run();
    }
    assertThat(ahead.oldest(first, late)).isEqualTo(Long.MAX_VALUE);
    assertThat(behind.oldest(second, late)).isEqualTo(9);
    assertThat(behind.oldest(second, System.nanoTime() + LIMIT + 1)).isEqualTo(Long.MAX_VALUE);
    assertThat(ahead.oldest(first, System.nanoTime())).isEqualTo(Long.MAX_VALUE);
  }

  /** The earlier call has more items to go, and a rebalance may have let go of its input. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesTheTurnOfOneItemOfABatch(boolean dropped) {
    Outbox outbox = new Outbox();
    Outbox.Items batch = new Outbox.Items(turns);
    outbox.add(first, 3, batch);
    Runnable open = batch.add();
    var unused = batch.add();
    unused = hold(outbox, second, 9);
    if (dropped) {
      outbox.drop(List.of(first));
    }
    long late = System.nanoTime() + LIMIT + 1;
    try (Scope job = zone("worker")) {
      open.run();
    }
    assertThat(outbox.oldest(first, late)).isEqualTo(dropped ? Long.MAX_VALUE : 3);
    assertThat(outbox.oldest(second, late)).isEqualTo(9);
    assertThat(outbox.oldest(second, System.nanoTime() + LIMIT + 1)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void anItemCountsOnceThoughAQueuesMethodsCallEachOther() {
    Outbox outbox = new Outbox();
    try (Scope scope = zone("worker");
        var call = new Attempt(scope.zone(), null, false, new Tasks(Duration.ZERO, () -> false))) {
      queue.add(Sealed.of("a"));
      outbox.add(first, 3, call.takeItems());
    }
    long now = System.nanoTime();
    try (Scope job = zone("worker")) {
      assertThat(queue.remove().open()).isEqualTo("a");
    }
    assertThat(outbox.oldest(first, now)).isEqualTo(Long.MAX_VALUE);
  }

  private Runnable hold(Outbox outbox, TopicPartition partition, long offset) {
    Outbox.Items items = new Outbox.Items(turns);
    outbox.add(partition, offset, items);
    return items.add();
  }

  /** Its worker never gets a turn. */
  static final class Doomed {
    private Doomed() {}

    public static void main(String[] args) {
      Queue<Sealed<String>> queue = new LinkedBlockingQueue<>();
      new GuardedKafka(
              TestMesh.start(POLICY).enforcer("worker").gate(),
              Credentials.load(Path.of(args[0])),
              args[1])
          .consumer(group("worker", args[2]), READ, READ)
          .topics(args[2])
          .start(record -> queue.add(Sealed.of(record.value())));
      until(() -> queue.size() == 2);
      System.out.println("queued 2");
      new CompletableFuture<Void>().join();
    }
  }
}
