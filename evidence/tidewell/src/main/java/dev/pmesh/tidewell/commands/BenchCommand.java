package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.run.Bench;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Run a workload on a fresh cluster, measure it, and check the promises.")
public final class BenchCommand implements Subcommand {
  @Mixin private WorkloadOptions workload;
  @Mixin private ResultOutput output;
  @Mixin private SideOptions side;

  @Option(names = "--no-faults", description = "Leave out the timeline's faults.")
  private boolean noFaults;

  @Mixin private SiteOptions where;

  @Override
  public Integer call() throws IOException {
    Site site = where.site(output);
    RunOptions options = workload.options(!noFaults).as(side.side());
    Share mine = Bench.run(workload.file, options, site, where.dir, output::progress);
    where.save(mine);
    return site.alone()
        ? output.print(Result.of(List.of(mine)))
        : SiteOptions.finish(List.of(mine), output);
  }
}
