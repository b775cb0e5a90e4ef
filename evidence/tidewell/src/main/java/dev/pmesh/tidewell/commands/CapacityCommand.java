package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.run.Bench;
import dev.pmesh.tidewell.study.Capacity;
import dev.pmesh.tidewell.study.Staircase;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  @Mixin private SideOptions side;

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
    RunOptions options = workload.options(false).as(side.side());
    Staircase stairs = new Staircase(workload.rate, to == 0 ? 2 * workload.rate : to, steps);
    int batching = Capacity.batchingMillis(WorkloadFile.read(workload.file, Shaping.NONE));
    Path stepped = Files.createTempFile("pmesh-steps-", ".json");
    stepped.toFile().deleteOnExit();
    stairs.write(workload.file, stepped);
    Result result = Result.of(List.of(Bench.run(stepped, options, Site.HERE, null, line -> {})));
    output.findings(result);
    Capacity capacity = Capacity.of(stairs, result, batching);
    output.print(capacity, capacity.describe());
    return capacity.rate() > 0 && capacity.sound() ? OK : FAILED;
  }
}
