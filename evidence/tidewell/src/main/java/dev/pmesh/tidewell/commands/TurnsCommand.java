package dev.pmesh.tidewell.commands;

import com.google.common.base.Preconditions;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.stores.kafka.commit.Pace;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Side;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.run.Twins;
import dev.pmesh.tidewell.study.Staircase;
import dev.pmesh.tidewell.study.Turns;
import dev.pmesh.tidewell.study.TurnsShare;
import dev.pmesh.tidewell.workload.Shaping;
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
        "Measure the tax: load a baseline and a guarded cluster in short turns, side by side.")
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

  @Option(
      names = "--peer",
      description =
          "Add a third side, with baggage, accumulo-access and Kafka in place of the mesh.")
  private boolean peer;

  @Option(
      names = "--broker-pace",
      paramLabel = "MS",
      description =
          "Have all sides' brokers copy once in so many ms, such as 10, so that a slower side does not batch more.")
  private int paceMillis;

  @Mixin private SiteOptions where;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Preconditions.checkArgument((from > 0) == (to > 0), "give both --from and --to, or neither");
    Preconditions.checkArgument(
        paceMillis >= 0 && paceMillis <= 100, "--broker-pace must be in 1..100");
    if (paceMillis > 0) {
      System.setProperty(Pace.FIXED, Integer.toString(paceMillis));
    }
    Site site = where.site(output, null);
    RunOptions options = workload.options(false);
    double seconds = options.shaping().seconds();
    Side second = baseline ? Side.BASELINE : Side.GUARDED;
    List<Side> sides =
        peer ? List.of(Side.BASELINE, second, Side.PEER) : List.of(Side.BASELINE, second);
    Turns turns =
        new Turns(
            WorkloadFile.read(workload.file, Shaping.NONE),
            sides.size(),
            count,
            seconds == 0 ? TURN_SECONDS : seconds / count,
            from > 0 ? new Staircase(from, to, steps) : null,
            workload.rate);
    List<RunOptions> runs = sides.stream().map(options.unsqueezed()::as).toList();
    List<Share> shares = Twins.run(workload.file, turns, runs, site, where.dir, output::progress);
    TurnsShare mine = new TurnsShare(Share.FORMAT, turns.schedule(), shares);
    where.save(mine);
    return site.alone() ? output.print(List.of(mine)) : SiteOptions.finish(shares, output);
  }
}
