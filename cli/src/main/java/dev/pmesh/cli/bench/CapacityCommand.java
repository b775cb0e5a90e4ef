package dev.pmesh.cli.bench;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.study.Capacity;
import dev.pmesh.tidewell.study.Staircase;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh bench-capacity}. */
@Command(
    name = "bench-capacity",
    sortOptions = false,
    description = "Raise the load in steps from --rate, and print the highest that was sustained.")
public final class CapacityCommand implements Subcommand {
  @Mixin private WorkloadOptions workload;
  @Mixin private ResultOutput output;

  @Option(names = "--baseline", description = "Find the capacity without the mesh.")
  private boolean baseline;

  @Option(
      names = "--to",
      paramLabel = "N",
      description = "The last step's rate. Default: twice --rate.")
  private double to;

  @Option(
      names = "--steps",
      paramLabel = "N",
      description = "How many rates share the run's length. Default: ${DEFAULT-VALUE}.")
  private int steps = 11;

  @Override
  public Integer call() throws IOException {
    RunOptions options = workload.options(baseline, false);
    Staircase stairs = new Staircase(workload.rate, to == 0 ? 2 * workload.rate : to, steps);
    int batching = Capacity.batchingMillis(WorkloadFile.read(workload.file, Shaping.NONE));
    Path stepped = Files.createTempFile("pmesh-steps-", ".json");
    stepped.toFile().deleteOnExit();
    stairs.write(workload.file, stepped);
    Capacity capacity =
        Capacity.of(stairs, WorkloadOptions.run(stepped, options, output), batching);
    output.print(capacity, capacity.describe());
    return capacity.rate() > 0 && capacity.sound() ? OK : FAILED;
  }
}
