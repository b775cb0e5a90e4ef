package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.enforcer.internal.carry.Turn;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.kafka.internal.call.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that a handler queues for a worker is a part of its call, also if it is not sealed. */
@SuppressWarnings("FutureReturnValueIgnored")
class BareItemsTest extends TasksScenario {
  private final BlockingQueue<String> queue = new LinkedBlockingQueue<>();
  private GuardedProducer<String, String> slow;

  @BeforeEach
  void makeProducer() {
    slow = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 60_000)));
  }

  @AfterEach
  void endThisThreadsTurn() {
    Turn.end();
  }

  private void send(String value) {
    try (Scope job = zone("worker")) {
      slow.send(new ProducerRecord<>(out, value));
    }
  }

  @Test
  void anInputIsCommittedOnceItsWorkersRecordIsStored() {
    emit("a");
    var running = closing(consumer("worker", events).start(record -> queue.add(record.value())));
    until(() -> !queue.isEmpty());
    assertHeldAt(0, running);
    var sent = new CompletableFuture<Void>();
    new Thread(
            () -> {
              String next = Uninterruptibles.takeUninterruptibly(queue);
              while (!next.isEmpty()) {
                free.join();
                send(next);
                sent.complete(null);
                next = Uninterruptibles.takeUninterruptibly(queue);
              }
            })
        .start();
    closing(() -> queue.add(""));
    until(queue::isEmpty);
    assertHeldAt(0, running);
    free.complete(null);
    sent.join();
    assertHeldAt(0, running);
    slow.flush();
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void aWorkerThatGathersABatchHoldsItsInputsUntilAllAreSent() {
    List<Attempt> calls = List.of(callThat(() -> queue.add("a")), callThat(() -> queue.add("b")));
    List<String> batch = List.of(queue.remove(), queue.remove());
    assertThat(queue.poll()).isNull();
    for (String value : batch) {
      assertThat(calls).noneMatch(Attempt::isConfirmed);
      send(value);
      slow.flush();
    }
    assertThat(queue.poll()).isNull();
    assertThat(calls).allMatch(Attempt::isConfirmed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "stage", "thread", "queue"})
  void anInputWaitsForWhatAWorkerInNoZoneHandsOn(String way) {
    Attempt call = callThat(() -> queue.add("a"));
    var next = new LinkedBlockingQueue<String>();
    var sent = new CompletableFuture<Void>();
    Runnable work =
        () -> {
          free.join();
          send(way.equals("queue") ? next.remove() : "a");
          sent.complete(null);
        };
    if (way.equals("queue")) {
      pool.execute(work);
    }
    String value = queue.remove();
    switch (way) {
      case "task" -> pool.execute(work);
      case "stage" -> CompletableFuture.runAsync(work, pool);
      case "thread" -> new Thread(work).start();
      default -> next.add(value);
    }
    assertThat(queue.poll()).isNull();
    assertThat(call.isConfirmed()).isFalse();
    free.complete(null);
    sent.join();
    assertThat(call.isConfirmed()).isFalse();
    slow.flush();
    until(call::isConfirmed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"poll", "drainTo", "remove", "remove an equal", "iterator", "removeIf"})
  void eachWayOutOfAQueueTakesOneOfTwoLikeItems(String way) {
    List<BlockingQueue<String>> kinds =
        List.of(
            queue,
            new ArrayBlockingQueue<>(2),
            new LinkedBlockingDeque<>(),
            new LinkedTransferQueue<>(),
            new PriorityBlockingQueue<>());
    for (BlockingQueue<String> kind : kinds) {
      Attempt first = callThat(() -> kind.add("a"));
      Attempt second = callThat(() -> kind.addAll(List.of("a")));
      try (Scope job = zone("worker")) {
        takeOne(kind, way);
        assertThat(first.isConfirmed()).isFalse();
      }
      assertThat(first.isConfirmed()).as("%s", kind.getClass()).isTrue();
      assertThat(second.isConfirmed()).as("%s", kind.getClass()).isFalse();
      try (Scope job = zone("worker")) {
        kind.clear();
      }
      assertThat(second.isConfirmed()).isTrue();
    }
  }

  private static void takeOne(BlockingQueue<String> from, String way) {
    var once = List.of(true, false).iterator();
    switch (way) {
      case "poll" -> from.poll();
      case "drainTo" -> from.drainTo(new ArrayList<>(), 1);
      case "remove" -> from.remove("a");
      case "remove an equal" -> from.remove(String.valueOf('a'));
      case "removeIf" -> from.removeIf(item -> once.next());
      default -> {
        var items = from.iterator();
        items.next();
        items.remove();
      }
    }
  }

  @Test
  void anItemIsAwaitedBeforeItsQueueHasEverBeenPolled() {
    for (Queue<String> outbox :
        List.<Queue<String>>of(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedDeque<>())) {
      Attempt call = callThat(() -> outbox.add("a"));
      assertThat(call.isConfirmed()).isFalse();
      try (Scope timer = zone("worker")) {
        slow.send(new ProducerRecord<>(out, outbox.remove()));
      }
      assertThat(call.isConfirmed()).isFalse();
      slow.flush();
      assertThat(call.isConfirmed()).isTrue();
    }
  }

  @Test
  void aQueueThatIsAPoolOrDetachedHoldsUpNothing() {
    var buffers = new LinkedBlockingQueue<byte[]>();
    Runnable borrows =
        () -> {
          byte[] buffer = buffers.poll();
          if (buffer == null) {
            Zones.detach(() -> buffers.add(new byte[1]));
          } else {
            buffers.add(buffer);
          }
        };
    assertThat(List.of(callThat(borrows), callThat(borrows))).allMatch(Attempt::isConfirmed);
    Runnable borrowsAll =
        () -> {
          List<byte[]> all = new ArrayList<>();
          buffers.drainTo(all);
          buffers.addAll(all);
        };
    assertThat(callThat(borrowsAll).isConfirmed()).isTrue();
    assertThat(callThat(() -> Zones.detach(() -> queue.add("a"))).isConfirmed()).isTrue();
  }

  @Test
  void norDoesAPoolThatTheWorkerUses() {
    Attempt call = callThat(() -> queue.add("a"));
    var buffers = new LinkedBlockingQueue<>(List.of(new byte[1]));
    try (Scope job = zone("worker")) {
      seen.add(queue.remove());
      buffers.add(buffers.remove());
    }
    assertThat(call.isConfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesABufferThatTheWorkerGivesBackForTheCall(boolean wrapped) {
    var buffers = new LinkedBlockingQueue<Object>(List.of(new byte[1]));
    var work = new LinkedBlockingQueue<Object>();
    for (int round = 0; round < 3; round++) {
      Attempt call =
          callThat(() -> work.add(wrapped ? List.of(buffers.remove()) : buffers.remove()));
      assertThat(call.isConfirmed()).isFalse();
      Object item = work.remove();
      send("a");
      buffers.add(item instanceof List<?> list ? list.get(0) : item);
      assertThat(work.poll()).isNull();
      assertThat(call.isConfirmed()).isFalse();
      slow.flush();
      assertThat(call.isConfirmed()).isTrue();
    }
  }

  @Test
  void aWorkerDetachesToAddANewBufferToThePool() {
    var buffers = new LinkedBlockingQueue<String>();
    Attempt detached = callThat(() -> queue.add("a"));
    try (Scope job = zone("worker")) {
      String buffer = queue.remove();
      Zones.detach(() -> buffers.add(buffer));
    }
    Attempt held = callThat(() -> queue.add("b"));
    try (Scope job = zone("worker")) {
      buffers.add(queue.remove());
    }
    assertThat(detached.isConfirmed()).isTrue();
    assertThat(held.isConfirmed()).as("it may be for the next worker").isFalse();
  }

  @Test
  void aHandlerThatDrainsItsQueueBeforeItAddsToItWaitsForTheNextCall() {
    Runnable handler =
        () -> {
          queue.drainTo(seen);
          queue.add("item " + seen.size());
        };
    Attempt last = callThat(handler);
    for (int round = 0; round < 3; round++) {
      assertThat(last.isConfirmed()).isFalse();
      Attempt next = callThat(handler);
      assertThat(last.isConfirmed()).isTrue();
      last = next;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewItemIsAwaitedThoughItsHandlerHasPolledTheQueue(boolean findsAnOldItem) {
    if (findsAnOldItem) {
      queue.add("nobody's work");
    }
    Attempt call =
        callThat(
            () -> {
              queue.poll();
              queue.add("a");
            });
    assertThat(call.isConfirmed()).isFalse();
    try (Scope job = zone("worker")) {
      seen.add(queue.remove());
    }
    assertThat(call.isConfirmed()).isTrue();
  }

  @Test
  void soIsWhatASecondHandlerMakesOfItAndAddsToAQueueThatItHasPolled() {
    var next = new LinkedBlockingQueue<String>();
    Attempt first = callThat(() -> queue.add("a"));
    Attempt second =
        callThat(
            () -> {
              next.poll();
              next.add(queue.remove() + "b");
            });
    assertThat(List.of(first, second)).noneMatch(Attempt::isConfirmed);
    try (Scope job = zone("worker")) {
      seen.add(next.remove());
    }
    assertThat(List.of(first, second)).allMatch(Attempt::isConfirmed);
  }

  @Test
  void aCallThatTakesItsWorkersReplyDoesNotWaitForItself() {
    var replies = new LinkedBlockingQueue<String>();
    new Thread(() -> replies.add(Uninterruptibles.takeUninterruptibly(queue))).start();
    emit("a");
    closing(
        consumer("worker", events)
            .transactions(transactional(PATIENT))
            .start(
                record -> {
                  queue.add(record.value());
                  seen.add(replies.take());
                }));
    awaitCommitted(1);
  }

  @Test
  void aListOfRecentItemsHoldsItsInputs() {
    Attempt call = callThat(() -> queue.add("kept only to be looked at"));
    assertThat(queue).hasSize(1);
    ExpectedFailure.of("kafka-input-held", () -> assertThat(call.isConfirmed()).isTrue());
  }

  @Test
  void aRegistryInAQueueHoldsItsInput() {
    var kinds = new ConcurrentLinkedQueue<String>();
    Attempt call =
        callThat(
            () -> {
              if (!kinds.contains("like")) {
                kinds.add("like");
              }
            });
    assertThat(kinds).hasSize(1);
    ExpectedFailure.of(
        "queue-as-list-stops-commits", () -> assertThat(call.isConfirmed()).isTrue());
  }
}
