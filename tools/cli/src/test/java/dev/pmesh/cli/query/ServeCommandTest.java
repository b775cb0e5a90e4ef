package dev.pmesh.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServeCommandTest {
  @Test
  void nodeMustBeToldWhichOfSeveralShards(@TempDir Path dir) {
    new Cluster(Topology.of(Shape.local(3, 1, 0, 2, false)), 0, new ClusterFolder(dir)).close();

    assertThat(Pmesh.run(dir, 1, "query", "serve")).contains("2 shards", "--shard");
    assertThat(Pmesh.run(dir, 1, "query", "serve", "--shard=2")).contains("no shard 2");
  }
}
