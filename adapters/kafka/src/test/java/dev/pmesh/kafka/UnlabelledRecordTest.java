package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.AuthorizationException;
import org.junit.jupiter.api.Test;

/** Stopped partitions, an admin's decisions, and adopting a topic that plain clients write. */
class UnlabelledRecordTest extends KafkaScenario {
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final List<StoppedPartitionException> stops = new CopyOnWriteArrayList<>();

  private GuardedConsumer read(String topic) {
    return closing(
        consumer("matchmaking", topic)
            .onStopped(stops::add)
            .start(r -> seen.add(labelled(r.value()))));
  }

  private void giveSources() {
    mesh.apply(POLICY + "  " + events + ": [religion]\n  legacy: [religion]\n  crm: [city]\n");
  }

  @Test
  void aBareCopyStopsItsPartitionAloneUntilAnAdminSkipsIt() {
    String topic = broker.topic("two", 2);
    emit(new ProducerRecord<>(topic, 0, "key", "before"));
    broker.sendRaw(new ProducerRecord<>(topic, 0, "key", "bare"));
    emit(new ProducerRecord<>(topic, 0, "key", "after"));
    GuardedConsumer first = read(topic);
    until(() -> !stops.isEmpty());
    assertThat(stops.get(0))
        .hasMessageContaining("missing label")
        .hasMessageEndingWith("pmesh kafka skip " + topic + " --partition 0 --offset 1");
    emit(new ProducerRecord<>(topic, 1, "key", "elsewhere"));
    expect(seen, "before []", "elsewhere []");

    first.close();
    assertThat(broker.committed(group("matchmaking", topic), topic)).isEqualTo(1);
    read(topic);
    until(() -> stops.size() == 2);

    admin(topic).skip(0, 0, 2);
    expect(seen, "before []", "elsewhere []", "after []");
    assertThat(decisions).containsExactly("skip bad labels in partition 0, offsets 0 to 2");
    assertThat(auditedRules())
        .containsExactly(
            "missing label", "missing label", "missing label, skipped as an admin decided");
  }

  @Test
  void aSkipCannotReachRecordsThatDoNotExistYet() {
    emit("only");
    assertThatThrownBy(() -> admin(events).skip(0, 0, 1)).hasMessageContaining("ends before");
    assertThatThrownBy(() -> admin(events).skip(1, 0, 0)).hasMessageContaining("no partition 1");
    assertThat(decisions).isEmpty();
  }

  @Test
  void bareRecordsHaveTheSourceLabelOnlyBeforeTheCutOver() {
    giveSources();
    Credentials legacy = broker.credentials(Role.PLAIN, "legacy");
    broker.sendRaw(new ProducerRecord<>(events, "old"));
    read(events);
    until(() -> stops.size() == 1);

    assertThatThrownBy(() -> admin(events).adopt(mesh.policy(), List.of("crm")))
        .hasMessageContaining("must give crm a label");
    admin(events).adopt(mesh.policy(), List.of("legacy"));
    broker.sendRaw(legacy, new ProducerRecord<>(events, "plain"));
    emit("guarded", "city");
    expect(seen, "old [religion]", "plain [religion]", "guarded [city, religion]");
    assertThatThrownBy(() -> broker.readRaw(legacy, events))
        .isInstanceOf(AuthorizationException.class);

    assertThat(admin(events).cutOver()).containsExactly(3L);
    assertThatThrownBy(() -> broker.sendRaw(legacy, new ProducerRecord<>(events, "late")))
        .isInstanceOf(AuthorizationException.class);
    broker.sendRaw(new ProducerRecord<>(events, "stripped"));
    until(() -> stops.size() == 2);
    assertThat(seen).hasSize(3);
    expect(
        watch("worker", events), "old [religion]", "plain [religion]", "guarded [city, religion]");
    assertThatThrownBy(() -> admin(events).adopt(mesh.policy(), List.of()))
        .hasMessageContaining("final");
  }

  @Test
  void aDamagedLabelNeverFallsBackToTheSource() {
    giveSources();
    admin(events).adopt(mesh.policy(), List.of());
    ProducerRecord<String, String> damaged = new ProducerRecord<>(events, "damaged");
    damaged.headers().add(LabelHeader.NAME, null);
    broker.sendRaw(new ProducerRecord<>(events, "bare"));
    broker.sendRaw(damaged);
    read(events);
    until(() -> !stops.isEmpty());
    assertThat(stops.get(0)).hasMessageContaining("damaged label");
    forAWhile(() -> seen.equals(List.of("bare [religion]")) && stops.size() == 1);
  }

  @Test
  void aRestoreDoesNotReopenAnAdoption() {
    giveSources();
    admin(events).adopt(mesh.policy(), List.of());
    mesh.backUpControl();
    admin(events).cutOver();
    broker.sendRaw(new ProducerRecord<>(events, "stripped"));
    mesh.restoreControl(POLICY);
    read(events);
    until(() -> !stops.isEmpty());
    assertThat(seen).isEmpty();
  }

  @Test
  void norDoesADecisionThatStalledAcrossTheRestore() {
    giveSources();
    admin(events).adopt(mesh.policy(), List.of());
    emit("weather");
    mesh.backUpControl();
    new TopicAdmin(
            broker.brokers,
            mesh.registry(),
            decision -> {
              admin(events).cutOver();
              broker.sendRaw(new ProducerRecord<>(events, "stripped"));
              mesh.restoreControl(POLICY);
            },
            events)
        .skip(0, 0, 0);
    giveSources();
    read(events);
    until(() -> !stops.isEmpty() || seen.size() > 1);
    expect(seen, "weather [religion]");
  }

  @Test
  void rootsThatAreFoundedAnewGiveNoRecordAnotherMeaning() {
    emit("weather");
    emit("faith", "religion");
    Label religion = mesh.label("religion");
    mesh.foundAnew(
        POLICY.replace("categories:\n", "categories:\n  harmless: {owner: geo, allow: ['*']}\n"));
    assertThat(mesh.label("harmless")).isEqualTo(religion);
    read(events);
    until(() -> !stops.isEmpty());
    assertThat(stops.get(0)).hasMessageContaining("damaged label");
    expect(seen, "weather []");
  }

  @Test
  void aTopicThatIsMadeAgainInheritsNoDecision() {
    giveSources();
    admin(events).adopt(mesh.policy(), List.of());
    Calls.await(broker.brokers.admin().deleteTopics(List.of(events)).all());
    broker.brokers.createTopics(Map.of(events, 1));
    broker.sendRaw(new ProducerRecord<>(events, "bare"));
    read(events);
    until(() -> !stops.isEmpty());
    assertThat(seen).isEmpty();
  }

  @Test
  void aHeaderThatIsAddedToASealedRecordStopsItsPartition() {
    emit("weather");
    var sealed = broker.readRaw(events).get(0);
    var changed = new ProducerRecord<>(events, 0, sealed.key(), sealed.value(), sealed.headers());
    changed.headers().add("faith", "quaker".getBytes(UTF_8));
    broker.sendRaw(changed);
    List<String> heard = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", events)
            .onStopped(stop -> heard.add("stopped"))
            .start(record -> heard.add("delivered")));
    until(() -> heard.size() == 2);
    assertThat(heard).containsExactly("delivered", "stopped");
  }
}
