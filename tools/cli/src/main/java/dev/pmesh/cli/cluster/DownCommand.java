package dev.pmesh.cli.cluster;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cluster.Detached;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code pmesh down}. */
@Command(name = "down", description = "Stop what 'pmesh up' started. The data stays in its folder.")
public final class DownCommand implements Subcommand {
  @Mixin private FolderOption cluster;
  @Mixin private Output output;

  @Override
  public Integer call() {
    List<String> stopped = Detached.stop(cluster.folder()).stream().map(Detached::name).toList();
    output.result(
        Map.of("stopped", stopped),
        stopped.isEmpty()
            ? "Nothing runs in " + cluster.folder().dir()
            : "Stopped " + String.join(", ", stopped));
    return OK;
  }
}
