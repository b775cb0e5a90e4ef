package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of a transaction carry what was read before the decision to commit it. */
class DecisionTest extends KafkaScenario {
  private GuardedProducer<String, String> producer;
  private String out;

  @BeforeEach
  void prepare() {
    producer = transactional(Map.of());
    out = broker.topic("out", 1);
  }

  private void send(String topic, String value) {
    Calls.await(producer.send(new ProducerRecord<>(topic, value)));
  }

  private void commitPublic(String topic) {
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      send(topic, "weather");
      producer.commitTransaction();
    }
  }

  private void assertCommitAborts() {
    assertThatThrownBy(producer::commitTransaction)
        .isInstanceOf(TransactionAbortableException.class)
        .hasMessageContaining("Send them again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitAfterASecretWasReadAbortsAndTheSecondTryHasTheOffsetsItWasTold(boolean callerAborts) {
    long told;
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      send(out, "ann");
      readReligion();
      assertCommitAborts();
      if (callerAborts) {
        producer.abortTransaction();
      }
      producer.beginTransaction();
      told = Calls.await(producer.send(new ProducerRecord<>(out, "ann"))).offset();
      producer.commitTransaction();
    }
    commitPublic(out);
    expect(watch("ads", out), "weather []");
    expect(watch("matchmaking", out), "ann [religion]", "weather []");
    assertThat(broker.readRaw(out).get(0).offset()).isEqualTo(told);
  }

  @Test
  void aRecordThatThePartitionerTurnedAwayIsNoPartOfTheTransaction() {
    producer = transactional(Map.of("partitioner.class", TasksScenario.Picky.class));
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      assertThatThrownBy(() -> send(out, "")).isInstanceOf(IllegalStateException.class);
      readReligion();
      send(out, "ann");
      producer.commitTransaction();
    }
    expect(watch("matchmaking", out), "ann [religion]");
  }

  @Test
  void aCommitInNoZoneCarriesWhatAnySenderRead() {
    producer.beginTransaction();
    try (Scope scope = zone("worker", "city")) {
      send(out, "ann");
    }
    try (Scope scope = zone("worker", RELIGION)) {
      send(out, "bob");
    }
    assertCommitAborts();
    producer.beginTransaction();
    try (Scope scope = zone("worker", "city", RELIGION)) {
      send(out, "both");
    }
    producer.commitTransaction();
    expect(watch("matchmaking", out), "both [city, religion]");
  }

  @Test
  void aCommitDoesNotUndoADeclassificationButCarriesWhatCameAfterIt() {
    mesh.apply(
        POLICY
            + "declassifiers: {counting: {by: [worker], remove: [religion], approved_by: [privacy]}}");
    try (Scope scope = zone("worker", RELIGION)) {
      beginWithACount("count");
      producer.commitTransaction();
      beginWithACount("too low");
      scope.zone().join(mesh.label("city"), "profiles");
      assertCommitAborts();
      beginWithACount("count of a city");
      producer.commitTransaction();
    }
    expect(watch("matchmaking", out), "count []", "count of a city [city]");
  }

  private void beginWithACount(String value) {
    producer.beginTransaction();
    var unused =
        mesh.enforcer("worker")
            .declassify("counting", () -> producer.send(new ProducerRecord<>(out, value)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"thrown", "swallowed", "by a later call"})
  void inputsWhoseOwnTransactionWasOutgrownComeAgainUnderItsLabel(String abort) {
    String dead = broker.topic("dead", 1);
    boolean shared = abort.equals("by a later call");
    emit("a");
    emit("b");
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record -> {
                  if (!shared || record.offset() == 0) {
                    producer.beginTransaction();
                  }
                  send(out, record.value());
                  if (!shared || record.offset() == 1) {
                    readReligion();
                    if (abort.equals("swallowed")) {
                      var unused = catchThrowable(producer::commitTransaction);
                    } else {
                      producer.commitTransaction();
                    }
                  }
                }));
    awaitCommitted(2);
    expect(watch("matchmaking", out), "a [religion]", "b [religion]");
    assertThat(broker.readRaw(dead)).isEmpty();
  }

  @Test
  void aCommitThatATopicMayNotLearnOfIsBlockedAndTheProducerGoesOn() {
    String ads = broker.topic("ads", 1);
    for (boolean callerAborts : List.of(true, false)) {
      try (Scope scope = zone("worker")) {
        producer.beginTransaction();
        send(ads, "ann");
        readReligion();
        assertThatThrownBy(producer::commitTransaction).isInstanceOf(BlockedException.class);
        if (callerAborts) {
          producer.abortTransaction();
        }
      }
    }
    commitPublic(ads);
    expect(watch("ads", ads), "weather []");
    assertThat(mesh.audit())
        .hasSize(2)
        .allMatch(block -> mesh.label(RELIGION).equals(block.label()));
  }

  @Test
  void aConsumersCommitCarriesWhatItsHandlerRead() {
    String ads = broker.topic("ads", 1);
    List.of("faith " + out, "weather " + out, "faith " + ads, "weather " + ads).forEach(this::emit);
    closing(
        consumer("worker", events)
            .transactions(producer)
            .start(
                record -> {
                  String[] words = record.value().split(" ", -1);
                  send(words[1], words[0]);
                  if (words[0].equals("faith")) {
                    readReligion();
                  }
                }));
    awaitCommitted(4);
    expect(watch("matchmaking", out), "faith [religion]", "weather []");
    expect(watch("ads", ads), "weather []");
  }
}
