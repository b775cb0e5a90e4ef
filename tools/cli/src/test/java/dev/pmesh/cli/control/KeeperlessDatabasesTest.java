package dev.pmesh.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Expiring;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeeperlessDatabasesTest {
  @Test
  void aServersCertificateIsListedOnceItNearsItsEnd(@TempDir Path dir) {
    ClusterFolder folder = new ClusterFolder(dir);
    try (Cluster cluster = new Cluster(Topology.of(Shape.local(3, 1, 0, 1, false)), 0, folder)) {
      Place server = cluster.places(Place.Kind.DATABASE).get(0);
      Identity store = new Identity(Role.STORE, server.name());
      Path conf = folder.nodeDir(server).resolve("conf");
      KeeperlessDatabases databases = new KeeperlessDatabases(folder);
      assertThat(databases.expiring()).isEmpty();
      folder.authority().issue(store, conf);
      assertThat(databases.expiring()).isEmpty();

      folder.authority().issuingFor(Duration.ofSeconds(1)).issue(store, conf);
      assertThat(databases.expiring()).extracting(Expiring::getName).containsExactly(server.name());
    }
  }
}
