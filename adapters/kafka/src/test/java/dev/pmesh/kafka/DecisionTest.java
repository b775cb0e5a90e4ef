package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Calls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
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

  @Test
  void aRecordSentBeforeASecretWasReadHasItsLabelAndIsOtherwiseTheSame() {
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      var record = new ProducerRecord<>(out, 0, 1234L, "key", "ann");
      record.headers().add("trace", new byte[] {7});
      Calls.await(producer.send(record));
      readReligion();
      send(out, "later");
      producer.commitTransaction();
    }
    commitPublic(out);
    expect(watch("ads", out), "weather []");
    expect(watch("matchmaking", out), "ann [religion]", "later [religion]", "weather []");
    var ann = broker.readRaw(out).get(0);
    assertThat(List.of(ann.key(), ann.timestamp())).isEqualTo(List.of("key", 1234L));
    assertThat(ann.headers().lastHeader("trace").value()).containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordThatThePartitionerTurnedAwayIsNoPartOfTheTransaction(boolean tooLargeToKeep) {
    producer = transactional(Map.of("partitioner.class", HandlerTasksTest.Picky.class));
    String padding = broker.topic("padding", 1);
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      assertThatThrownBy(() -> send(out, "")).isInstanceOf(IllegalStateException.class);
      send(out, "ann");
      for (int n = 0; tooLargeToKeep && n <= Uncommitted.MAX_KEPT_BYTES; n += 1_000_000) {
        send(padding, "x".repeat(1_000_000));
      }
      readReligion();
      producer.commitTransaction();
    }
    commitPublic(out);
    expect(watch("ads", out), "weather []");
    expect(watch("matchmaking", out), "ann [religion]", "weather []");
  }

  @Test
  void afterItsCommitAFutureGivesTheOffsetThatReadersSee() {
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      var sent = producer.send(new ProducerRecord<>(out, "ann"));
      readReligion();
      producer.commitTransaction();
      until(() -> !broker.readRaw(out).isEmpty());
      assertThat(Calls.await(sent).offset()).isEqualTo(broker.readRaw(out).get(0).offset());
    }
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
  void aCommitInNoZoneCarriesWhatAnySenderRead() {
    producer.beginTransaction();
    try (Scope scope = zone("worker", "city")) {
      send(out, "ann");
    }
    try (Scope scope = zone("worker")) {
      send(out, "bob");
      readReligion();
    }
    producer.commitTransaction();
    expect(watch("matchmaking", out), "ann [city, religion]", "bob [city, religion]");
  }

  @Test
  void aCommitDoesNotUndoADeclassificationButCarriesWhatCameAfterIt() {
    mesh.apply(
        POLICY
            + "declassifiers: {counting: {by: [worker], remove: [religion], approved_by: [privacy]}}");
    try (Scope scope = zone("worker", RELIGION)) {
      for (String value : List.of("count", "count of a city")) {
        producer.beginTransaction();
        var unused =
            mesh.enforcer("worker")
                .declassify("counting", () -> producer.send(new ProducerRecord<>(out, value)));
        if (value.endsWith("city")) {
          scope.zone().join(mesh.label("city"), "profiles");
        }
        producer.commitTransaction();
      }
    }
    expect(watch("matchmaking", out), "count []", "count of a city [city, religion]");
  }

  @Test
  void aTransactionTooLargeToCopyGetsTheLabelOfItsCommitToo() {
    producer = transactional(Map.of("compression.type", "lz4"));
    // Kafka would delete records of 1970 at its next look.
    out = broker.topic("out", Map.of("retention.ms", "-1"));
    String part = "x".repeat(1_000_000);
    var other = producer("worker");
    List<String> expected = new ArrayList<>();
    List<Future<RecordMetadata>> sent = new ArrayList<>();
    for (boolean rises : List.of(true, false)) {
      try (Scope scope = zone("worker")) {
        producer.beginTransaction();
        for (int n = 0; n * part.length() <= Uncommitted.MAX_KEPT_BYTES; n++) {
          var record = new ProducerRecord<>(out, 0, 1000L + n, "key " + n, part);
          record.headers().add("trace", new byte[] {7});
          sent.add(producer.send(record));
          expected.add("key %d %d 1 true %s".formatted(n, 1000 + n, rises ? "[religion]" : "[]"));
          if (n == 5 && rises) {
            // Another producer's record, which lies among the transaction's.
            producer.flush();
            Calls.await(other.send(new ProducerRecord<>(out, 0, 1L, "other", "")));
            expected.add(0, "other 1 0 false []");
          }
        }
        if (rises) {
          readReligion();
        }
        producer.commitTransaction();
      }
    }
    List<String> seen = new CopyOnWriteArrayList<>();
    closing(
        consumer("matchmaking", out)
            .start(
                r ->
                    seen.add(
                        labelled(
                            "%s %d %d %b"
                                .formatted(
                                    r.key(),
                                    r.timestamp(),
                                    r.headers().toArray().length,
                                    r.value().equals(part))))));
    expect(seen, expected.toArray(String[]::new));
    assertThat(sent.stream().map(future -> Calls.await(future).offset()))
        .containsExactlyElementsOf(
            broker.readRaw(out).stream().skip(1).map(ConsumerRecord::offset).toList());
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
