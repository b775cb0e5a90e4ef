package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cli.Main;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Detached;
import dev.pmesh.cluster.Place;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.ProcessTrees;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpDownTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        ranker: {kind: service, purposes: [matchmaking]}
      sources:
        route:rank: [religion]
      """;

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void aClusterKeepsItsPolicyAcrossDownAndUpAndLeavesNothingRunning() throws IOException {
    Path policy = Files.writeString(dir.resolve("policy.yaml"), POLICY);
    assertThat(pmesh(0, "up", "--policy", policy.toString())).contains("control", "postgres");
    assertThat(pmesh(1, "up")).contains("is up already");
    pmesh(0, "cert", "service", "ranker", dir.resolve("ranker").toString());

    ClusterFolder folder = new ClusterFolder(dir.resolve("cluster"));
    Path copy = Files.createDirectory(dir.resolve("copy"));
    for (String name : List.of("cluster.json", "processes.json")) {
      Files.copy(folder.dir().resolve(name), copy.resolve(name));
    }
    assertThat(Detached.stop(new ClusterFolder(copy))).isEmpty();

    assertThat(pmesh(0, "down")).contains("control-0", "queue0-2", "shard0-0");
    for (Place node : folder.topology().nodes()) {
      assertThat(Ports.listening(node.host(), node.ports().get(0))).as(node.name()).isFalse();
    }

    assertThat(pmesh(3, "status")).contains("is down: run 'pmesh up'");

    int port = folder.topology().nodes().get(0).ports().get(0);
    try (ServerSocket stranger = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
      assertThat(pmesh(1, "up")).contains("control-0 needs", port + ", where another program");
    }

    pmesh(0, "up");
    try (Enforcer ranker = Enforcer.connect(dir.resolve("ranker"), folder.controlAddresses());
        Scope request = ranker.enter("rank")) {
      assertThat(request.zone().label()).isEqualTo(ranker.label("religion"));
    }

    ProcessTrees.stopAll(
        Detached.running(folder).stream()
            .filter(node -> node.name().startsWith("shard"))
            .flatMap(node -> ProcessHandle.of(node.pid()).stream())
            .toList());
    // As if each of the other nodes had been restarted by hand.
    Path started = folder.dir().resolve("processes.json");
    byte[] recorded = Files.readAllBytes(started);
    Files.writeString(started, "[]");
    try {
      assertThat(pmesh(1, "status")).contains("PostgreSQL at");
    } finally {
      Files.write(started, recorded);
    }
  }

  @Test
  void aClusterWhoseFolderWasCopiedStaysUpToBeResumed() throws Exception {
    String policy = Files.writeString(dir.resolve("policy.yaml"), POLICY).toString();
    Path shape = Files.writeString(dir.resolve("shape.json"), "{\"queues\": 0, \"shards\": 0}");
    pmesh(0, "up", "--policy", policy, "--topology", shape.toString());
    pmesh(0, "down");
    Files.move(dir.resolve("cluster"), dir.resolve("original"));
    Process copy =
        new ProcessBuilder("cp", "-a", "original", "cluster").directory(dir.toFile()).start();
    assertThat(copy.waitFor()).isZero();

    assertThat(pmesh(1, "up", "--policy", policy)).contains("--resume");
    assertThat(pmesh(1, "status")).contains("Suspended");
  }

  @Test
  void upFoundsAControlPlaneOnlyForANewFolder() throws Exception {
    String policy = Files.writeString(dir.resolve("policy.yaml"), POLICY).toString();
    String shape = "{\"queues\": 0, \"shards\": 0}";
    String topology = Files.writeString(dir.resolve("shape.json"), shape).toString();
    // By another process, so that this one has no proof of a first use.
    Path authority = dir.resolve("ca");
    Launch issue =
        Jvm.launch(
            "cert",
            dir,
            256,
            List.of(),
            Main.class.getName(),
            List.of("cert", "admin", "ada", dir + "/ada", "--authority", authority.toString()));
    try (Child child = Child.start(issue)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> !child.alive());
    }
    pmesh(0, "up", "--topology", topology, "--authority", authority.toString());
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(pmesh(0, "status")).contains("No policy has been"));
    pmesh(0, "down");
    Files.move(dir.resolve("cluster/nodes"), dir.resolve("unmounted"));
    // This one asks for an empty database, and for nothing else.
    Files.createFile(dir.resolve("cluster/new"));

    assertThat(pmesh(1, "up", "--policy", policy)).contains("pmesh control found");
    assertThat(pmesh(1, "status")).contains("--restore", "pmesh control found");
    assertThat(pmesh(0, "control", "found")).contains("The roots serve");
    assertThat(pmesh(0, "policy", "history")).doesNotContain("admin");
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(dir.resolve("cluster"), expectedCode, args);
  }
}
