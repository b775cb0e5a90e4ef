package dev.pmesh.kafka;

import static dev.pmesh.kafka.KafkaScenario.expect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.KafkaDoctor;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.client.Durability;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.StockKafka;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The adapter on an unmodified broker that knows its clients by SASL. */
@Timeout(120)
class StockBrokersTest {
  private static final StringSerializer WRITE = new StringSerializer();
  private static final StringDeserializer READ = new StringDeserializer();

  @AutoClose private static final TestMesh mesh = TestMesh.start(KafkaScenario.POLICY);
  @AutoClose private static StockKafka stock;
  @AutoClose private static Brokers brokers;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    stock = new StockKafka(dir, mesh.credentials(Role.PLAIN, "kafka"));
    brokers = Brokers.connect(stock.login("SASL_SSL", "PLAIN", "admin"), List.of("User:app"));
    brokers.applyAcls(mesh.policy());
    Map<String, Integer> topics = new HashMap<>();
    List.of("a", "b", "c", "d", "e", "f").forEach(name -> topics.put("t-events-" + name, 1));
    brokers.createTopics(topics);
    // Their credentials are files, which a guarded process may not write.
    List.of("ads", "matchmaking").forEach(mesh::enforcer);
  }

  private static GuardedKafka kafka(String service, Map<String, String> login) {
    return new GuardedKafka(mesh.enforcer(service), login);
  }

  private static void send(Map<String, String> login, String topic, String value, String... label) {
    try (var producer = kafka("gateway", login).producer(WRITE, WRITE);
        Scope request = mesh.enforcer("gateway").enter("entry", mesh.label(label))) {
      Calls.await(producer.send(new ProducerRecord<>(topic, value)));
    }
  }

  private static ConsumerBuilder<String, String> consumer(
      Map<String, String> login, String service, String topic) {
    return kafka(service, login)
        .consumer(service + topic, READ, READ)
        .topics(topic)
        .settings(KafkaScenario.QUICK);
  }

  private static void assertGets(ConsumerBuilder<String, String> consumer, String... values) {
    List<String> seen = new CopyOnWriteArrayList<>();
    try (var running =
        consumer.start(
            record ->
                seen.add(
                    record.value() + " " + mesh.policy().categories(Zone.current().label())))) {
      expect(seen, values);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SASL_PLAINTEXT, PLAIN, t-events-a",
    "SASL_PLAINTEXT, SCRAM-SHA-512, t-events-b",
    "SASL_SSL, PLAIN, t-events-c",
    "SASL_SSL, SCRAM-SHA-512, t-events-d"
  })
  void labelsTravelAndAStockClientWithTheSameLoginStaysOut(
      String protocol, String mechanism, String topic) {
    Map<String, String> login = stock.login(protocol, mechanism, "app");
    try (Exits exits = Exits.guard(mesh.enforcer("gateway").gate())) {
      send(login, topic, "faith", "religion");
      send(login, topic, "weather");
      assertGets(consumer(login, "ads", topic), "weather []");
      assertGets(consumer(login, "matchmaking", topic), "faith [religion]", "weather []");
      try (var plain = new KafkaConsumer<>(new HashMap<String, Object>(login), READ, READ)) {
        assertThatThrownBy(() -> plain.partitionsFor(topic, Duration.ofSeconds(1)))
            .isInstanceOf(TimeoutException.class);
        assertThat(plain.metrics().values())
            .filteredOn(metric -> metric.metricName().name().equals("connection-creation-total"))
            .singleElement()
            .matches(connections -> connections.metricValue().equals(0.0));
      }
    } finally {
      Exits.forgetClosed();
    }
  }

  @Test
  void aWrongPasswordFailsTheSend() {
    Map<String, String> login = stock.login("SASL_SSL", "SCRAM-SHA-512", "app");
    login.replaceAll((name, value) -> value.replace("app-secret", "guess"));
    assertThatThrownBy(() -> send(login, "t-events-a", "weather"))
        .hasStackTraceContaining(SaslAuthenticationException.class.getName());
  }

  @Test
  void whatNeedsTransactionsIsRefusedByNameAndDeadLettersWork() {
    Map<String, String> login = stock.login("SASL_SSL", "PLAIN", "app");
    var certified =
        new GuardedKafka(
            mesh.enforcer("worker"),
            login.get("bootstrap.servers"),
            mesh.credentials(Role.SERVICE, ".kafka"));
    for (GuardedKafka kafka : List.of(kafka("worker", login), certified)) {
      assertThatThrownBy(() -> kafka.producer(WRITE, WRITE, Map.of("transactional.id", "a")))
          .hasMessageStartingWith("transactional.id cannot be used");
      assertThatThrownBy(
              () ->
                  kafka.state(new TopicPartition("t-events-e", 0), Serdes.String(), Serdes.Long()))
          .hasMessageStartingWith("keyed state cannot be used");
      assertThatThrownBy(() -> kafka.consumer("worker", READ, READ).retries("t-events-f", 1))
          .hasMessageStartingWith("retries cannot be used");
    }
    send(login, "t-events-e", "faith", "religion");
    try (var failing =
        consumer(login, "worker", "t-events-e")
            .deadLetters("t-events-f")
            .start(record -> assertThat(Integer.parseInt(record.value())).isZero())) {
      assertGets(consumer(login, "matchmaking", "t-events-f"), "faith [religion]");
    }
  }

  @Test
  void settingsThatDoNotConnectAreNamed() {
    assertThatThrownBy(() -> kafka("ads", Map.of())).hasMessage("bootstrap.servers is not set");
    assertThatThrownBy(() -> kafka("ads", Map.of("enable.auto.commit", "true")))
        .hasMessageContaining("enable.auto.commit");
  }

  @ParameterizedTest
  @CsvSource({"flush.messages, 1000, 1", "unclean.leader.election.enable, true, false"})
  void aTopicThatCouldLoseAnAcknowledgedRecordGetsNoneUntilItIsMended(
      String setting, String lossy, String safe) {
    String topic = "t-lossy-" + safe;
    Map<String, String> settings = new HashMap<>(Map.of("flush.messages", "1"));
    settings.put(setting, lossy);
    brokers.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings)));
    Map<String, String> login = stock.login("SASL_SSL", "PLAIN", "app");
    var doctor = new KafkaDoctor(brokers, mesh.policy());
    assertThat(doctor.problems()).anyMatch(it -> it.contains(topic) && it.contains(setting));

    try (var producer = kafka("gateway", login).producer(WRITE, WRITE);
        Scope request = mesh.enforcer("gateway").enter("entry")) {
      var record = new ProducerRecord<String, String>(topic, "weather");
      assertThatThrownBy(() -> producer.send(record))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining(setting + "=" + safe);
      assertThat(producer.trySend(request.zone(), record, null)).isNotNull();
      assertThat(brokers.ends(List.of(topic)).values()).containsExactly(0L);

      var change = new AlterConfigOp(new ConfigEntry(setting, safe), AlterConfigOp.OpType.SET);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      Calls.await(brokers.admin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
      Awaitility.await()
          .pollInSameThread()
          .atMost(Duration.ofSeconds(90))
          .ignoreException(RefusedException.class)
          .until(() -> Calls.await(producer.send(record)).offset() == 0);
    }
  }

  @Test
  void aLookAtATopicsSettingsThatCannotBeginFailsNoSenderAndIsMadeAgain(@TempDir Path dir)
      throws IOException {
    Map<String, Object> login = new HashMap<>(stock.login("SASL_SSL", "PLAIN", "app"));
    Path trusted = dir.resolve("ca.pem");
    Path authority = Path.of((String) login.put("ssl.truststore.location", trusted.toString()));
    var durability =
        new Durability(
            mesh.enforcer("gateway").boundary(), new Clients(login, Clients.Proof.LOGIN));

    assertThatThrownBy(() -> durability.require("t-events-a", Duration.ZERO))
        .isInstanceOf(TimeoutException.class);
    Files.createSymbolicLink(trusted, authority);
    durability.require("t-events-a", Duration.ofSeconds(90));
  }

  @Test
  void aServiceThatOnlyObservesWritesToSuchATopicAsItDidBefore() {
    String topic = "t-unsynced";
    brokers.createTopics(
        List.of(new NewTopic(topic, 1, (short) 1).configs(Map.of("flush.messages", "1000"))));
    String policy = KafkaScenario.POLICY.replace("gateway: {", "gateway: {observe: true, ");
    try (TestMesh observing = TestMesh.start(policy);
        var producer =
            new GuardedKafka(observing.enforcer("gateway"), stock.login("SASL_SSL", "PLAIN", "app"))
                .producer(WRITE, WRITE);
        Scope request = observing.enforcer("gateway").enter("entry")) {
      assertThat(Calls.await(producer.send(new ProducerRecord<>(topic, "a"))).offset()).isZero();
    }
  }
}
