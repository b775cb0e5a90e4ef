package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.kafka.admin.KafkaDoctor;
import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Brokers keep a topic from a service that may not have its source, whatever client that runs. */
class ClosedTopicsTest extends KafkaScenario {
  private String strict() {
    return POLICY + "  " + events + ": [religion]\n";
  }

  private void applyEverywhere(String policy) {
    mesh.apply(policy);
    broker.brokers.applyAcls(mesh.policy());
  }

  @AfterEach
  void openAll() {
    broker.brokers.applyAcls(SharedBroker.ACLS);
  }

  /** Whether a stock consumer that passes for the adapter gets the topic's record. */
  private boolean reads(String service) {
    var certificate = broker.credentials(Role.SERVICE, service);
    var kafka = new GuardedKafka(mesh.enforcer("ads").boundary(), certificate, broker.bootstrap());
    try (var stock = kafka.clients().reader()) {
      var partition = new TopicPartition(events, 0);
      stock.assign(List.of(partition));
      stock.seek(partition, 0);
      while (stock.poll(Duration.ofMillis(200)).isEmpty()) {}
      return true;
    } catch (TopicAuthorizationException denied) {
      return false;
    }
  }

  @Test
  void aClientThatPosesAsTheAdapterReadsOnlyIfItsServiceMayHaveTheSource() {
    emit("faith", RELIGION);
    applyEverywhere(
        strict()
            .replace(
                "destinations:\n",
                """
                destinations:
                  "ml-*": {kind: service, purposes: [matchmaking]}
                  "ml-ads-*": {kind: service, purposes: [ads]}
                  ml-ads-audit: {kind: service, carrier: true}
                  ml-banner: {kind: service, purposes: [ads]}
                  newcomer: {kind: service, purposes: [ads], observe: true}
                """));
    assertThat(List.of("gateway", "matchmaking", "ml-rank", "ml-ads-audit", "newcomer"))
        .allMatch(this::reads);
    assertThat(List.of("ads", "trainer", "ml-ads-1", "ml-banner", "unlisted", ".kafka"))
        .noneMatch(this::reads);
    assertThat(new KafkaDoctor(broker.brokers, mesh.policy()).problems()).isEmpty();
    assertThat(broker.brokers.applyAcls(mesh.policy()).added()).isEmpty();
  }

  @Test
  void aTopicThatAllServicesMayReadNeedsNoAclForANewOne() {
    emit("Oslo", "city");
    applyEverywhere(POLICY + "  " + events + ": [city]\n");
    assertThat(reads("unlisted")).isTrue();
  }

  @Test
  void aConsumerGoesOnWithItsOtherTopicsAndLosesNothingOfAClosedOne() {
    String other = broker.topic("other", 1);
    List<String> errors = errors();
    List<String> seen = new CopyOnWriteArrayList<>();
    closing(
        kafka("ads")
            .consumer(group("ads", events), READ, READ)
            .topics(events, other)
            .settings(QUICK)
            .start(record -> seen.add(record.value())));
    emit("before");
    expect(seen, "before");

    applyEverywhere(strict());
    until(() -> !mesh.audit().isEmpty());
    emit("meanwhile");
    emit(new ProducerRecord<>(other, "other"));
    expect(seen, "before", "other");
    until(() -> broker.committed(group("ads", events), other) == 1);
    assertThat(mesh.audit()).singleElement().matches(event -> event.destination().equals("ads"));

    mesh.apply(strict().replace("allow: [matchmaking]", "allow: [matchmaking, ads]"));
    until(() -> errors.stream().anyMatch(line -> line.endsWith("run: pmesh kafka acls")));
    broker.brokers.applyAcls(mesh.policy());
    expect(seen, "before", "other", "meanwhile");
  }

  @Test
  void aBarredConsumerDoesNotAskAgainAndAgain() {
    applyEverywhere(strict());
    List<String> log = logOf("org.apache.kafka.clients.consumer");
    String lagging = broker.topic("lagging", 1);
    // These ACLs bar it from a second topic against the policy, so it keeps asking for that one.
    broker.brokers.applyAcls(mesh.policy().next(strict() + "  " + lagging + ": [religion]\n"));
    long began = System.nanoTime();
    closing(consumer("ads", events).topics(events, lagging).start(record -> {}));
    until(() -> denials(log, events) > 0 && denials(log, lagging) >= 10);
    assertThat(denials(log, events))
        .isLessThanOrEqualTo(1 + Duration.ofNanos(System.nanoTime() - began).toMinutes());
  }

  private static long denials(List<String> log, String topic) {
    return log.stream()
        .filter(line -> line.contains("Not authorized to read from partition " + topic + "-0"))
        .count();
  }

  @Test
  void theDoctorFindsATopicThatIsStillClosedOrStillOpenToAService() {
    applyEverywhere(strict());
    mesh.apply(strict().replace("allow: [matchmaking]", "allow: [\"*\"]"));
    assertThat(new KafkaDoctor(broker.brokers, mesh.policy()).problems())
        .contains("outdated ACL: Service:* may not READ TOPIC " + events);
    mesh.apply(strict().replace("allow: [matchmaking]", "allow: []"));
    assertThat(new KafkaDoctor(broker.brokers, mesh.policy()).problems())
        .contains("outdated ACL: Service:matchmaking may READ TOPIC " + events);
    broker.brokers.applyAcls(mesh.policy());
    assertThat(new KafkaDoctor(broker.brokers, mesh.policy()).problems()).isEmpty();
  }

  @Test
  void aClosedChangelogDoesNotOpen() {
    var log = new TopicPartition(broker.changelog(1), 0);
    applyEverywhere(POLICY + "  " + log.topic() + ": [religion]\n");
    kafka("matchmaking").state(log, Serdes.String(), Serdes.String()).close();
    assertThatThrownBy(() -> kafka("ads").state(log, Serdes.String(), Serdes.String()))
        .isInstanceOf(TopicAuthorizationException.class);
    until(() -> !mesh.audit().isEmpty());
  }
}
