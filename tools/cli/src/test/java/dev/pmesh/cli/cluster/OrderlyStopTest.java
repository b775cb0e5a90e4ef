package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cli.Main;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Detached;
import dev.pmesh.cluster.Place;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.ProcessTrees;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However a command ends, its database is not crashed and its nodes are not lost from sight. */
class OrderlyStopTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        ranker: {kind: service, purposes: [matchmaking]}
      sources:
        route:rank: [religion]
      """;

  @TempDir Path dir;
  private final List<ProcessHandle> started = new ArrayList<>();

  @AfterEach
  void down() {
    pmesh(0, "down");
    started.forEach(ProcessTrees::kill);
  }

  @Test
  void aRejectedUpAndASupervisorsSignalShutTheDatabaseDown() throws Exception {
    String topology = file("topology.json", "{\"queues\": 0}");
    pmesh(
        0,
        "up",
        "--topology",
        topology,
        "--policy",
        file("a.yaml", POLICY.formatted("matchmaking")));
    pmesh(0, "down");
    pmesh(1, "up", "--policy", file("b.yaml", POLICY.formatted("matchmaking, ads")));
    // PostgreSQL removes this file last in a shutdown.
    Path node = folder().dir().resolve("nodes/shard0-0");
    assertThat(node.resolve("data/postmaster.pid")).doesNotExist();

    Process command =
        spawn(
            "node",
            "database",
            "--name=shard0-0",
            "--dir=" + node,
            "--address=" + folder().topology().shard(0).get(0),
            "--credentials=" + folder().dir().resolve("credentials/store-shard0-0"));
    await().atMost(PATIENCE).until(() -> Files.readString(log()).contains("Logging to"));
    command.destroy();
    command.waitFor();
    assertThat(node.resolve("data/postmaster.pid")).doesNotExist();
  }

  @Test
  void downFindsTheNodesOfAnUpThatWasKilled() throws Exception {
    String topology = file("topology.json", "{\"queues\": 0}");
    Process up = spawn("up", "--cluster=" + folder().dir(), "--topology=" + topology);
    // The control nodes are started before the database.
    Path server = folder().dir().resolve("nodes/shard0-0/data/postmaster.pid");
    await().atMost(PATIENCE).until(() -> Files.exists(server));
    up.descendants().forEach(started::add);
    up.destroyForcibly().waitFor();

    assertThat(pmesh(0, "down")).contains("Stopped control-0, control-1, control-2");
    for (Place node : folder().topology().roots()) {
      assertThat(Ports.listening(node.host(), node.ports().get(0))).isFalse();
    }
    // The database may have been started and not yet noted.
    started.forEach(ProcessTrees::kill);
    await().atMost(PATIENCE).until(() -> started.stream().noneMatch(ProcessTrees::running));
  }

  @Test
  void downStopsTheServerOfAKeeperThatHasDied() throws Exception {
    pmesh(0, "up", "--topology", file("topology.json", "{\"queues\": 0, \"standby\": true}"));
    Place copy = folder().topology().group(Place.Kind.DATABASE, 0).get(2);
    ProcessHandle keeper =
        Detached.running(folder()).stream()
            .filter(node -> node.name().equals(copy.name()))
            .flatMap(node -> ProcessHandle.of(node.pid()).stream())
            .findAny()
            .orElseThrow();
    keeper.children().forEach(started::add);
    keeper.destroyForcibly();
    await().atMost(PATIENCE).until(() -> !ProcessTrees.running(keeper));

    String said = pmesh(0, "down");
    assertThat(Ports.listening(copy.host(), copy.ports().get(0))).isFalse();
    assertThat(said).contains(copy.name());
  }

  private Process spawn(String... args) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(args));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.to(log().toFile()))
            .start();
    started.add(process.toHandle());
    return process;
  }

  private Path log() {
    return dir.resolve("command.log");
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
