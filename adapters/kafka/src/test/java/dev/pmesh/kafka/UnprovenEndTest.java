package dev.pmesh.kafka;

import static dev.pmesh.kafka.KafkaScenario.forAWhile;
import static dev.pmesh.kafka.KafkaScenario.until;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader with too few copies in sync is like one that is cut off from its peers: it tells an end
 * that lacks the latest records, and acknowledges no write that asks for all copies.
 */
class UnprovenEndTest {
  private static final String LOG = "t-log";
  private static final String ADOPTED = "t-adopted";
  private static final String SPARE = "t-spare";
  private static final List<String> TOPICS = List.of(LOG, ADOPTED);
  private static final String POLICY = KafkaScenario.POLICY + "  " + ADOPTED + ": [religion]\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "the controllers and the topics"})
  @Timeout(400)
  void neitherAStateNorACutOverTakesTheEndThatALeaderTells(String victimLeads) throws IOException {
    Authority authority = Authority.open(dir.resolve("ca"));
    Credentials operator =
        authority.issue(new Identity(Role.OPERATOR, "test"), dir.resolve("operator"));
    try (TestMesh mesh = TestMesh.start(POLICY);
        LocalKafka cluster =
            LocalKafka.start(dir, 3, store -> authority.issue(store, dir.resolve("store")));
        Brokers brokers = Brokers.connect(operator, cluster.bootstrap())) {
      brokers.awaitReady(3, Duration.ofMinutes(3));
      List<Integer> nodes = BrokerRoles.controllerFirst(brokers);
      int victim = nodes.get(victimLeads.equals("nothing") ? 2 : 0);
      var homes = Stream.of(LOG, ADOPTED, SPARE).map(name -> new NewTopic(name, Map.of(0, nodes)));
      brokers.createTopics(homes.toList());
      List.of(LOG, SPARE).forEach(brokers::keepForEver);
      GuardedKafka kafka =
          new GuardedKafka(mesh.enforcer("worker").boundary(), operator, cluster.bootstrap());
      TopicAdmin admin = new TopicAdmin(brokers, mesh.registry(), decision -> {}, ADOPTED);
      admin.adopt(mesh.policy(), List.of());
      // The transactions' own topic can be made only on three brokers. The log stays empty: a new
      // leader with too few copies tells no end at all if it holds records not known to be copied.
      open(kafka, SPARE).close();

      requireCopies(brokers, 3);
      cluster.broker(victim).kill();
      until(() -> Collections.disjoint(List.of(victim, -1), BrokerRoles.coordinators(brokers)));
      until(() -> copiesInSync(brokers).equals(List.of(2, 2)));
      Label religion = mesh.label(KafkaScenario.RELIGION);
      // As an earlier release could, which took acks=1.
      Guard earlier = new Guard(mesh.enforcer("worker").boundary(), kafka.clients());
      try (var hasty =
              new GuardedProducer<>(
                  earlier, Map.of("acks", "1", "enable.idempotence", false), WRITE, WRITE);
          Scope request = mesh.enforcer("worker").enter("entry", religion)) {
        TOPICS.forEach(topic -> await(hasty.send(new ProducerRecord<>(topic, "ann", "faith"))));
      }
      assertThat(brokers.ends(List.of(ADOPTED))).containsValue(0L);

      var state =
          CompletableFuture.supplyAsync(() -> open(kafka, LOG), task -> new Thread(task).start());
      var cutOver = CompletableFuture.supplyAsync(admin::cutOver, task -> new Thread(task).start());
      // Both have got as far as a transaction, whose record the leaders do not take.
      until(() -> state.isDone() || cutOver.isDone() || transactionalIds(brokers) >= 3);
      forAWhile(() -> !state.isDone() && !cutOver.isDone());
      requireCopies(brokers, 2);

      assertThat(cutOver.join()).containsExactly(1L);
      try (var opened = state.join();
          Scope request = mesh.enforcer("worker").enter("entry", Label.PUBLIC)) {
        assertThat(opened.get("ann")).contains("faith");
        assertThat(Zone.current().label()).isEqualTo(religion);
      }
    }
  }

  /** Tries again, as a consumer does for its listener. */
  private static KeyedState<String, String> open(GuardedKafka kafka, String log) {
    for (int tries = 1; ; tries++) {
      try {
        return kafka.state(new TopicPartition(log, 0), Serdes.String(), Serdes.String());
      } catch (KafkaException e) {
        if (tries == 10) {
          throw e;
        }
      }
    }
  }

  private static int transactionalIds(Brokers brokers) {
    return await(brokers.admin().listTransactions().all()).size();
  }

  private static List<Integer> copiesInSync(Brokers brokers) {
    return await(brokers.admin().describeTopics(TOPICS).allTopicNames()).values().stream()
        .map(topic -> topic.partitions().get(0).isr().size())
        .toList();
  }

  private static void requireCopies(Brokers brokers, int copies) {
    var change =
        new AlterConfigOp(
            new ConfigEntry("min.insync.replicas", "" + copies), AlterConfigOp.OpType.SET);
    for (String topic : TOPICS) {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      await(brokers.admin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
    }
  }
}
