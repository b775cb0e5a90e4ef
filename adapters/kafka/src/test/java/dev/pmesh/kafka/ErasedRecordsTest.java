package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What topics and keyed state do once a member is erased, also for readers that need no consent.
 */
class ErasedRecordsTest extends KafkaScenario {
  private final List<String> seen = new CopyOnWriteArrayList<>();

  private void nameMembersBy(String subject) {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {'t-*': '" + subject + "'}");
  }

  private void emitFor(String key, String value) {
    emit(new ProducerRecord<>(events, key, value), "city");
  }

  private KeyedState<String, String> open(String log) {
    return closing(
        kafka("worker").state(new TopicPartition(log, 0), Serdes.String(), Serdes.String()));
  }

  @ParameterizedTest
  @CsvSource({"key, matchmaking", "key, worker", "key:int, worker", "member, worker"})
  void herRecordsReachNoReaderAndSheGetsNoMore(String subject, String reader) {
    nameMembersBy(subject);
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (char id : new char[] {7, 8}) {
      String text = Integer.toString(id);
      var record =
          new ProducerRecord<>(events, subject.equals("key:int") ? "\0\0\0" + id : text, text);
      record.headers().add("member", new byte[] {(byte) ('0' + id)});
      records.add(record);
      emit(record, "city");
    }
    mesh.erase(7);

    expect(watch(reader, events), "8 [city]");
    assertThat(auditedRules()).containsOnlyOnce("an erased member can have no records");
    assertThatThrownBy(() -> emit(records.get(0))).isInstanceOf(BlockedException.class);
    emit(records.get(1));
    assertThat(broker.readRaw(events)).hasSize(3);
  }

  @Test
  void aTombstoneStillTellsReadersToDropHerAndAPaddedIdIsAnotherMembers() {
    nameMembersBy("key");
    emitFor("7", "hers");
    emitFor("007", "another's");
    mesh.erase(7);
    emitFor("7", null);
    expect(watch("worker", events), "another's [city]", "null [city]");
  }

  @Test
  void inATopicWithNoEntryARecordIsHersIfItsLabelNamesHerAlone() {
    mesh.apply(POLICY + "consent: {ads: opt_out}");
    emitOf("hers", 7);
    emitOf("both", 7, 8);
    emitOf("his", 8);
    mesh.erase(7);
    assertThatThrownBy(() -> emitOf("late", 7)).isInstanceOf(BlockedException.class);
    expect(watch("worker", events), "both []", "his []");
  }

  private void emitOf(String value, int... members) {
    Enforcer writer = mesh.enforcer("gateway");
    try (Scope scope = zone("gateway")) {
      for (int member : members) {
        Zone.current().join(writer.consent().of(member), "a member");
      }
      Calls.await(gateway.send(new ProducerRecord<>(events, "key", value)));
    }
  }

  @Test
  void aRecordThatWasFetchedBeforeIsNotHandedOverAfter() {
    nameMembersBy("key");
    List.of("6", "7", "8").forEach(id -> emitFor(id, id));
    closing(
        consumer("worker", events)
            .startBatches(
                1,
                Duration.ZERO,
                batch -> {
                  mesh.erase(7);
                  seen.addAll(values(batch));
                }));
    expect(seen, "6", "8");
  }

  @Test
  void thePiecesOfHerDeadLetterReachNoReader() {
    nameMembersBy("key");
    String dead = broker.topicOfAtMost(100_000);
    List.of("7", "8").forEach(id -> emitFor(id, FailedOutputTest.noise(200_000)));
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record -> {
                  throw new IllegalStateException("cannot parse");
                }));
    awaitCommitted(2);
    mesh.erase(7);

    closing(consumer("matchmaking", dead).start(record -> seen.add(record.key())));
    until(() -> seen.contains(events + "-0@1"));
    assertThat(seen).hasSizeGreaterThan(2).allMatch(key -> key.startsWith(events + "-0@1"));
  }

  @Test
  void herKeyLeavesKeyedStateAndItsNextWriteRemovesItFromTheChangelog() {
    nameMembersBy("key");
    String log = broker.changelog(1);
    var state = open(log);
    try (Scope scope = zone("worker", RELIGION)) {
      state.put("7", "hers");
      state.put("8", "his");
    }
    mesh.erase(7);

    try (Scope scope = zone("worker")) {
      assertThat(state.get("7")).isEmpty();
      state.forEach((key, value) -> seen.add(value));
      assertThat(seen).containsExactly("his");
      assertThatThrownBy(() -> state.put("7", "again")).isInstanceOf(BlockedException.class);
    }
    try (Scope scope = zone("worker")) {
      state.put("9", "theirs");
      assertThat(labelled("writer")).isEqualTo("writer []");
    }
    mesh.grant(7, "ads");
    var rebuilt = open(log);
    try (Scope scope = zone("worker")) {
      assertThat(labelled(rebuilt.get("7").orElse("none"))).isEqualTo("none [religion]");
      assertThat(state.get("7")).isEmpty();
      assertThat(rebuilt.get("8")).contains("his");
    }
  }

  @Test
  void neitherHerErasureNorAWithdrawalKeepsTheOthersEntriesFromAds() {
    nameMembersBy("key");
    String log = broker.changelog(1);
    var state = open(log);
    for (int member = 1; member <= 6; member++) {
      try (Scope scope = zone("worker", "city")) {
        state.put("" + member, "a town");
      }
    }
    mesh.erase(2);
    assertThat(sentToAds(state)).containsExactlyInAnyOrder("1", "3", "4", "5", "6", "the caller");
    try (Scope scope = zone("worker")) {
      state.put("1", "with her tombstone");
    }
    assertThat(sentToAds(open(log)))
        .containsExactlyInAnyOrder("1", "3", "4", "5", "6", "the caller");
    mesh.withdraw(3, "ads");
    assertThat(sentToAds(state)).containsExactlyInAnyOrder("1", "4", "5", "6");
  }

  @Test
  void herTombstoneDoesNotTakeTheMemberWhoseRecordCameNext() {
    nameMembersBy("key");
    var state = open(broker.changelog(1));
    try (Scope scope = zone("worker", "city")) {
      state.put("2", "old");
    }
    mesh.erase(2);
    closing(
        consumer("worker", events)
            .deadLetters(broker.topic("dead", 1))
            .start(record -> state.put(record.key(), record.value())));
    emitFor("3", "his");
    awaitCommitted(1);
    mesh.grant(2, "ads");
    emitFor("2", "new");
    awaitCommitted(2);
    mesh.withdraw(3, "ads");
    assertThat(sentToAds(state)).containsExactly("2");
  }

  private List<String> sentToAds(KeyedState<String, String> state) {
    Gate gate = mesh.enforcer("worker").gate();
    List<String> sent = new ArrayList<>();
    try (Scope scope = zone("worker")) {
      state.forEach(
          (key, value) -> {
            Label unused = gate.send(gate.target("ads"));
            sent.add(key);
          });
      if (gate.allows(mesh.policy(), Zone.current().label(), gate.target("ads"))) {
        sent.add("the caller");
      }
    }
    return sent;
  }

  @Test
  void aStateThatIsNotUnderSubjectsKeepsHerValue() {
    mesh.apply(POLICY + "consent: {ads: opt_out}");
    var state = open(broker.changelog(1));
    try (Scope scope = zone("worker", RELIGION)) {
      Zone.current().join(mesh.enforcer("worker").consent().of(7), "a member");
      state.put("key", "hers");
    }
    mesh.erase(7);
    try (Scope scope = zone("worker")) {
      var value = state.get("key");
      ExpectedFailure.of("erasure-leaves-copies", () -> assertThat(value).isEmpty());
    }
  }

  @Test
  void aGrantBringsBackTheRecordsThatATopicStillHas() {
    nameMembersBy("key");
    emitFor("7", "old");
    mesh.erase(7);
    mesh.grant(7, "ads");
    emitFor("7", "new");
    List<String> matched = watch("matchmaking", events);
    until(() -> matched.contains("new [city]"));
    ExpectedFailure.of(
        "erasure-leaves-copies", () -> assertThat(matched).doesNotContain("old [city]"));
  }
}
