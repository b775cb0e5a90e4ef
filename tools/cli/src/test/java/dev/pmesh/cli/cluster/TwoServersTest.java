package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Detached;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder of release 0.1, whose shard is a primary and a standby with no keepers. */
class TwoServersTest {
  private static final String POLICY =
      """
      purposes: [ads]
      categories:
        hobby: {owner: product, allow: [ads]}
      destinations:
        ads: {kind: service, purposes: [ads]}
        notes: {kind: table, carrier: true}
      sources:
        notes: [hobby]
      """;

  private static final String SCHEMA =
      "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (7)";

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void noLostDiskAndNoOldPrimaryCostsARow() throws IOException, SQLException {
    Topology three = Topology.of(Shape.local(3, 1, 0, 1, true));
    var two = three.nodes().stream().filter(node -> !node.name().equals("shard0-2")).toList();
    new Cluster(new Topology(three.format(), three.shape(), two), 0, folder()).close();
    pmesh(0, "up", "--policy", file("policy.yaml", POLICY));
    pmesh(0, "sql", "enrol", "members", "--schema", file("schema.sql", SCHEMA));
    pmesh(0, "sql", "vouch", "--not-rolled-back");
    pmesh(0, "down");

    Path away = Files.move(data(0), dir.resolve("unmounted"));
    assertThat(pmesh(1, "up")).contains("the standby shard0-1 has the only copy");
    Path alsoAway = Files.move(data(1), dir.resolve("also unmounted"));
    assertThat(pmesh(1, "up")).contains("no server of its shard has data");
    assertThat(data(0)).doesNotExist();
    assertThat(Detached.running(folder())).isEmpty();

    // As the first message says.
    Files.move(alsoAway, data(1));
    Files.delete(data(1).resolve("standby.signal"));
    pmesh(0, "up");
    assertThat(ask(0, "SELECT id FROM notes WHERE pg_is_in_recovery()")).isEqualTo("7");
    pmesh(0, "sql", "vouch", "--not-rolled-back");
    await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> pmesh(0, "doctor"));
    ask(1, "ALTER SYSTEM SET synchronous_standby_names = ''; SELECT 1");
    pmesh(0, "down");

    // The old primary's disk turns up again.
    MoreFiles.deleteRecursively(data(0));
    Files.move(away, data(0));
    pmesh(0, "up");
    String replaced = folder().topology().shard(0).get(0) + " was replaced";
    pmesh(0, "policy", "apply", file("next.yaml", POLICY.replaceAll("  ads: .*\n", "")));
    assertThat(ask(1, "SELECT pg_has_role('service:ads', 'pmesh_service', 'MEMBER')"))
        .isEqualTo("f");
    assertThat(pmesh(1, "status")).contains(replaced).doesNotContain("every write hangs");
    assertThat(pmesh(1, "doctor")).contains(replaced).doesNotContain("every write hangs");
    pmesh(0, "sql", "enrol", "members", "--schema", file("more.sql", "CREATE TABLE more (id int)"));
    assertThat(ask(1, "SELECT count(*) FROM more")).isEqualTo("0");
  }

  @Test
  void aServerThatWasGivenAKeeperIsNeverStartedWithoutIt() throws IOException, SQLException {
    pmesh(0, "up", "--topology", file("topology.json", "{\"queues\": 0}"));
    pmesh(0, "down");
    // As its keeper notes at its first start.
    String first = folder().topology().shard(0).get(0);
    String copies = "shard0-0=%s:%d%nx=127.0.0.1:%d:%d%ny=127.0.0.1:%d:%d%n";
    Files.writeString(
        data(0).resolveSibling("copies"),
        copies.formatted(
            first, Ports.free(), Ports.free(), Ports.free(), Ports.free(), Ports.free()));

    assertThat(pmesh(0, "up")).contains(String.join(",", folder().shard(0)));
    assertThat(folder().shard(0)).hasSize(3);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(() -> assertThat(ask(0, "SELECT pg_is_in_recovery()")).isEqualTo("t"));
  }

  /** Runs statements one by one on a server, and gives the last one's value. */
  private String ask(int server, String statements) throws SQLException {
    var source =
        Postgres.dataSource(
            List.of(folder().topology().shard(0).get(server)), folder().credentials(Role.OPERATOR));
    source.setTargetServerType("any");
    try (Connection connection = source.getConnection();
        Statement sql = connection.createStatement()) {
      for (String statement : statements.split(";", -1)) {
        sql.execute(statement);
      }
      ResultSet last = sql.getResultSet();
      assertThat(last.next()).isTrue();
      return last.getString(1);
    }
  }

  private Path data(int server) {
    return folder().dir().resolve("nodes/shard0-" + server + "/data");
  }

  private ClusterFolder folder() {
    return new ClusterFolder(dir.resolve("cluster"));
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(folder().dir(), expectedCode, args);
  }
}
