package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.KafkaDoctor;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.kafka.StockKafka;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified Kafka grows from one broker to two, and loses the second. */
class StockCopiesTest {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final String ONE_COPY = "replication factor is 1";
  private static final String ONE_IN_SYNC = "--add-config min.insync.replicas=2";

  @AutoClose private final TestMesh mesh = TestMesh.start(KafkaScenario.POLICY);
  @AutoClose private StockKafka stock;
  @AutoClose private Brokers brokers;

  @Test
  void withTwoBrokersNoRecordIsAcknowledgedOnOneDisk(@TempDir Path dir) throws IOException {
    stock = new StockKafka(dir, mesh.credentials(Role.PLAIN, "kafka"));
    brokers = Brokers.connect(stock.login("SASL_SSL", "PLAIN", "admin"), List.of("User:app"));
    brokers.applyAcls(mesh.policy());
    var doctor = new KafkaDoctor(brokers, mesh.policy());
    brokers.createTopics(Map.of("t-early", 1));
    assertThat(send("t-early")).isZero();
    assertThat(doctor.problems()).isEmpty();
    assertThat(doctor.conditions()).anyMatch(it -> it.contains("has one broker"));

    Child second = stock.addBroker();
    brokers.awaitReady(2, LONG);
    brokers.createTopics(Map.of("t-sound", 2));
    create("t-lone", 2, List.of(0));
    create("t-hasty", 1, List.of(0, 1));
    assertThat(send("t-sound")).isZero();
    assertRefused("t-early", doctor, ONE_COPY, ONE_IN_SYNC);
    assertRefused("t-lone", doctor, ONE_COPY);
    assertRefused("t-hasty", doctor, ONE_IN_SYNC);
    assertThat(doctor.problems()).hasSize(3);
    assertThat(doctor.conditions()).noneMatch(it -> it.contains("has one broker"));

    cure("t-early");
    Awaitility.await()
        .pollInSameThread()
        .atMost(LONG)
        .ignoreException(RefusedException.class)
        .until(() -> send("t-early") == 1);

    second.stop();
    Awaitility.await()
        .atMost(LONG)
        .until(() -> Calls.await(brokers.admin().describeCluster().nodes()).size() == 1);
    assertRefused("t-lone", doctor, ONE_COPY);
    assertRefused("t-hasty", doctor, ONE_IN_SYNC);
    assertThat(brokers.ends(List.of("t-lone", "t-hasty")).values()).containsOnly(0L);
  }

  private void create(String topic, int inSync, List<Integer> replicas) {
    var settings = Map.of("flush.messages", "1", "min.insync.replicas", Integer.toString(inSync));
    brokers.createTopics(List.of(new NewTopic(topic, Map.of(0, replicas)).configs(settings)));
  }

  private void cure(String topic) {
    var both = Optional.of(new NewPartitionReassignment(List.of(0, 1)));
    var moves = Map.of(new TopicPartition(topic, 0), both);
    Calls.await(brokers.admin().alterPartitionReassignments(moves).all());
    var two = new ConfigEntry("min.insync.replicas", "2");
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(two, AlterConfigOp.OpType.SET);
    Calls.await(brokers.admin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
  }

  private void assertRefused(String topic, KafkaDoctor doctor, String... cures) {
    assertThatThrownBy(() -> send(topic))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll(cures);
    assertThat(doctor.problems())
        .filteredOn(problem -> problem.startsWith("topic " + topic))
        .singleElement()
        .asString()
        .contains(cures);
  }

  /** Each is by a service that has just started. */
  private long send(String topic) {
    var kafka = new GuardedKafka(mesh.enforcer("gateway"), stock.login("SASL_SSL", "PLAIN", "app"));
    try (var producer = kafka.producer(new StringSerializer(), new StringSerializer());
        Scope request = mesh.enforcer("gateway").enter("entry")) {
      return Calls.await(producer.send(new ProducerRecord<>(topic, 0, "key", "weather"))).offset();
    }
  }
}
