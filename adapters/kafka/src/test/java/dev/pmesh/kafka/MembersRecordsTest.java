package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.OffsetSets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics that name the member of each record. */
class MembersRecordsTest extends KafkaScenario {
  private static final String SEVEN_AS_A_LONG = "\0\0\0\0\0\0\0\7";
  private static final List<String> ALL_BUT_SEVEN =
      IntStream.range(0, 30).filter(id -> id != 7).mapToObj(String::valueOf).toList();

  private final List<String> seen = new CopyOnWriteArrayList<>();

  private void nameMembersBy(String subject) {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {'t-*': '" + subject + "'}");
  }

  private void emitThirty() {
    IntStream.range(0, 30)
        .forEach(id -> emit(new ProducerRecord<>(events, "" + id, "" + id), "city"));
  }

  @Test
  void thePiecesOfALargeDeadLetterAreStillHers() {
    nameMembersBy("key");
    String dead = broker.topicOfAtMost(100_000);
    for (String id : List.of("7", "8")) {
      emit(new ProducerRecord<>(events, id, FailedOutputTest.noise(200_000)));
    }
    closing(
        consumer("ads", events)
            .deadLetters(dead)
            .start(
                record -> {
                  throw new IllegalStateException("cannot parse");
                }));
    until(
        () ->
            broker.readRaw(dead).stream().anyMatch(letter -> letter.key().equals(events + "-0@1")));
    mesh.withdraw(7, "ads");

    closing(consumer("ads", dead).start(record -> seen.add(record.key())));
    until(() -> seen.contains(events + "-0@1"));
    assertThat(seen).hasSizeGreaterThan(2).allMatch(key -> key.startsWith(events + "-0@1"));
  }

  @Test
  void recordsThatWereQueuedBeforeAreLeftOutOfOneWholeBatch() {
    emitThirty();
    nameMembersBy("key");
    mesh.withdraw(7, "ads");
    closing(
        consumer("ads", events)
            .startBatches(29, Duration.ofHours(1), batch -> seen.add("" + values(batch))));

    expect(seen, ALL_BUT_SEVEN.toString());
    assertThat(auditedRules()).containsOnly("consent/ads");
    List<String> matched = watch("matchmaking", events);
    until(() -> matched.contains("7 [city]"));
  }

  @Test
  void aWithdrawalDuringOneRecordStopsOneThatWasScreenedWithIt() {
    nameMembersBy("key");
    emitThirty();
    List<BlockedRecord> blocked = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", events)
            .onBlocked(blocked::add)
            .start(
                record -> {
                  mesh.withdraw(record.key().equals("6") ? 7 : 99, "ads");
                  seen.add(record.value());
                }));

    expect(seen, ALL_BUT_SEVEN.toArray(String[]::new));
    assertThat(blocked).extracting(BlockedRecord::offset).containsOnly(7L);
  }

  /** An enforcer goes by new choices a moment before it holds their edition. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void aWithdrawalThatArrivesAtTheLastCheckIsReportedWithItsOffset(int batchSize) {
    nameMembersBy("key");
    emitThirty();
    Gate gate = mesh.enforcer("ads").gate();
    Deserializer<String> values =
        (topic, bytes) -> {
          String value = new String(bytes, UTF_8);
          if (value.equals("7")) {
            Policy held = gate.policy();
            held.inForce(
                held.edition() + 1, held.choices().with(List.of(Choice.withdraw("7", "ads"))));
          }
          return value;
        };
    List<BlockedRecord> blocked = new CopyOnWriteArrayList<>();
    closing(
        kafka("ads")
            .consumer(group("ads", events), READ, values)
            .topics(events)
            .settings(QUICK)
            .onBlocked(blocked::add)
            .startBatches(batchSize, Duration.ZERO, batch -> seen.addAll(values(batch))));

    expect(seen, ALL_BUT_SEVEN.toArray(String[]::new));
    until(() -> !blocked.isEmpty());
    assertThat(blocked).extracting(BlockedRecord::offset).containsExactly(7L);
    assertThat(mesh.audit()).extracting(AuditEvent::reference).containsOnly(events + "-0@7");
  }

  @Test
  void herDataInHisRecordFollowsBothOfThem() {
    nameMembersBy("key");
    var consent = mesh.enforcer("worker").consent();
    Label unnamed = mesh.label("city");
    Label nine = Label.joinAll(IntStream.rangeClosed(1, 9).mapToObj(consent::of).toList());
    Map<String, Label> writers = new LinkedHashMap<>();
    writers.put("hers", consent.of(7));
    writers.put("hers beside input", consent.of(7).join(unnamed));
    writers.put("nine members'", nine);
    writers.put("nine members' beside input", nine.portable().join(unnamed));
    writers.put("another's", consent.of(8).join(unnamed));
    writers.put("input", unnamed);
    writers.put("his", consent.of(2));
    var out = producer("worker");
    writers.forEach(
        (what, label) -> {
          try (Scope scope = zone("worker")) {
            Zone.current().join(label, "profiles");
            var unused = out.send(new ProducerRecord<>(events, "2", what));
          }
        });
    out.flush();
    mesh.withdraw(7, "ads");

    closing(consumer("ads", events).start(record -> seen.add(record.value())));
    expect(seen, "another's", "input", "his");
  }

  @Test
  void aBatchThatIsPassedOnUnderEachMemberOutlastsTheOthersWithdrawals() {
    nameMembersBy("key");
    emitThirty();
    String relayed = broker.topic("t", 1);
    relayInOneBatch(relayed);
    until(() -> broker.readRaw(relayed).size() >= 30);
    mesh.withdraw(7, "ads");

    closing(consumer("ads", relayed).start(record -> seen.add(record.value())));
    expect(seen, ALL_BUT_SEVEN.toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSealedBatchStaysWholeIfEachRecordIsOpenedInItsOwnZone(boolean apart) {
    nameMembersBy("key");
    emitThirty();
    try (Scope scope = zone("gateway")) {
      Zone.current().join(mesh.enforcer("gateway").consent().of(7), "profiles");
      var unused = gateway.send(new ProducerRecord<>(events, "30", "hers in his record"));
    }
    String relayed = broker.topic("t", 1);
    var out = producer("worker");
    List<String> calls = new CopyOnWriteArrayList<>();
    closing(
        consumer("worker", events)
            .startSealedBatches(
                31,
                Duration.ofHours(1),
                batch -> {
                  for (var sealed : batch) {
                    try (Scope own = apart ? Zone.current().subZone().bind() : null) {
                      var one = sealed.open();
                      var unused = out.send(new ProducerRecord<>(relayed, one.key(), one.value()));
                    }
                  }
                  calls.add(labelled(batch.size()) + " " + Zone.current().label().subjects());
                }));
    awaitCommitted(31);
    if (apart) {
      assertThat(calls).containsExactly("31 [city] 0 named");
      assertThat(mesh.audit()).isEmpty();
    } else {
      assertThat(auditedRules()).containsExactly(Gate.DIVIDING_RULE);
    }
    mesh.withdraw(7, "ads");

    List<BlockedRecord> blocked = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", relayed).onBlocked(blocked::add).start(record -> seen.add(record.value())));
    until(() -> blocked.size() == 2);
    assertThat(seen).hasSameElementsAs(ALL_BUT_SEVEN);
  }

  @Test
  void aSealedRecordIsBlockedByAWithdrawalBeforeItIsOpened() {
    nameMembersBy("key");
    emitThirty();
    closing(
        consumer("ads", events)
            .startSealedBatches(
                30,
                Duration.ofSeconds(1),
                batch -> {
                  mesh.withdraw(7, "ads");
                  List<String> opened = batch.stream().map(one -> one.open().value()).toList();
                  seen.addAll(opened);
                }));
    expect(seen, ALL_BUT_SEVEN.toArray(String[]::new));
    assertThat(auditedRules()).containsOnly("consent/ads");
  }

  @Test
  void aSealedRecordIsParkedUnderItsMember() {
    nameMembersBy("key");
    emitThirty();
    String dead = broker.topic("dead", 1);
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .startSealedBatches(
                30,
                Duration.ofHours(1),
                batch -> {
                  throw new IllegalStateException("unopened");
                }));
    awaitCommitted(30);
    mesh.withdraw(7, "ads");

    closing(consumer("ads", dead).start(record -> seen.add(record.value())));
    expect(seen, ALL_BUT_SEVEN.toArray(String[]::new));
  }

  @Test
  void skipsForConsentShareARecordOfTheAuditThatComesBeforeLaterRecords() {
    nameMembersBy("key");
    emitThirty();
    emit(new ProducerRecord<>(events, "8", "a faith"), RELIGION);
    List.of(3, 7, 20).forEach(id -> mesh.withdraw(id, "ads"));
    List<BlockedRecord> blocked = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", events)
            .onBlocked(blocked::add)
            .startBatches(
                31,
                Duration.ofSeconds(1),
                batch ->
                    seen.add(batch.size() + " after " + auditedRules().contains("consent/ads"))));

    until(() -> blocked.size() == 4);
    assertThat(seen).containsExactly("27 after true");
    assertThat(blocked).extracting(BlockedRecord::offset).containsExactly(3L, 7L, 20L, 30L);
    assertThat(blocked)
        .extracting(one -> mesh.audit(one.auditId()).orElseThrow())
        .extracting(event -> event.reference().substring(events.length()) + " x" + event.count())
        .containsExactly("-0@3..20/EQAC x3", "-0@3..20/EQAC x3", "-0@3..20/EQAC x3", "-0@30 x1");
    String shared = mesh.audit(blocked.get(0).auditId()).orElseThrow().reference();
    assertThat(IntStream.range(0, 40).filter(at -> OffsetSets.covers(shared, events + "-0@" + at)))
        .containsExactly(3, 7, 20);
  }

  private void relayInOneBatch(String to) {
    var out = producer("worker");
    closing(
        consumer("worker", events)
            .startBatches(
                30,
                Duration.ofHours(1),
                batch -> {
                  for (var one : batch) {
                    var unused = out.send(new ProducerRecord<>(to, one.key(), one.value()));
                  }
                }));
  }

  @Test
  void aCarrierPassesTheOthersOfHerBatchOnToATopicOfAds() {
    nameMembersBy("key");
    mesh.withdraw(7, "ads");
    emitThirty();
    String ads = broker.topic("ads", 1);
    relayInOneBatch(ads);

    closing(consumer("ads", ads).start(record -> seen.add(record.value())));
    until(() -> seen.contains("29"));
    assertThat(seen).hasSameElementsAs(ALL_BUT_SEVEN);
    assertThat(broker.readRaw(ads)).noneMatch(record -> record.key().equals("7"));
  }

  @Test
  void whatABatchQueuesIsAnAggregateOnlyInATopicOfAggregates() {
    mesh.apply(POLICY + "consent: {ads: opt_out}");
    var out = producer("worker");
    for (int members : List.of(9, 2)) {
      try (Scope scope = zone("worker")) {
        for (int id = 0; id < members; id++) {
          Zone.current().join(mesh.enforcer("worker").consent().of(id), "profiles");
        }
        var unused = out.send(new ProducerRecord<>(events, "key", "of " + members));
      }
    }
    mesh.withdraw(7, "ads");
    expect(watch("ads", events), "of 2 []");

    nameMembersBy("aggregates");
    readAgainAsAds();
    expect(seen, "of 9", "of 2");
  }

  @Test
  void digitsThatPassForABinaryNumberAreStillHers() {
    nameMembersBy("key:long");
    mesh.withdraw(12345678, "ads");
    for (String key : List.of("12345678", "12345679")) {
      emit(new ProducerRecord<>(events, key, key));
    }
    expect(watch("ads", events), "12345679 []");
  }

  @Test
  void aRecordWhoseMemberCannotBeReadIsOfUnknownMembers() {
    nameMembersBy("key");
    for (String key : new String[] {null, SEVEN_AS_A_LONG, "\"7\"", "7,000", "null", "8"}) {
      emit(new ProducerRecord<>(events, key, "by " + key));
    }
    expect(watch("ads", events), "by 8 []");
  }

  @Test
  void aBinaryKeyOrAHeaderCanNameTheMember() {
    mesh.apply(POLICY + "consent: {ads: opt_out}");
    mesh.withdraw(7, "ads");
    for (int id : List.of(7, 8, 9)) {
      var record =
          new ProducerRecord<>(events, SEVEN_AS_A_LONG.replace('\7', (char) id), "key " + id);
      record.headers().add("member", (id == 8 ? "7" : "ada").getBytes(UTF_8));
      emit(record);
    }
    nameMembersBy("key:long");
    expect(watch("ads", events), "key 8 []", "key 9 []");

    nameMembersBy("member");
    readAgainAsAds();
    expect(seen, "key 7", "key 9");
  }

  private void readAgainAsAds() {
    closing(
        kafka("ads")
            .consumer(group("ads", events) + ".again", READ, READ)
            .topics(events)
            .settings(QUICK)
            .start(record -> seen.add(record.value())));
  }

  @Test
  void aTransactionStandsThoughItsZoneReadsAnotherMemberBeforeTheCommit() {
    nameMembersBy("key");
    var producer = transactional(Map.of());
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      for (String id : List.of("1", "2")) {
        Zone.current().join(mesh.enforcer("worker").consent().of(id), "profiles");
        var unused = producer.send(new ProducerRecord<>(events, id, id));
      }
      producer.commitTransaction();
    }
    expect(watch("ads", events), "1 []", "2 []");
  }
}
