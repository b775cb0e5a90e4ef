package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.KafkaDoctor;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Broker ACLs keep clients without an enforcer out, and the doctor finds it when they do not. */
class AccessTest extends KafkaScenario {
  private final KafkaDoctor doctor = new KafkaDoctor(broker.brokers, SharedBroker.ACLS);

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "PLAIN", "ADMIN", "AUDITOR"})
  void aClientWithoutAnEnforcerCanNeitherReadNorWrite(Role role) {
    emit("faith", RELIGION);
    // Its name is the enforcers' principal, which must not help it.
    Credentials client = broker.credentials(role, "service");
    assertThatThrownBy(() -> broker.readRaw(client, events))
        .isInstanceOf(AuthorizationException.class);
    assertThatThrownBy(() -> broker.sendRaw(client, new ProducerRecord<>(events, "bare")))
        .isInstanceOf(AuthorizationException.class);
    assertThat(doctor.problemsFor(client, broker.bootstrap())).isEmpty();
    expect(watch("matchmaking", events), "faith [religion]");
  }

  @Test
  void aStockAdminClientWithAServicesCertificateSeesAndChangesNothing() {
    emit("faith", RELIGION);
    String group = group("matchmaking", events);
    expect(watch("matchmaking", events), "faith [religion]");
    try (Brokers stock =
        Brokers.connect(broker.credentials(Role.SERVICE, "ads"), broker.bootstrap())) {
      assertThat(Calls.await(stock.admin().listTopics().names())).isEmpty();
      var offsets = Map.of(new TopicPartition(events, 0), new OffsetAndMetadata(0));
      assertThatThrownBy(
              () -> Calls.await(stock.admin().alterConsumerGroupOffsets(group, offsets).all()))
          .isInstanceOf(AuthorizationException.class);
    }
  }

  @Test
  void theAdaptersMarkHelpsNoOtherRoleThanAService() {
    var impostor =
        new GuardedKafka(
            mesh.enforcer("gateway").boundary(),
            broker.credentials(Role.PLAIN, "crm"),
            broker.bootstrap());
    gateway = closing(impostor.producer(WRITE, WRITE));
    assertThatThrownBy(() -> emit("weather")).isInstanceOf(AuthorizationException.class);
  }

  /** The way in that needs nothing of a broker but Kafka's own mapping rules. */
  @Test
  void anAdapterIsAlsoKnownByACertificateOfItsOwn() {
    var kafka =
        new GuardedKafka(
            mesh.enforcer("gateway"),
            broker.bootstrap(),
            broker.credentials(Role.SERVICE, ".kafka"));
    events += "-synced";
    broker.brokers.createTopics(
        List.of(new NewTopic(events, 1, (short) 1).configs(Map.of("flush.messages", "1"))));
    gateway = closing(kafka.producer(WRITE, WRITE));
    emit("faith", RELIGION);
    expect(watch("matchmaking", events), "faith [religion]");
  }

  @Test
  void theDoctorTriesAServicesCertificateAndFindsTheBaselinesWayIn() {
    Credentials ads = broker.credentials(Role.SERVICE, "ads");
    broker.brokers.admitUnguarded(SharedBroker.ACLS);
    try {
      broker.sendRaw(ads, new ProducerRecord<>(events, "bare"));
      assertThat(doctor.problemsFor(ads, broker.bootstrap()))
          .contains(
              "a stock client with the certificate of service:ads can read topic " + events,
              "a stock client with the certificate of service:ads can write topic " + events);
    } finally {
      broker.brokers.applyAcls(SharedBroker.ACLS);
    }
    assertThat(doctor.problemsFor(ads, broker.bootstrap())).isEmpty();
    assertThat(doctor.problems()).noneMatch(problem -> problem.contains("stock clients"));
  }

  @Test
  void aCertificateFromAnotherAuthorityGetsNowhere() {
    emit("faith", RELIGION);
    assertThatThrownBy(() -> broker.readRaw(mesh.credentials(Role.SERVICE, "ads"), events))
        .isInstanceOf(AuthenticationException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "User:plain:crm, t-events, PREFIXED, READ",
    "User:*, *, LITERAL, ALL",
    "User:plain:crm, t, PREFIXED, READ"
  })
  void theDoctorFindsAnotherApplicationsAclWhichStaysUntilItIsRevoked(
      String principal, String name, PatternType type, AclOperation operation) {
    emit("faith", RELIGION);
    Credentials crm = broker.credentials(Role.PLAIN, "crm");
    AclBinding leak =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, name, type),
            new AccessControlEntry(principal, "*", operation, AclPermissionType.ALLOW));
    Calls.await(broker.brokers.admin().createAcls(List.of(leak)).all());
    until(
        () ->
            doctor.problems().stream()
                .anyMatch(p -> p.startsWith(principal + " may " + operation)));
    assertThat(values(broker.readRaw(crm, events))).containsExactly("faith");
    assertThat(doctor.problemsFor(crm, broker.bootstrap()))
        .contains("a stock client with the certificate of plain:crm can read topic " + events);

    assertThat(broker.brokers.applyAcls(SharedBroker.ACLS).removed()).isEmpty();
    assertThat(broker.brokers.revoke(SharedBroker.ACLS, "User:another")).isEmpty();
    assertThat(broker.brokers.bypasses(SharedBroker.ACLS)).hasSize(1);
    assertThat(broker.brokers.revoke(SharedBroker.ACLS, principal)).hasSize(1);
    assertThat(doctor.problems())
        .noneMatch(problem -> problem.contains("ACL") || problem.contains(" may "));
    assertThatThrownBy(() -> broker.readRaw(crm, events))
        .isInstanceOf(AuthorizationException.class);
  }

  @Test
  void theDoctorFindsCompactionThatThePolicyDoesNotKnowOf() {
    String topic = broker.name("compacted");
    broker.brokers.createCompactedTopics(Map.of(topic, 1));
    assertThat(doctor.problems()).anyMatch(p -> p.startsWith("topic " + topic + " is compacted"));
  }

  @Test
  void anAdapterCannotChangeATopicsSettingsAndAnOperatorCan() {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, events);
    try (var adapter = kafka("ads").clients().admin()) {
      for (AlterConfigOp change :
          List.of(
              new AlterConfigOp(new ConfigEntry("retention.ms", "1"), OpType.SET),
              new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), OpType.SET),
              new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), OpType.DELETE),
              new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), OpType.APPEND))) {
        Map<ConfigResource, Collection<AlterConfigOp>> changes = Map.of(topic, List.of(change));
        assertThatThrownBy(() -> Calls.await(adapter.incrementalAlterConfigs(changes).all()))
            .isInstanceOf(TopicAuthorizationException.class);
        Calls.await(broker.brokers.admin().incrementalAlterConfigs(changes).all());
      }
    }
  }

  @Test
  void anEarlierReleasesRightToChangeSettingsIsRemovedAndAnOperatorsDenialStays() {
    var topics = new ResourcePattern(ResourceType.TOPIC, "t-", PatternType.PREFIXED);
    var earlier =
        new AclBinding(
            topics,
            new AccessControlEntry(
                "User:service", "*", AclOperation.ALTER_CONFIGS, AclPermissionType.ALLOW));
    var denial =
        new AclBinding(
            topics,
            new AccessControlEntry(
                "User:service", "*", AclOperation.DELETE, AclPermissionType.DENY));
    var admin = broker.brokers.admin();
    Calls.await(admin.createAcls(List.of(denial, earlier)).all());
    until(
        () ->
            doctor
                .problems()
                .contains("User:service may ALTER_CONFIGS TOPIC t-* without an enforcer"));
    assertThat(broker.brokers.applyAcls(SharedBroker.ACLS).removed())
        .containsExactly("User:service may ALTER_CONFIGS TOPIC t-*");
    assertThat(Calls.await(admin.deleteAcls(List.of(denial.toFilter())).all()))
        .containsExactly(denial);
  }
}
