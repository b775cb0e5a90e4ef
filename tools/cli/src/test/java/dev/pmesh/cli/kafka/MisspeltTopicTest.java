package dev.pmesh.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source that misses a topic's name by a letter would leave that topic without its label. */
class MisspeltTopicTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        "t-*": {kind: topic, carrier: true}
      sources:
        t-prayers: [religion]
        t-faths: [religion]
      """;
  private static final String SLIP =
      "the source t-faths names nothing: it may be meant for t-faiths";

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void eachCommandThatMeetsTheTopicNamesTheSlip() throws IOException {
    pmesh(0, "up", "--policy", Files.writeString(dir.resolve("policy.yaml"), POLICY).toString());
    pmesh(0, "kafka", "create", "t-prayers");
    pmesh(0, "kafka", "acls");
    assertThat(pmesh(1, "kafka", "create", "t-faiths")).contains(SLIP);

    var cluster = new ClusterFolder(dir.resolve("cluster"));
    String bootstrap = cluster.topology().queue(0).bootstrap();
    try (Brokers brokers = Brokers.connect(cluster.credentials(Role.OPERATOR), bootstrap)) {
      assertThat(brokers.topics()).doesNotContain("t-faiths");
      brokers.createTopics(Map.of("t-faiths", 1));
    }
    // A new topic reaches each broker in its own time.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              assertThat(pmesh(1, "kafka", "acls")).contains(SLIP);
              assertThat(pmesh(1, "doctor")).contains(SLIP);
            });
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(dir.resolve("cluster"), expectedCode, args);
  }
}
