package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Destination;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Serializer;
import org.junit.jupiter.api.Test;

class ProducerTest extends KafkaScenario {

  @Test
  void nothingReachesTheBrokerUnlessTheCheckPasses() {
    String ads = broker.topic("ads", 1);
    ProducerRecord<String, String> faith = new ProducerRecord<>(ads, "faith");
    assertThatThrownBy(() -> emit(faith, RELIGION)).isInstanceOf(BlockedException.class);
    assertThatThrownBy(() -> gateway.send(faith)).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> emit(new ProducerRecord<>("unknown", "weather")))
        .isInstanceOf(BlockedException.class);
    try (Scope scope = zone("gateway")) {
      mesh.dropLeases();
      assertThatThrownBy(() -> gateway.send(faith)).isInstanceOf(RefusedException.class);
      mesh.restoreLeases();
    }
    emit(new ProducerRecord<>(ads, "weather"));
    assertThat(values(broker.readRaw(ads))).containsExactly("weather");
  }

  @Test
  void trySendDoesNotWaitForTheAuditAndTellsNothingBeforeIt() {
    String ads = broker.topic("ads", 1);
    mesh.stallAudit();
    try (Scope scope = zone("gateway", RELIGION)) {
      Denial denial = gateway.trySend(Zone.current(), new ProducerRecord<>(ads, "faith"), null);
      assertThat(denial.settled()).isNotDone();
      assertThat(gateway.trySend(Zone.current(), new ProducerRecord<>(events, "faith"), null))
          .isNull();
      mesh.restoreAudit();
      assertThat(denial.await()).isInstanceOf(BlockedException.class);
    }
    expect(watch("matchmaking", events), "faith [religion]");
  }

  @Test
  void aProducerThatNeverWaitsSendsAtOnceWhenItIsPrepared() {
    gateway = closing(kafka("gateway").producer(WRITE, WRITE, Map.of("max.block.ms", 0)));
    gateway.prepare(List.of(events));
    emit("weather");
    assertThat(values(broker.readRaw(events))).containsExactly("weather");
  }

  @Test
  void whatASerializerReadsIsInTheLabel() {
    Serializer<String> enriching =
        (topic, value) -> {
          Zone.current().join(mesh.label(RELIGION), "lookup");
          return WRITE.serialize(topic, value);
        };
    gateway = closing(kafka("gateway").producer(WRITE, enriching));
    emit("enriched");
    expect(watch("matchmaking", events), "enriched [religion]");
  }

  /** Adds a member's faith as a header, and notes its zone when it is shown that again. */
  public static final class Enricher implements ProducerInterceptor<String, String> {
    private ProducerTest test;

    @Override
    public void configure(Map<String, ?> settings) {
      test = (ProducerTest) settings.get("test");
    }

    @Override
    public ProducerRecord<String, String> onSend(ProducerRecord<String, String> record) {
      test.readReligion();
      record.headers().add("faith", new byte[] {1});
      return record;
    }

    @Override
    public void onAcknowledgement(RecordMetadata at, Exception failure, Headers headers) {
      test.acknowledged.complete(test.labelled(headers.lastHeader("faith").key()));
    }

    @Override
    public void close() {}
  }

  private final CompletableFuture<String> acknowledged = new CompletableFuture<>();

  @Test
  void anInterceptorRunsBeforeTheCheckAndAlwaysInTheSendersZone() {
    var settings = Map.of("interceptor.classes", Enricher.class.getName(), "test", this);
    gateway = closing(kafka("gateway").producer(WRITE, WRITE, settings));
    emit("click");
    assertThat(acknowledged).isCompletedWithValue("faith [religion]");
    expect(watch("matchmaking", events), "click [religion]");
  }

  @Test
  void aCallbackRunsInItsSendersZone() {
    CompletableFuture<String> seen = new CompletableFuture<>();
    try (Scope scope = zone("gateway", RELIGION)) {
      Calls.await(
          gateway.send(
              new ProducerRecord<>(events, "faith"), (at, e) -> seen.complete(labelled("acked"))));
    }
    assertThat(seen).isCompletedWithValue("acked [religion]");
  }

  @Test
  void aZoneGivenToTrySendDoesNotStandInForTheThreadsAndHasTheCallback() {
    Zone other = mesh.enforcer("gateway").gate().open(mesh.label("city"), "entry", null);
    CompletableFuture<String> seen = new CompletableFuture<>();
    try (Scope scope = zone("gateway", RELIGION)) {
      var faith = new ProducerRecord<String, String>(events, "faith");
      assertThat(gateway.trySend(other, faith, (at, e) -> seen.complete(labelled("acked"))))
          .isNull();
    }
    assertThat(gateway.trySend(other, new ProducerRecord<>(events, "Oslo"), null)).isNull();
    expect(watch("matchmaking", events), "faith [city, religion]", "Oslo [city]");
    assertThat(seen.join()).isEqualTo("acked [city, religion]");
  }

  @Test
  void aRecordThatIsSentTwiceGetsOneLabelEachTime() {
    ProducerRecord<String, String> record = new ProducerRecord<>(events, "twice");
    emit(record, RELIGION);
    emit(record, "city");
    expect(watch("matchmaking", events), "twice [religion]", "twice [city]");

    var copy =
        new ProducerRecord<>(events, null, "key", "copy", broker.readRaw(events).get(0).headers());
    assertThatThrownBy(() -> emit(copy)).hasMessageContaining("has a label header already");
  }

  @Test
  void aTombstoneIsLabelledAndStaysATombstone() {
    emit((String) null, RELIGION);
    emit("weather");
    expect(watch("matchmaking", events), "null [religion]", "weather []");
    expect(watch("ads", events), "weather []");
    assertThat(broker.readRaw(events).get(0).serializedValueSize()).isEqualTo(-1);
  }

  @Test
  void aCompactedTopicTakesOnlyWhatItsOwnLabelCovers() {
    String faiths = broker.name("faiths");
    broker.brokers.createCompactedTopics(Map.of(faiths, 1));
    mesh.apply(compacting(faiths));
    emit(new ProducerRecord<>(faiths, "ann", "faith"), RELIGION);
    emit(new ProducerRecord<>(faiths, "ann", "none"));
    assertThatThrownBy(() -> emit(new ProducerRecord<>(faiths, "ann", "Oslo"), "city"))
        .isInstanceOf(BlockedException.class);
    assertThat(auditedRules()).containsExactly(Destination.COMPACTED_RULE);
    assertThat(mesh.audit().get(0).label()).isEqualTo(mesh.label("city"));
    expect(watch("matchmaking", faiths), "faith [religion]", "none [religion]");
  }

  @Test
  void aBufferedRecordReachesNobodyOnceItsTopicMayNotHoldIt() {
    String ads = broker.topic("ads", 1);
    gateway = closing(kafka("gateway").producer(WRITE, WRITE, Map.of("linger.ms", 60_000)));
    try (Scope scope = zone("gateway", "city")) {
      assertThat(gateway.trySend(Zone.current(), new ProducerRecord<>(ads, "Oslo"), null)).isNull();
    }
    mesh.apply(POLICY.replace("geo, allow: [\"*\"]", "geo, allow: [matchmaking]"));
    gateway.flush();
    gateway = producer("gateway");
    emit(new ProducerRecord<>(ads, "weather"));

    expect(watch("matchmaking", ads), "weather []");
    assertThat(mesh.audit()).singleElement().matches(block -> block.destination().equals(ads));
  }

  @Test
  void aPolicyCanTellATopicFromATableOfItsName() {
    mesh.apply(
        POLICY + "  \"topic:%1$s\": [city]\n  \"table:%1$s\": [religion]\n".formatted(events));
    emit("Oslo");
    expect(watch("ads", events), "Oslo [city]");
  }
}
