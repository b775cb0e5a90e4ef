package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyedStateTest extends KafkaScenario {
  private String changelog;

  @BeforeEach
  void createChangelog() {
    changelog = broker.changelog(1);
  }

  private KeyedState<String, String> open(String service) {
    return closing(
        kafka(service).state(new TopicPartition(changelog, 0), Serdes.String(), Serdes.String()));
  }

  private void put(
      KeyedState<String, String> state, String key, String value, String... categories) {
    try (Scope scope = zone("worker", categories)) {
      state.put(key, value);
    }
  }

  private String get(KeyedState<String, String> state, String key) {
    try (Scope scope = zone("worker")) {
      return labelled(state.get(key).orElse("none"));
    }
  }

  @Test
  void aJoinHasBothLabelsWhicheverSideComesLast() {
    String joined = broker.topic("joined", 1);
    var state = open("worker");
    var out = producer("worker");
    emit(new ProducerRecord<>(events, "ann", "faith"), RELIGION);
    emit(new ProducerRecord<>(events, "bob", "click"), "city");
    emit(new ProducerRecord<>(events, "ann", "click"), "city");
    emit(new ProducerRecord<>(events, "bob", "faith"), RELIGION);
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  var other = state.get(record.key());
                  if (other.isPresent()) {
                    out.send(new ProducerRecord<>(joined, other.get() + "+" + record.value()))
                        .get();
                  } else {
                    state.put(record.key(), record.value());
                  }
                }));
    expect(
        watch("matchmaking", joined),
        "faith+click [city, religion]",
        "click+faith [city, religion]");
  }

  @Test
  void aCountKeepsOneOldLabelWhenATimerEmitsIt() {
    String ads = broker.topic("ads", 1);
    String counts = broker.topic("counts", 1);
    var state = open("worker");
    var out = producer("worker");
    put(state, "mixed", "1", RELIGION);
    for (int i = 0; i < 1000; i++) {
      try (Scope scope = zone("worker")) {
        state.put(
            "mixed", Integer.toString(Integer.parseInt(state.get("mixed").orElseThrow()) + 1));
      }
    }
    put(state, "public", "7");
    for (String topic : List.of(ads, counts)) {
      try (Scope timer = zone("worker")) {
        state.forEach((key, count) -> Calls.await(out.send(new ProducerRecord<>(topic, count))));
      }
    }
    assertThat(values(broker.readRaw(ads))).containsExactly("7");
    List<String> allowed = watch("matchmaking", counts);
    until(() -> allowed.size() == 2);
    assertThat(allowed).containsExactlyInAnyOrder("1001 [religion]", "7 []");
  }

  @Test
  void aVisitRaisesItsCallerByWhatTheServiceMaySee() {
    var state = open("worker");
    put(state, "ann", "faith", RELIGION);
    put(state, "bob", "Oslo", "city");
    assertThat(report("worker", state)).isEqualTo("[Oslo, faith] [city, religion]");
    assertThat(report("ads", open("ads"))).isEqualTo("[Oslo] [city]");
    assertThatThrownBy(() -> state.forEach((key, value) -> {}))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void anEntrysZoneHasTheLabelsOfThoseVisitedBeforeIt() {
    var state = open("worker");
    put(state, "ann", "faith", RELIGION);
    put(state, "bob", "Oslo", "city", "age");
    put(state, "zoe", "rain");
    String ads = broker.topic("ads", 1);
    var out = producer("worker");
    StringBuilder all = new StringBuilder();
    try (Scope timer = zone("worker")) {
      state.forEach(
          (key, value) -> {
            all.append(value);
            Calls.await(out.send(new ProducerRecord<>(ads, all.toString())));
          });
    }
    assertThat(all).hasToString("rainfaithOslo");
    assertThat(values(broker.readRaw(ads))).containsExactly("rain");
  }

  private String report(String service, KeyedState<String, String> state) {
    try (Scope timer = zone(service)) {
      Set<String> values = new TreeSet<>();
      state.forEach((key, value) -> values.add(value));
      return labelled(values);
    }
  }

  @Test
  void aStateOpensOnlyOnceAnOperatorHasKeptItsChangelogFromExpiring() {
    for (var limits :
        List.of(
            Map.<String, String>of(), Map.of("retention.ms", "-1", "retention.bytes", "1000000"))) {
      changelog = broker.topic("expiring", limits);
      assertThatThrownBy(() -> open("worker"))
          .isInstanceOf(RefusedException.class)
          .hasMessageEndingWith("pmesh kafka create " + changelog + " --changelog");
      broker.brokers.keepForEver(changelog);
      put(open("worker"), "ann", "faith", RELIGION);
      assertThat(get(open("worker"), "ann")).isEqualTo("faith [religion]");
    }
  }

  @Test
  void aChangelogThatHasLostRecordsOpensOnlyUnderALabelForThemAll() {
    emit(new ProducerRecord<>(changelog, "ann", "faith"), RELIGION);
    put(open("worker"), "cat", "weather");
    deleteFirstRecord();
    String cure = "pmesh kafka skip " + changelog + " --partition 0 --offset 0 --through 0";
    assertThatThrownBy(() -> open("worker"))
        .isInstanceOf(RefusedException.class)
        .hasMessageEndingWith(cure);
    admin(changelog).skip(0, 0, 0);
    assertThatThrownBy(() -> open("worker")).hasMessageEndingWith(cure);

    mesh.apply(POLICY + "  " + changelog + ": [religion]\n");
    var rest = open("worker");
    assertThat(List.of(get(rest, "ann"), get(rest, "cat")))
        .containsExactly("none [religion]", "weather [religion]");
  }

  @Test
  void aChangelogThatIsCompactedBehindThePolicysBackDoesNotOpen() {
    changelog = broker.name("compacted");
    broker.brokers.createCompactedTopics(Map.of(changelog, 1));
    assertThatThrownBy(() -> open("worker")).hasMessageContaining("'compacted: true'");
    mesh.apply(compacting(changelog));
    assertThat(get(open("worker"), "ann")).isEqualTo("none [religion]");
  }

  @Test
  void valueAndLabelReturnTogetherAndARemovalKeepsItsLabel() {
    var state = open("worker");
    put(state, "ann", "faith", RELIGION);
    put(state, "bob", "faith", RELIGION);
    put(state, "cat", "weather");
    try (Scope scope = zone("worker")) {
      state.remove("bob");
    }
    var rebuilt = open("worker");
    assertThat(List.of(get(rebuilt, "ann"), get(rebuilt, "bob"), get(rebuilt, "cat")))
        .containsExactly("faith [religion]", "none [religion]", "weather []");

    var atAds = open("ads");
    try (Scope scope = zone("ads")) {
      assertThatThrownBy(() -> atAds.get("bob")).isInstanceOf(BlockedException.class);
      assertThat(atAds.get("cat")).contains("weather");
    }
  }

  @Test
  void aWriteThatHasNotSeenAnotherWritersIsRefusedUntilTheStateIsOpenedAgain() {
    var former = open("worker");
    put(open("worker"), "ann", "new", RELIGION);
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> put(former, "ann", "late"))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("has had another writer");
    }
    var reopened = open("worker");
    assertThat(get(reopened, "ann")).isEqualTo("new [religion]");
    put(reopened, "ann", "newer");
    assertThat(get(open("worker"), "ann")).isEqualTo("newer [religion]");
  }

  @Test
  void openingAStateToReadItLeavesItsWriterAlone() {
    var writer = open("worker");
    for (String value : List.of("1", "2")) {
      put(writer, "ann", value);
      assertThat(get(open("worker"), "ann")).isEqualTo(value + " []");
    }
  }

  @Test
  void aChangelogWithoutTransactionsOpensAndKeepsEachKeysHighestLabel() {
    emit(new ProducerRecord<>(changelog, "ann", "new"), RELIGION);
    emit(new ProducerRecord<>(changelog, "ann", "late"));
    var state = open("worker");
    put(state, "bob", "rain");
    assertThat(get(state, "ann")).isEqualTo("late [religion]");
  }

  @Test
  void aVisitGainsTheLabelOfARemoval() {
    var state = open("worker");
    put(state, "ann", "active");
    put(state, "bob", "active");
    put(state, "cy", "away");
    try (Scope scope = zone("worker")) {
      state.remove("ann");
    }
    assertThat(report("worker", state)).isEqualTo("[active, away] []");
    try (Scope scope = zone("worker", RELIGION)) {
      state.remove("bob");
    }
    assertThat(report("worker", state)).isEqualTo("[away] [religion]");
    assertThat(report("worker", open("worker"))).isEqualTo("[away] [religion]");
  }

  @Test
  void aCompactedChangelogThatWasAlsoCutShortDoesNotOpen() {
    changelog = broker.topic("compacted", Map.of("cleanup.policy", "compact,delete"));
    broker.brokers.keepForEver(changelog);
    mesh.apply(compacting(changelog));
    emit(new ProducerRecord<>(changelog, "ann", "faith"), RELIGION);
    put(open("worker"), "bob", "faith", RELIGION);
    deleteFirstRecord();
    assertThatThrownBy(() -> open("worker")).hasMessageContaining("has lost its records");
    admin(changelog).skip(0, 0, 0);
    assertThat(get(open("worker"), "bob")).isEqualTo("faith [religion]");
  }

  private void deleteFirstRecord() {
    var expired = Map.of(new TopicPartition(changelog, 0), RecordsToDelete.beforeOffset(1));
    Calls.await(broker.brokers.admin().deleteRecords(expired).all());
  }

  @Test
  void aBareRecordInTheChangelogStopsTheRebuild() {
    put(open("worker"), "ann", "faith", RELIGION);
    long bare = broker.sendRaw(new ProducerRecord<>(changelog, "ann", "bare"));
    assertThatThrownBy(() -> open("worker")).isInstanceOf(StoppedPartitionException.class);
    admin(changelog).skip(0, bare, bare);
    assertThat(get(open("worker"), "ann")).isEqualTo("faith [religion]");
  }
}
