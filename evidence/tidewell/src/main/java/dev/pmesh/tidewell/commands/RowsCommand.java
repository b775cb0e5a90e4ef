package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.cluster.Shape;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.store.RowsFile;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh bench-rows}. */
@Command(
    name = "bench-rows",
    sortOptions = false,
    description = "Find once which rows a large run needs, for bench --rows on all its machines.")
public final class RowsCommand implements Subcommand {
  @Mixin private WorkloadOptions workload;
  @Mixin private ResultOutput output;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "The machines and nodes of the run.")
  private @Nullable Path topology;

  @Option(names = "--out", required = true, paramLabel = "FILE", description = "The file to write.")
  private Path out;

  @Override
  public Integer call() throws IOException {
    output.writable(out);
    RunOptions options = workload.options(true);
    Workload read = WorkloadFile.read(workload.file, options.shaping());
    Plan plan = new Layout(read, options, topology == null ? null : Shape.read(topology), 0).plan();
    long rows = RowsFile.write(out, workload.file, read, plan);
    output.print(
        Map.of("rows", rows), "%d rows, in %d bytes at %s%n".formatted(rows, Files.size(out), out));
    return OK;
  }
}
