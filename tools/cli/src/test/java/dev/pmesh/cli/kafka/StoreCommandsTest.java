package dev.pmesh.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.StoppedPartitionException;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.internal.client.Retention;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka commands and the doctor, against a whole real cluster. */
class StoreCommandsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final StringSerializer WRITE = new StringSerializer();
  private static final StringDeserializer READ = new StringDeserializer();
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        ranker: {kind: service, purposes: [matchmaking]}
        events: {kind: topic, carrier: true}
        profiles: {kind: table, carrier: true}
      sources:
        rank: []
        legacy: {categories: [religion], absent: true}
        events: [religion]
        profiles: [religion]
      """;

  @TempDir static Path dir;
  private static ClusterFolder cluster;
  private static String bootstrap;
  private static Brokers brokers;

  @BeforeAll
  static void up() throws IOException, SQLException {
    cluster = new ClusterFolder(dir.resolve("cluster"));
    pmesh(0, "up", "--policy", Files.writeString(dir.resolve("policy.yaml"), POLICY).toString());
    bootstrap = cluster.topology().queue(0).bootstrap();
    brokers = Brokers.connect(cluster.credentials(Role.OPERATOR), bootstrap);
    brokers.createTopics(Map.of("events", 1));
    try (Connection operator = operator();
        Statement sql = operator.createStatement()) {
      sql.execute("CREATE TABLE profiles (member bigint PRIMARY KEY, faith text)");
      Enrolment.enrol(operator, "members");
    }
  }

  @AfterAll
  static void down() {
    try (Brokers closing = brokers) {
      pmesh(0, "down");
    }
  }

  @Test
  void aTopicIsAdoptedCutOverAndRestartedAfterABareRecord() {
    Credentials ranker = cluster.credentials(new Identity(Role.SERVICE, "ranker"));
    List<String> seen = new CopyOnWriteArrayList<>();
    List<StoppedPartitionException> stops = new CopyOnWriteArrayList<>();
    assertThat(pmesh(1, "kafka", "cut-over", "events")).contains("is not being adopted");
    assertThat(pmesh(1, "kafka", "adopt", "evnets")).contains("no Kafka cluster has a topic");

    pmesh(0, "kafka", "adopt", "events", "--writer", "legacy");
    sendBare(cluster.credentials(new Identity(Role.PLAIN, "legacy")), "old");
    assertThat(pmesh(0, "kafka", "cut-over", "events")).contains("from offsets [1]");
    long stripped = sendBare(cluster.credentials(Role.OPERATOR), "stripped");

    try (Enforcer enforcer = Enforcer.connect(ranker.dir(), cluster.controlAddresses())) {
      GuardedKafka kafka = new GuardedKafka(enforcer, bootstrap);
      try (var producer = kafka.producer(WRITE, WRITE);
          Scope request = enforcer.enter("rank");
          GuardedConsumer consumer =
              kafka
                  .consumer("ranker", READ, READ)
                  .topics("events")
                  .onStopped(stops::add)
                  .start(r -> seen.add(r.value()))) {
        Calls.await(producer.send(new ProducerRecord<>("events", "new")));
        await().atMost(PATIENCE).until(() -> !stops.isEmpty());
        assertThat(seen).containsExactly("old");

        String advice = stops.get(0).getMessage().replaceFirst(".*run: pmesh ", "");
        String id =
            pmesh(0, advice.split(" ", -1)).replaceFirst("(?s).*audit id (\\S+)\\).*", "$1");
        await().atMost(PATIENCE).until(() -> seen.size() == 2);
        assertThat(seen).containsExactly("old", "new");
        assertThat(audited(id))
            .singleElement()
            .asString()
            .contains("DECISION", "admin:admin", "offsets " + stripped + " to " + stripped + ",");
      }
    }
  }

  @Test
  void aTopicThatExistsBecomesAChangelog() {
    pmesh(0, "kafka", "create", "events");
    assertThat(Retention.of(brokers.admin(), "events").expires()).isTrue();
    pmesh(0, "kafka", "create", "events", "--changelog");
    assertThat(Retention.of(brokers.admin(), "events").expires()).isFalse();
  }

  @Test
  void theDoctorFailsWhileAPlainClientCanReadATopic() {
    assertThat(pmesh(0, "doctor")).contains("Kafka at", "PostgreSQL at");
    AclBinding leak =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "events", PatternType.LITERAL),
            new AccessControlEntry(
                "User:plain:crm", "*", AclOperation.READ, AclPermissionType.ALLOW));
    Calls.await(brokers.admin().createAcls(List.of(leak)).all());
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(pmesh(1, "doctor")).contains("plain:crm may READ"));
    assertThat(pmesh(1, "kafka", "acls")).contains("left: User:plain:crm may READ TOPIC events");
    assertThat(pmesh(0, "kafka", "acls", "--revoke", "User:plain:crm"))
        .contains("removed: User:plain:crm may READ TOPIC events");
    await().atMost(PATIENCE).untilAsserted(() -> pmesh(0, "doctor"));
  }

  @Test
  void aChangeThatTheBrokersDoNotFollowSaysSo() throws IOException {
    String usual = dir.resolve("policy.yaml").toString();
    String barring =
        POLICY
            .replace("purposes: [matchmaking]\n", "purposes: [matchmaking, ads]\n")
            .replace("sources:", "  ads: {kind: service, purposes: [ads]}\nsources:");
    String strict = Files.writeString(dir.resolve("strict.yaml"), barring).toString();
    String advice = "Run 'pmesh kafka acls'";
    try {
      assertThat(pmesh(0, "policy", "apply", strict, "--keep-access"))
          .containsPattern(advice + ".*: events\n");
      assertThat(pmesh(1, "doctor")).contains("missing ACL: Service:* may not READ TOPIC events");
      pmesh(0, "kafka", "acls");
      assertThat(pmesh(0, "policy", "apply", strict, "--keep-access")).doesNotContain(advice);
    } finally {
      assertThat(pmesh(0, "policy", "apply", usual)).doesNotContain(advice);
    }
    await().atMost(PATIENCE).untilAsserted(() -> pmesh(0, "doctor"));
  }

  @Test
  void theDoctorFailsWhileAPlainRoleCanReadATable() throws SQLException {
    try (Connection operator = operator();
        Statement sql = operator.createStatement()) {
      sql.execute("CREATE ROLE reporting LOGIN; GRANT SELECT ON profiles TO reporting");
      assertThat(pmesh(1, "doctor")).contains("reporting");
      sql.execute("REVOKE SELECT ON profiles FROM reporting");
      pmesh(0, "doctor");
    }
  }

  private static Connection operator() throws SQLException {
    return Postgres.dataSource(cluster.topology().shard(0), cluster.credentials(Role.OPERATOR))
        .getConnection();
  }

  private static List<Object> audited(String id) {
    List<Object> found = new ArrayList<>();
    try (AdminClient admin =
            new AdminClient(cluster.credentials(Role.ADMIN), cluster.controlAddresses());
        AuditReader audit = new AuditReader(cluster.credentials(Role.AUDITOR), admin::cells)) {
      audit.find(List.of(AuditId.parse(id)), found::add);
    }
    return found;
  }

  /** A new ACL reaches each broker in its own time. A send that is refused writes nothing. */
  /** Gives the record's offset. */
  private static long sendBare(Credentials as, String value) {
    return await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(AuthorizationException.class)
        .until(
            () -> {
              try (var plain =
                  new KafkaProducer<>(KafkaSettings.producer(as, bootstrap), WRITE, WRITE)) {
                return Calls.await(plain.send(new ProducerRecord<>("events", value))).offset();
              }
            },
            offset -> offset >= 0);
  }

  private static String pmesh(int expectedCode, String... args) {
    return Pmesh.run(cluster.dir(), expectedCode, args);
  }
}
