package dev.pmesh.examples.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProfileEventsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        profile: {owner: product, allow: ["*"]}
        profile.religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        member-events: {kind: topic, carrier: true}
      sources:
        edit-profile: [profile]
        edit-faith: [profile.religion]
      """;

  @Test
  void faithReachesTheRankerAndNotAds(@TempDir Path dir) throws Exception {
    List<String> ranked = new CopyOnWriteArrayList<>();
    List<String> advertised = new CopyOnWriteArrayList<>();
    try (TestMesh mesh = TestMesh.start(POLICY);
        LocalKafka kafka = LocalKafka.start(dir, 1, mesh::credentials);
        Brokers brokers =
            Brokers.connect(mesh.credentials(Role.OPERATOR, "test"), kafka.bootstrap())) {
      brokers.awaitReady(1, PATIENCE);
      brokers.createTopics(Map.of("member-events", 1));
      brokers.applyAcls(mesh.policy());

      ProfileEvents.publish(mesh.enforcer("profiles"), kafka.bootstrap());
      try (GuardedConsumer ranker =
              ProfileEvents.subscribe(mesh.enforcer("ranker"), kafka.bootstrap(), ranked::add);
          GuardedConsumer ads =
              ProfileEvents.subscribe(mesh.enforcer("ads"), kafka.bootstrap(), advertised::add)) {
        await().atMost(PATIENCE).until(() -> ranked.size() == 2 && !advertised.isEmpty());
      }
      assertThat(ranked).containsExactly("faith=quaker", "hobby=chess");
      assertThat(advertised).containsExactly("hobby=chess");
      assertThat(mesh.audit()).singleElement().matches(block -> block.destination().equals("ads"));
    }
  }
}
