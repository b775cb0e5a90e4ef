package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.cluster.Shape;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.report.ShareFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin for where and when a run happens, and for this machine's share of it. */
final class SiteOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep data and logs in this new folder.")
  @Nullable Path dir;

  @Option(names = "--topology", paramLabel = "FILE", description = "The machines and nodes to use.")
  private @Nullable Path topology;

  @Option(
      names = "--host",
      paramLabel = "I",
      description = "This machine's place in the topology's hosts.")
  private int host;

  @Option(
      names = "--authority",
      paramLabel = "DIR",
      description = "The authority that all machines share.")
  private @Nullable Path authority;

  @Option(
      names = "--start-at",
      paramLabel = "T",
      description = "When the run starts, after its warm-up, in seconds since 1970.")
  private long startAt;

  @Option(
      names = "--linger",
      paramLabel = "S",
      description =
          "The most seconds that nodes stay up for others to judge. Default: ${DEFAULT-VALUE}.")
  private double linger = 60;

  @Option(
      names = "--share",
      paramLabel = "OUT",
      description = "Write this machine's share, for bench-merge.")
  private @Nullable Path share;

  Site site(ResultOutput output, @Nullable Path rows) {
    Shape shape = topology == null ? null : Shape.read(topology);
    if (share != null) {
      output.writable(share);
    } else if (shape != null && shape.hosts().size() > 1) {
      throw new IllegalArgumentException("a run on several machines needs --share");
    }
    String shared = authority == null ? null : authority.toAbsolutePath().toString();
    return new Site(
        shape,
        host,
        shared,
        startAt,
        linger,
        rows == null ? null : rows.toAbsolutePath().toString());
  }

  /** Writes this machine's share, if that was asked for. */
  void save(Object mine) throws IOException {
    if (share != null) {
      ShareFile.write(share, mine);
    }
  }

  /** The exit code of one machine among several, which knows only its own problems. */
  static int finish(List<Share> mine, ResultOutput output) {
    List<String> problems = mine.stream().flatMap(one -> one.problems().stream()).toList();
    problems.forEach(output::progress);
    return problems.isEmpty() ? Subcommand.OK : Subcommand.FAILED;
  }
}
