package dev.pmesh.cli.cluster;

import dev.pmesh.cluster.ClusterFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A mixin that names the folder of this machine's share of a cluster. */
public final class FolderOption {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      defaultValue = "${env:PMESH_CLUSTER:-.pmesh}",
      description = "The folder of a cluster made by 'pmesh up' (default: ${DEFAULT-VALUE}).")
  private Path dir;

  public ClusterFolder folder() {
    return new ClusterFolder(dir);
  }
}
