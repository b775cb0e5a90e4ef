package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Lost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task's record that Kafka can never take fails its input, unless the task replaces it. */
@SuppressWarnings("FutureReturnValueIgnored")
class UnsendableOutputTest extends TasksScenario {
  @ParameterizedTest
  @ValueSource(strings = {"guava", "jdk", "replaced", "followed", "replaced by the handler"})
  void aTooLargeRecordOfAFutureThatTheHandlerRunsStopsItsPartition(String way) {
    var producer = producer("worker");
    Runnable small = () -> producer.send(new ProducerRecord<>(out, "small"));
    Callable<Object> large =
        () -> {
          try {
            return producer.send(new ProducerRecord<>(out, "x".repeat(2_000_000))).get();
          } finally {
            if (way.equals("replaced")) {
              small.run();
            }
          }
        };
    emit("a");
    closing(
        consumer("worker", events)
            .onStopped(stop -> seen.add("stopped"))
            .start(
                record -> {
                  if (way.equals("jdk")) {
                    new FutureTask<>(large).run();
                  } else if (way.equals("replaced by the handler")) {
                    var sent = Futures.submit(large, MoreExecutors.directExecutor());
                    if (catchThrowable(sent::get) != null) {
                      small.run();
                    }
                  } else {
                    var unused = Futures.submit(large, MoreExecutors.directExecutor());
                  }
                  if (way.equals("followed")) {
                    var unused = Futures.submit(small, MoreExecutors.directExecutor());
                  }
                }));
    until(() -> !seen.isEmpty() || committed() == 1);
    assertThat(seen.isEmpty()).isEqualTo(way.startsWith("replaced"));
    if (way.startsWith("replaced")) {
      assertThat(values(broker.readRaw(out))).containsExactly("small");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "get, true",
    "getUnchecked, true",
    "jdk, true",
    "derived, true",
    "nothing, false",
    "list, false",
    "text, false",
    "another failure, false",
    "another future, false"
  })
  void onlyCodeThatTookADirectFuturesFailureReplacesItsRecord(String taken, boolean replaced) {
    var producer = producer("worker");
    var direct = MoreExecutors.directExecutor();
    Callable<Object> large =
        () -> producer.send(new ProducerRecord<>(out, "x".repeat(2 << 20))).get();
    Runnable work =
        () -> {
          if (taken.equals("jdk")) {
            var task = new FutureTask<>(large);
            task.run();
            var unused = catchThrowable(task::get);
          } else {
            var sent = Futures.submit(large, direct);
            var unused =
                switch (taken) {
                  case "get" -> catchThrowable(sent::get);
                  case "getUnchecked" -> catchThrowable(() -> Futures.getUnchecked(sent));
                  case "derived" -> catchThrowable(Futures.transform(sent, x -> x, direct)::get);
                  case "list" -> Futures.allAsList(List.of(sent));
                  case "text" -> sent.toString();
                  case "another failure" ->
                      catchThrowable(Futures.immediateFailedFuture(new Exception())::get);
                  case "another future" -> Futures.submit(() -> sent.get(), direct);
                  default -> sent;
                };
          }
          producer.send(new ProducerRecord<>(out, "small"));
        };
    free.complete(null);
    for (Executor where : List.of(direct, pool)) {
      Attempt call;
      try (Scope scope = zone("worker")) {
        call = callIn(scope);
        where.execute(work);
      }
      Throwable lost = catchThrowable(call::confirm);
      if (replaced) {
        assertThat(lost).as("in %s", where).isNull();
      } else {
        assertThat(lost).as("in %s", where).isNotNull().matches(Lost::isUnsendable);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"throws", "swallows", "another task sends", "sends a shorter one"})
  void anInputIsParkedIfItsTaskLeftARecordThatIsTooLarge(String kind) {
    var producer = producer("worker");
    String dead = broker.topic("dead", 1);
    boolean mends = kind.equals("sends a shorter one");
    var shorter = new ProducerRecord<String, String>(out, "short");
    free.complete(null);
    emit("a");
    var running = new CompletableFuture<GuardedConsumer>();
    running.complete(
        closing(
            consumer("worker", events)
                .deadLetters(dead)
                .start(
                    record -> {
                      pool.submit(
                          () -> {
                            var sent =
                                producer.send(new ProducerRecord<>(out, "x".repeat(2 << 20)));
                            if (!mends) {
                              return kind.equals("throws") ? sent.get() : catchThrowable(sent::get);
                            }
                            // The consumer sees the failure before the task does.
                            assertHeldAt(0, running.join());
                            assertThat(catchThrowable(sent::get)).isNotNull();
                            return producer.send(shorter);
                          });
                      if (!mends) {
                        // The task takes the failure before the consumer looks.
                        pool.submit(
                                () -> kind.startsWith("another") ? producer.send(shorter) : null)
                            .get();
                      }
                    })));
    awaitCommitted(1);
    if (mends) {
      assertThat(broker.readRaw(dead)).isEmpty();
      assertThat(values(broker.readRaw(out))).containsExactly("short");
    } else {
      assertThat(values(broker.readRaw(dead))).containsExactly("a");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stage", "guava", "stage sends a shorter one", "handler catches"})
  void aCallbackOfAFinishedFutureIsATask(String kind) {
    var producer = producer("worker");
    Runnable send =
        () -> Futures.getUnchecked(producer.send(new ProducerRecord<>(out, "x".repeat(2 << 20))));
    free.complete(null);
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = callIn(scope);
      switch (kind) {
        case "stage" -> free.thenRun(send);
        case "guava" -> Futures.immediateVoidFuture().addListener(send, Runnable::run);
        case "stage sends a shorter one" ->
            free.thenRun(
                () -> {
                  seen.add("caught " + catchThrowable(send::run));
                  Futures.getUnchecked(producer.send(new ProducerRecord<>(out, "short")));
                });
        default -> {
          free.thenRun(() -> {});
          seen.add("caught " + catchThrowable(send::run));
        }
      }
    }
    Throwable lost = catchThrowable(call::confirm);
    if (kind.equals("stage") || kind.equals("guava")) {
      assertThat(lost).isInstanceOf(Lost.class).matches(Lost::isUnsendable);
    } else {
      assertThat(seen).singleElement().asString().contains("RecordTooLarge");
      assertThat(lost).isNull();
    }
  }

  /** Both records are in one batch, and so share one exception. */
  @ParameterizedTest
  @CsvSource({"get, true", "join, true", "one twice, false", "neither, false"})
  void aHandlerMayTakeAFailureFromTheFutureThatItsCallbackCompletes(String way, boolean done) {
    var producer =
        closing(
            kafka("worker")
                .producer(SharedBroker.WRITE, SharedBroker.WRITE, Map.of("linger.ms", 60_000)));
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = callIn(scope);
      var sent = List.of(new CompletableFuture<Void>(), new CompletableFuture<Void>());
      for (CompletableFuture<Void> one : sent) {
        producer.send(
            new ProducerRecord<>(out, 0, "key", "value"),
            (stored, failure) -> one.completeExceptionally(new KafkaException(failure)));
      }
      producer.close(Duration.ZERO);
      List<ThrowingCallable> takes =
          switch (way) {
            case "get" -> List.of(sent.get(0)::get, sent.get(1)::get);
            case "join" -> List.of(sent.get(0)::join, sent.get(1)::join);
            case "one twice" -> List.of(sent.get(0)::get, sent.get(0)::join);
            default -> List.of();
          };
      takes.forEach(take -> assertThat(catchThrowable(take)).isNotNull());
    }
    assertThat(catchThrowable(call::confirm) == null).isEqualTo(done);
  }
}
