package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.call.Membership;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.protocol.audit.AuditEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerTest extends KafkaScenario {
  private static final Duration NEVER = Duration.ofHours(1);

  private final List<String> seen = new CopyOnWriteArrayList<>();

  private void emitMixed() {
    emit("a");
    emit("faith", RELIGION);
    emit("b");
  }

  private GuardedConsumer batches(String service, int size, Duration wait) {
    return closing(
        consumer(service, events)
            .startBatches(size, wait, batch -> seen.add(labelled(values(batch)))));
  }

  @Test
  void aBusyConsumerPacesItsCommitsAndCommitsItsLastRecordToo() {
    var running = closing(consumer("worker", events).startBatches(1, Duration.ZERO, batch -> {}));
    emit("first");
    awaitCommitted(1);
    CommitTap tap = CommitTap.on(running);
    long began = System.nanoTime();
    for (int i = 0; i < 100; i++) {
      emit("next");
    }
    awaitCommitted(101);

    // It may have saved a second's commits, and borrow one.
    double seconds = (System.nanoTime() - began) / 1e9;
    assertThat(tap.commits)
        .hasSizeLessThanOrEqualTo((int) (FetchPacing.COMMITS_A_SECOND * (seconds + 1)) + 2);
  }

  @Test
  void aBatchHasAllItsLabelsSoItsSummaryIsBlocked() {
    String ads = broker.topic("ads", 1);
    var out = producer("worker");
    emitMixed();
    closing(
        consumer("worker", events)
            .startBatches(
                3,
                NEVER,
                batch -> {
                  seen.add(labelled(values(batch)));
                  assertThatThrownBy(() -> out.send(new ProducerRecord<>(ads, "summary")))
                      .isInstanceOf(BlockedException.class);
                }));
    until(() -> broker.committed(group("worker", events), events) == 3);
    assertThat(seen).containsExactly("[a, faith, b] [religion]");
    assertThat(mesh.audit()).singleElement().matches(block -> block.destination().equals(ads));
    assertThat(broker.readRaw(ads)).isEmpty();
  }

  @Test
  void forbiddenRecordsAreAuditedAndLeftOutOfTheBatch() {
    List<BlockedRecord> blocked = new CopyOnWriteArrayList<>();
    emitMixed();
    closing(
        consumer("ads", events)
            .onBlocked(blocked::add)
            .startBatches(2, NEVER, batch -> seen.add(labelled(values(batch)))));
    expect(seen, "[a, b] []");
    until(() -> broker.committed(group("ads", events), events) == 3);
    assertThat(blocked).singleElement().matches(record -> record.offset() == 1);
    AuditEvent event = mesh.audit(blocked.get(0).auditId()).orElseThrow();
    assertThat(event.reference()).isEqualTo(events + "-0@1");
    assertThat(event.label()).isEqualTo(mesh.label(RELIGION));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTighteningDuringOneRecordStopsTheNext(boolean ownDeserializer) {
    List<String> deserialized = new CopyOnWriteArrayList<>();
    Deserializer<String> own =
        (topic, bytes) -> {
          deserialized.add(READ.deserialize(topic, bytes));
          return READ.deserialize(topic, bytes);
        };
    emitMixed();
    closing(
        kafka("matchmaking")
            .consumer(group("matchmaking", events), READ, ownDeserializer ? own : READ)
            .topics(events)
            .settings(QUICK)
            .start(
                record -> {
                  mesh.apply(POLICY.replace("allow: [matchmaking]", "allow: [training]"));
                  seen.add(record.value());
                }));
    expect(seen, "a", "b");
    assertThat(deserialized).doesNotContain("faith");
    assertThat(auditedRules()).containsExactly("categories/religion");
  }

  @Test
  void aBatchThatIsNotFullGoesAfterItsWait() {
    emitMixed();
    batches("matchmaking", 100, Duration.ofMillis(200));
    expect(seen, "[a, faith, b] [religion]");
  }

  @Test
  void aBatchEndsBeforeAForbiddenCombination() {
    emit("Oslo", "city");
    emit("weather");
    emit("41", "age");
    batches("trainer", 3, Duration.ofMillis(200));
    expect(seen, "[Oslo, weather] [city]", "[41] [age]");
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aPolledRecordIsCheckedAgainWhenItsTurnComes() {
    CompletableFuture<Void> tightened = new CompletableFuture<>();
    emitMixed();
    closing(
        consumer("matchmaking", events)
            .start(
                record -> {
                  seen.add(record.value());
                  tightened.join();
                }));
    until(() -> !seen.isEmpty());
    mesh.apply(POLICY.replace("allow: [matchmaking]", "allow: []"));
    tightened.complete(null);
    expect(seen, "a", "b");
    assertThat(mesh.audit()).hasSize(1);
  }

  @Test
  void aSourceThatGrowsCoversWhatIsAlreadyInTheTopic() {
    emit("old");
    mesh.apply(POLICY + "  " + events + ": [city]\n");
    expect(watch("matchmaking", events), "old [city]");
  }

  @Test
  void aPollsBlocksGoToTheAuditTogetherAndNothingPassesThem() {
    emit("a");
    for (int i = 0; i < 20; i++) {
      emit("faith", RELIGION);
    }
    emit("b");
    CompletableFuture<Void> pastFirstSkip = new CompletableFuture<>();
    mesh.stallAudit();
    closing(
        consumer("ads", events)
            .onBlocked(blocked -> pastFirstSkip.orTimeout(2, TimeUnit.MINUTES).join())
            .start(record -> seen.add(record.value())));
    expect(seen, "a");
    forAWhile(() -> seen.size() == 1 && broker.committed(group("ads", events), events) <= 1);
    mesh.restoreAudit();
    until(() -> mesh.audit().size() == 20);
    pastFirstSkip.complete(null);
    expect(seen, "a", "b");
  }

  @Test
  void aRefusedRecordIsNeitherSkippedNorCommitted() {
    emitMixed();
    mesh.failAudit();
    GuardedConsumer first = closing(consumer("ads", events).start(r -> seen.add(r.value())));
    expect(seen, "a");
    forAWhile(() -> seen.size() == 1);
    first.close();
    assertThat(broker.committed(group("ads", events), events)).isEqualTo(1);

    mesh.restoreAudit();
    expect(watch("ads", events), "b []");
    assertThat(mesh.audit()).hasSize(1);
  }

  @Test
  void withoutALeaseTheConsumerWaitsAndLosesNothing() {
    emitMixed();
    mesh.enforcer("matchmaking");
    mesh.dropLeases();
    List<String> arrived = watch("matchmaking", events);
    forAWhile(arrived::isEmpty);
    mesh.restoreLeases();
    expect(arrived, "a []", "faith [religion]", "b []");
    emit("later");
    until(() -> arrived.contains("later []"));
  }

  @Test
  void aHandlerThatFailsGetsTheSameRecordAgainInAFreshZone() {
    AtomicInteger calls = new AtomicInteger();
    emit("a");
    emit("b");
    closing(
        consumer("matchmaking", events)
            .start(
                record -> {
                  seen.add(labelled(record.value()));
                  Zone.current().join(mesh.label("city"), "lookup");
                  switch (calls.incrementAndGet()) {
                    case 1 -> throw new RefusedException(RefusedException.Reason.OVERLOAD);
                    case 2 -> throw new IllegalStateException("a bug");
                    default -> {}
                  }
                }));
    expect(seen, "a []", "a []", "a []", "b []");
  }

  @Test
  void aRewindChecksOldRecordsUnderTodaysPolicy() {
    emitMixed();
    GuardedConsumer consumer =
        closing(consumer("matchmaking", events).start(r -> seen.add(r.value())));
    expect(seen, "a", "faith", "b");
    mesh.apply(POLICY.replace("allow: [matchmaking]", "allow: []"));
    consumer.rewind(Instant.EPOCH).join();
    expect(seen, "a", "faith", "b", "a", "b");
  }

  @Test
  void recordsHeldForAPartitionThatMovesGoToItsNewOwner() {
    String topic = broker.topic("shared", 2);
    for (int partition = 0; partition < 2; partition++) {
      emit(new ProducerRecord<>(topic, partition, "key", "first" + partition), RELIGION);
    }
    Set<TopicPartition> held = ConcurrentHashMap.newKeySet();
    PartitionListener listener =
        new PartitionListener() {
          @Override
          public void assigned(Collection<TopicPartition> partitions) {
            held.addAll(partitions);
          }

          @Override
          public void revoked(Collection<TopicPartition> partitions) {
            held.removeAll(partitions);
          }
        };
    GuardedConsumer hoarder =
        closing(
            consumer("matchmaking", topic)
                .onPartitions(listener)
                .startBatches(100, NEVER, batch -> seen.add("early")));
    until(() -> held.size() == 2);
    forAWhile(seen::isEmpty);

    List<String> other = watch("matchmaking", topic);
    until(() -> other.size() == 1 && held.size() == 1);
    hoarder.close();
    until(() -> other.size() == 2);
    assertThat(other).containsExactlyInAnyOrder("first0 [religion]", "first1 [religion]");
    assertThat(seen).isEmpty();
  }

  @Test
  void harmlessSettingsAreTaken() {
    emit("weather");
    List<String> seen = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", events)
            .settings(
                Map.of(
                    "enable.auto.commit",
                    "false",
                    "interceptor.classes",
                    "",
                    "heartbeat.interval.ms",
                    10_000))
            .start(record -> seen.add(record.value())));
    expect(seen, "weather");
  }

  @Test
  void aPollThatTakesLongerToHandleThanTheGroupWaitsIsHandledOnce() {
    IntStream.range(0, 25).forEach(n -> emit("event " + n));
    List<String> seen = new CopyOnWriteArrayList<>();
    Map<Long, Integer> callsByPoll = new ConcurrentHashMap<>();
    Clients clients = kafka("worker").clients();
    closing(
        consumer("worker", events)
            .settings(Map.of("max.poll.interval.ms", 15_000))
            .start(
                record -> {
                  seen.add(record.value());
                  callsByPoll.merge(Membership.ofThread(clients).polls(), 1, Integer::sum);
                  Thread.sleep(1000);
                }));
    until(() -> seen.size() > 25 || broker.committed(group("worker", events), events) == 25);
    assertThat(seen).hasSize(25);
    // No turn lasts 3 s. A slow machine makes fewer calls in one, never more.
    assertThat(callsByPoll.values()).allMatch(calls -> calls <= 2);
  }

  @Test
  void theNewGroupProtocolDeliversChecksAndCommits() {
    emit("faith", RELIGION);
    emit("weather");
    List<String> seen = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", events)
            .settings(Map.of("group.protocol", "consumer"))
            .start(record -> seen.add(record.value())));
    expect(seen, "weather");
    until(() -> broker.committed(group("ads", events), events) == 2);
  }

  @Test
  void settingsThatWouldPassTheChecksByAreRefused() {
    for (String setting : List.of("enable.auto.commit", "interceptor.classes")) {
      assertThatThrownBy(
              () -> consumer("ads", events).settings(Map.of(setting, "true")).start(r -> {}))
          .hasMessageStartingWith(setting + " cannot be set");
    }
  }
}
