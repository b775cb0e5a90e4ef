package dev.pmesh.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.stores.Launch;
import dev.pmesh.stores.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldBrokersTest {
  @Test
  void whoeverWaitsForTheClusterHearsWhyABrokerIsHeld(@TempDir Path dir) throws IOException {
    Shape shape = Shape.read(Files.writeString(dir.resolve("shape.json"), "{\"shards\": 0}"));
    String why = KafkaCluster.HELD + " [0, 1] have lost their disks";
    List<String> heard = new ArrayList<>();
    try (var cluster = new Cluster(Topology.of(shape), 0, new ClusterFolder(dir.resolve("c")))) {
      cluster.decorate(
          (place, launch) -> {
            String line = place.name().equals("queue0-1") ? "ERROR " + why : "INFO Starting";
            return new Launch(launch.name(), List.of("echo", line), launch.dir());
          });
      cluster.start();
      cluster.places().forEach(place -> assertThat(cluster.child(place).exitCode()).isZero());

      assertThatThrownBy(() -> cluster.awaitReady(heard::add)).hasMessageContaining("listening");
    }
    assertThat(heard).containsExactly("queue0-1: " + why);
  }
}
