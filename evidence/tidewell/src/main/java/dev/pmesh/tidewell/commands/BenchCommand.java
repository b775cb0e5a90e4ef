package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.run.Bench;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--rows",
      paramLabel = "FILE",
      description =
          "The rows to load, from bench-rows. Else each shard replays the whole schedule.")
  private @Nullable Path rows;

  @Override
  public Integer call() throws IOException {
    Site site = where.site(output, rows);
    RunOptions options = workload.options(!noFaults).as(side.side());
    Share mine = Bench.run(workload.file, options, site, where.dir, output::progress);
    where.save(mine);
    return site.alone()
        ? output.print(Result.of(List.of(mine)))
        : SiteOptions.finish(List.of(mine), output);
  }
}
