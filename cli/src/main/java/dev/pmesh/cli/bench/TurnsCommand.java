package dev.pmesh.cli.bench;

import com.google.common.base.Preconditions;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.run.Twins;
import dev.pmesh.tidewell.study.Capacity;
import dev.pmesh.tidewell.study.SideBySide;
import dev.pmesh.tidewell.study.Staircase;
import dev.pmesh.tidewell.study.Turns;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh bench-turns}. */
@Command(
    name = "bench-turns",
    sortOptions = false,
    description =
        "Start a baseline and a guarded cluster side by side, and load them in short turns.")
public final class TurnsCommand implements Subcommand {
  private static final double TURN_SECONDS = 5;

  @Mixin private WorkloadOptions workload;
  @Mixin private ResultOutput output;

  @Option(
      names = "--turns",
      paramLabel = "N",
      description = "Turns for each side, which share --seconds. Default: ${DEFAULT-VALUE}.")
  private int count = 12;

  @Option(
      names = "--from",
      paramLabel = "N",
      description = "Then find the capacity, with one more turn at each step from this rate.")
  private double from;

  @Option(names = "--to", paramLabel = "N", description = "The last step's rate.")
  private double to;

  @Option(
      names = "--steps",
      paramLabel = "N",
      description = "How many steps. Default: ${DEFAULT-VALUE}.")
  private int steps = 11;

  @Option(names = "--baseline", description = "Make both sides baselines, to show the noise.")
  private boolean baseline;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Preconditions.checkArgument((from > 0) == (to > 0), "give both --from and --to, or neither");
    RunOptions options = workload.options(baseline, false);
    double seconds = options.shaping().seconds();
    Staircase stairs = from > 0 ? new Staircase(from, to, steps) : null;
    Workload written = WorkloadFile.read(workload.file, Shaping.NONE);
    Turns turns =
        new Turns(
            written,
            count,
            seconds == 0 ? TURN_SECONDS : seconds / count,
            stairs == null ? List.of() : stairs.multiplesOf(workload.rate));
    RunOptions second = options.unsqueezed();
    List<RunOptions> sides = List.of(second.with(workload.rate, true), second);
    List<Share> shares = Twins.run(workload.file, turns, sides, output::progress);
    SideBySide found = SideBySide.of(turns, shares, stairs, Capacity.batchingMillis(written));
    found.sides().forEach(side -> output.findings(side.result()));
    output.print(found, found.describe(turns));
    return found.sound() ? OK : FAILED;
  }
}
