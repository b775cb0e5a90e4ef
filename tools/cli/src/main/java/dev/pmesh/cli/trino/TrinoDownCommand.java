package dev.pmesh.cli.trino;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.cluster.FolderOption;
import dev.pmesh.cluster.Detached;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code pmesh trino down}. */
@Command(name = "down", description = "Stop Trino, and leave the rest of the cluster running.")
public final class TrinoDownCommand implements Subcommand {
  @Mixin private FolderOption cluster;
  @Mixin private Output output;

  @Override
  public Integer call() {
    List<String> stopped =
        Detached.stopTrino(cluster.folder()).stream().map(Detached::name).toList();
    output.result(
        Map.of("stopped", stopped),
        stopped.isEmpty() ? "Trino does not run" : "Stopped " + String.join(", ", stopped));
    return OK;
  }
}
