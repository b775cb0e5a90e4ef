package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes, whose nodes lose power and go back to snapshots. */
abstract class WholeSite {
  static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        notes: {kind: table, carrier: true}
      sources:
        browse: []
        route:edit-faith: [religion]
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  Cluster cluster;
  AdminClient admin;

  @AfterEach
  void stop() {
    admin.close();
    kill(cluster.places());
    cluster.close();
  }

  void up(int queues, int shards) {
    up(Shape.local(3, 1, queues, shards, true));
  }

  void up(Shape shape) {
    ClusterFolder folder = new ClusterFolder(dir.resolve("cluster"));
    cluster = new Cluster(Topology.of(shape), 0, folder);
    admin = new AdminClient(folder.credentials(Role.ADMIN), folder.controlAddresses());
    cluster.recordProcesses();
    cluster.start();
    cluster.awaitReady();
  }

  void apply(String purposes) throws IOException {
    pmesh(0, "policy", "apply", file("policy.yaml", POLICY.formatted(purposes)));
  }

  void kill(List<Place> nodes) {
    nodes.parallelStream().map(cluster::child).forEach(Child::kill);
  }

  void start(List<Place> nodes) {
    nodes.stream().map(cluster::child).forEach(Child::start);
  }

  /** Unlike a copy, it keeps the inodes by which nodes know their folders. */
  void snapshot(List<Place> nodes) throws IOException {
    for (Place node : nodes) {
      snapshot(node);
    }
  }

  private void snapshot(Place node) throws IOException {
    Path folder = cluster.folder().nodeDir(node);
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        Path kept = dir.resolve(node.name()).resolve(folder.relativize(file));
        if (file.getFileName().toString().matches("inode-.*|PG_VERSION")) {
          Files.createLink(kept, file);
        } else {
          Files.copy(file, kept, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }

  /** Kills the nodes, takes their snapshots, and starts them again. */
  void snapshotInAPowerCut(List<Place> nodes) throws IOException {
    kill(nodes);
    snapshot(nodes);
    start(nodes);
  }

  void rollBack(List<Place> nodes) throws IOException {
    for (Place node : nodes) {
      Path folder = cluster.folder().nodeDir(node);
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(dir.resolve(node.name()), folder);
    }
  }

  /** Returns once the roots have a count of each store that it wrote after this call. */
  void awaitWitnessed(List<Place> stores) {
    for (Place store : stores) {
      long before = count(store);
      eventually(() -> assertThat(count(store)).isGreaterThan(before + 1));
    }
  }

  private long count(Place store) {
    String disk =
        store.kind() == Kind.BROKER
            ? "kafka/queue0/" + store.address()
            : "postgres/%s=%s:%d".formatted(store.name(), store.address(), store.ports().get(1));
    return admin.registry().get("disks/" + disk).map(Longs::fromByteArray).orElse(0L);
  }

  static void eventually(ThrowingRunnable check) {
    await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(check);
  }

  String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  String pmesh(int expectedCode, String... args) {
    return Pmesh.run(cluster.folder().dir(), expectedCode, args);
  }
}
