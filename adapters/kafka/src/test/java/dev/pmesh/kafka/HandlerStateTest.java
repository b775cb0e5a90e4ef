package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed state that a consumer's handler writes counts each record once. */
class HandlerStateTest extends KafkaScenario {
  private final TopicPartition log = new TopicPartition(broker.changelog(1), 0);
  private KeyedState<String, Integer> counts;
  private GuardedProducer<String, String> producer;

  @BeforeEach
  void openState() {
    counts = open();
  }

  private KeyedState<String, Integer> open() {
    return closing(kafka("worker").state(log, Serdes.String(), Serdes.Integer()));
  }

  private ConsumerBuilder<String, String> counter(boolean inTransactions) {
    producer = inTransactions ? transactional(Map.of()) : producer("worker");
    var builder = consumer("worker", events);
    return inTransactions ? builder.transactions(producer) : builder;
  }

  private void count() {
    counts.put("key", counts.get("key").orElse(0) + 1);
  }

  private String read(KeyedState<String, Integer> state) {
    try (Scope scope = zone("worker")) {
      return labelled(state.get("key").orElse(0));
    }
  }

  private void expectCount(String expected) {
    until(() -> read(counts).equals(expected));
    assertThat(read(open())).as("rebuilt").isEqualTo(expected);
  }

  /** A block undoes a transaction. Without one, what came before the block stands. */
  @ParameterizedTest
  @CsvSource({"true, 1 []", "false, 2 [religion]"})
  void aBatchThatIsHandedOverAgainCountsOnce(boolean inTransactions, String expected) {
    String ads = broker.topic("ads", 1);
    emit("click");
    emit("faith", RELIGION);
    closing(
        counter(inTransactions)
            .startBatches(
                2,
                Duration.ofHours(1),
                batch -> {
                  batch.forEach(record -> count());
                  producer.send(new ProducerRecord<>(ads, "changed")).get();
                }));
    awaitCommitted(2);
    expectCount(expected);
    expect(watch("ads", ads), "changed []");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallThatFailsOrIsParkedLeavesNothingAndOneThatSucceedsCarriesItsReads(
      boolean inTransactions) {
    AtomicBoolean failed = new AtomicBoolean();
    List.of("poison", "click").forEach(this::emit);
    closing(
        counter(inTransactions)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  count();
                  readReligion();
                  if (!failed.getAndSet(true)) {
                    throw new IllegalStateException("poison");
                  }
                }));
    awaitCommitted(2);
    expectCount("1 [religion]");
  }

  @Test
  void aParkedRecordLeavesNoneOfItsWrites() {
    var histories = new TopicPartition(broker.changelog(1), 0);
    var history = closing(kafka("worker").state(histories, Serdes.String(), Serdes.String()));
    List.of("click", "grow", "click").forEach(this::emit);
    closing(
        counter(false)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  if (record.offset() < 2) {
                    count();
                  }
                  history.put("key", record.value().equals("grow") ? "x".repeat(2 << 20) : "x");
                }));
    awaitCommitted(3);
    expectCount("1 []");
  }

  @Test
  void withoutTransactionsAWriteIsCommittedWithItsInput() {
    List.of("a", "b", "c").forEach(this::emit);
    List<Long> committedAtEachCall = new CopyOnWriteArrayList<>();
    closing(
        counter(false)
            .start(
                record -> {
                  committedAtEachCall.add(broker.stable(group("worker", events), events));
                  count();
                }));
    expectCount("3 []");
    assertThat(committedAtEachCall).containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHandlerWhoseStateIsOutOfDateCountsFromTheNewValue(boolean inTransactions) {
    var other = open();
    try (Scope scope = zone("worker", RELIGION)) {
      other.put("key", 7);
    }
    emit("click");
    closing(counter(inTransactions).start(record -> count()));
    awaitCommitted(1);
    expectCount("8 [religion]");
  }

  @Test
  void aTimersWriteWaitsForTheHandlersAndAReadDoesNot() {
    CompletableFuture<Void> written = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    emit("click");
    closing(
        counter(false)
            .start(
                record -> {
                  count();
                  written.complete(null);
                  release.join();
                }));
    written.join();
    var timer =
        CompletableFuture.runAsync(
            () -> {
              try (Scope scope = zone("worker")) {
                counts.forEach((key, count) -> counts.put(key, count * 10));
              }
            });
    try {
      forAWhile(() -> !timer.isDone() && read(counts).equals("0 []"));
    } finally {
      release.complete(null);
    }
    timer.join();
    expectCount("10 []");
  }

  @Test
  void aRebuildWaitsForAFormerOwnersTransaction() throws Exception {
    var former =
        closing(
            kafka("worker")
                .producer(
                    SharedBroker.WRITE,
                    Serdes.Integer().serializer(),
                    Map.of("transactional.id", events)));
    former.initTransactions();
    former.beginTransaction();
    try (Scope scope = zone("worker", RELIGION)) {
      former.send(new ProducerRecord<>(log.topic(), "key", 7)).get();
    }
    var rebuilt = CompletableFuture.supplyAsync(this::open);
    forAWhile(() -> !rebuilt.isDone());
    former.commitTransaction();
    assertThat(read(rebuilt.join())).isEqualTo("7 [religion]");
  }

  /** To the adapter, the one broker is another under another name. */
  @Test
  void aHandlerMayReadAStateOnOtherBrokersAndCannotWriteIt() {
    var elsewhere =
        new GuardedKafka(
            mesh.enforcer("worker").boundary(),
            broker.credentials(Role.SERVICE, "worker"),
            broker.bootstrap().replace("127.0.0.1", "localhost"));
    counts = closing(elsewhere.state(log, Serdes.String(), Serdes.Integer()));
    List<String> errors = errors();
    List.of("read", "write").forEach(this::emit);
    var running =
        closing(
            counter(false)
                .deadLetters(broker.topic("dead", 1))
                .start(
                    record -> {
                      if (counts.get("key").isEmpty() && record.value().equals("write")) {
                        count();
                      }
                    }));
    until(() -> errors.stream().anyMatch(line -> line.contains("on other brokers")));
    awaitCommitted(1);
    assertHeldAt(1, running);
    expectCount("0 []");
  }
}
