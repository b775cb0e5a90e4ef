package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sealed item that a handler queues is a part of its call. */
@SuppressWarnings("FutureReturnValueIgnored")
class QueuedItemsTest extends TasksScenario {
  private final Queue<Sealed<String>> queue = new LinkedBlockingDeque<>();

  @ParameterizedTest
  @ValueSource(strings = {"add", "addAll", "task"})
  void anInputIsCommittedOnceItsWorkersRecordIsStored(String way) {

    var slow = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 60_000)));
    var later = new CompletableFuture<Void>();
    var called = new CompletableFuture<Void>();
    emit("faith", RELIGION);
    emit("weather");
    var running =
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
    assertHeldAt(0, running);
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
      assertHeldAt(offset, running);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closingCommitsPastAnUnopenedItemOnlyIfItWasDetached(boolean detached) {
    Executor way = detached ? Zones::detach : Runnable::run;
    emit("a");
    try (var consumer =
        consumer("worker", events)
            .start(record -> way.execute(() -> queue.add(Sealed.of(record.value()))))) {
      until(() -> !queue.isEmpty());
    }
    assertThat(committed()).isEqualTo(detached ? 1 : 0);
  }

  @Test
  void aTransactionWaitsForAnItemToo() {
    emit("a");
    var running =
        closing(
            consumer("worker", events)
                .transactions(transactional(PATIENT))
                .start(record -> queue.add(Sealed.of(record.value()))));
    until(() -> !queue.isEmpty());
    assertHeldAt(0, running);
    sendNext(producer("worker"));
    awaitCommitted(1);
  }

  @Test
  void anItemThatItsOwnCallOpensHoldsUpNothing() {
    emit("a");
    closing(
        consumer("worker", events)
            .transactions(transactional(PATIENT))
            .start(
                record -> {
                  queue.add(Sealed.of(record.value()));
                  seen.add(queue.remove().open());
                }));
    awaitCommitted(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputComesAgainIfItsWorkersSendFails(boolean closed) {
    // Its first send finds no metadata, and times out.
    var broken = closing(kafka("worker").producer(WRITE, WRITE, Map.of("max.block.ms", 0)));
    if (closed) {
      broken.close();
    }
    emit("a");
    closing(consumer("worker", events).start(record -> queue.add(Sealed.of(record.value()))));
    assertThat(catchThrowable(() -> sendNext(broken)) != null).isEqualTo(closed);
    sendNext(producer("worker"));
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void anItemThatAFullQueueTurnsDownHoldsUpNothing() {
    var small = new ArrayBlockingQueue<Sealed<String>>(1);
    assertThat(callThat(() -> small.offer(Sealed.of("a"))).isConfirmed()).isFalse();
    assertThat(callThat(() -> small.offer(Sealed.of("b"))).isConfirmed()).isTrue();
    Runnable adds = () -> assertThat(catchThrowable(() -> small.add(Sealed.of("c")))).isNotNull();
    assertThat(callThat(adds).isConfirmed()).isTrue();
    for (var both : List.of(List.of(small, queue), List.of(queue, small))) {
      Attempt call =
          callThat(
              () -> {
                Sealed<String> item = Sealed.of("d");
                both.forEach(one -> one.offer(item));
              });
      assertThat(call.isConfirmed()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputWaitsForWhatTheOpenersTaskSends(boolean openedByAnotherCall) {
    var slow = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 60_000)));
    Attempt call = callThat(() -> queue.add(Sealed.of("a")));
    try (Scope job = zone("worker")) {
      if (openedByAnotherCall) {
        callIn(job);
      }
      String value = queue.remove().open();
      assertThat(call.isConfirmed()).isFalse();
      pool.execute(() -> slow.send(new ProducerRecord<>(out, value)));
    }
    assertThat(call.isConfirmed()).isFalse();
    free.complete(null);
    CompletableFuture.runAsync(() -> {}, pool).join();
    assertThat(call.isConfirmed()).isFalse();
    slow.flush();
    assertThat(call.isConfirmed()).isTrue();
  }

  @Test
  void anInputComesAgainIfTheOpenersTaskIsDropped() {
    Attempt call = callThat(() -> queue.add(Sealed.of("a")));
    try (Scope job = zone("worker")) {
      String value = queue.remove().open();
      pool.execute(() -> seen.add(value));
    }
    pool.shutdownNow();
    assertThat(call.failure()).hasMessageContaining("dropped by its pool");
  }

  @Test
  void anInputFollowsItsItemThroughAnyNumberOfQueues() {
    Attempt call = callThat(() -> queue.add(Sealed.of("a")));
    for (int lap = 0; lap < 20_000; lap++) {
      try (Scope job = zone("worker")) {
        queue.add(Sealed.of(queue.remove().open()));
      }
    }
    assertThat(call.isConfirmed()).isFalse();
    sendNext(producer("worker"));
    until(call::isConfirmed);
  }

  @Test
  void aCallThatOpensTheLastCallsItemAndQueuesItsOwnFreesTheLast() {
    Attempt first = callThat(() -> queue.add(Sealed.of("a")));
    Attempt second =
        callThat(
            () -> {
              seen.add(queue.remove().open());
              queue.add(Sealed.of("b"));
            });
    assertThat(first.isConfirmed()).isTrue();
    assertThat(second.isConfirmed()).isFalse();
  }

  @Test
  void aBufferThatGoesBackToItsPoolHoldsUpNothing() {
    var buffers = new LinkedBlockingQueue<>(List.of(new byte[1]));
    assertThat(callThat(() -> buffers.add(buffers.remove())).isConfirmed()).isTrue();
  }

  @Test
  void aPartlyRefusedAddAllHoldsItsInputOnlyForWhatWasAdded() {
    var small = new LinkedBlockingDeque<Sealed<String>>(1);
    Runnable adds = () -> small.addAll(List.of(Sealed.of("a"), Sealed.of("b")));
    Attempt call = callThat(() -> assertThat(catchThrowable(adds::run)).isNotNull());
    assertThat(call.isConfirmed()).isFalse();
    try (Scope job = zone("worker")) {
      seen.add(small.remove().open());
    }
    assertThat(call.isConfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unopened", "opened", "sealed anew"})
  void anItemThatAnotherCallQueuesAgainHoldsBothInputs(String way) {
    var inbox = new LinkedBlockingQueue<Sealed<String>>();
    Attempt first = callThat(() -> inbox.add(Sealed.of("a")));
    Attempt second =
        callThat(
            () -> {
              Sealed<String> item = inbox.remove();
              String value = way.equals("unopened") ? "" : item.open();
              queue.add(way.equals("sealed anew") ? Sealed.of(value) : item);
            });
    assertThat(List.of(first, second)).noneMatch(Attempt::isConfirmed);
    sendNext(producer("worker"));
    until(() -> first.isConfirmed() && second.isConfirmed());
  }

  @Test
  void anItemInTwoQueuesIsAwaitedInBoth() {
    var other = new LinkedBlockingQueue<Sealed<String>>();
    Attempt call =
        callThat(
            () -> {
              Sealed<String> item = Sealed.of("a");
              other.add(item);
              queue.add(item);
            });
    try (Scope job = zone("worker")) {
      Sealed<String> item = other.remove();
      seen.add(item.open() + item.open());
    }
    assertThat(call.isConfirmed()).isFalse();
    sendNext(producer("worker"));
    until(call::isConfirmed);
  }

  private void sendNext(GuardedProducer<String, String> producer) {
    until(() -> !queue.isEmpty());
    try (Scope job = zone("worker")) {
      producer.send(new ProducerRecord<>(out, queue.remove().open()));
    }
  }

  /** Its worker never gets a turn. */
  static final class Doomed {
    private Doomed() {}

    public static void main(String[] args) {
      Queue<Sealed<String>> queue = new LinkedBlockingQueue<>();
      new GuardedKafka(
              TestMesh.start(POLICY).enforcer("worker").boundary(),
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
