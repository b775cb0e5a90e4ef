package dev.pmesh.tidewell.commands;

import com.google.common.io.Resources;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.run.Bench;
import dev.pmesh.tidewell.workload.Shaping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh demo}. */
@Command(
    name = "demo",
    description =
        "Start a cluster, carry a dating app's traffic through a policy change and a crash, and check it.")
public final class DemoCommand implements Subcommand {
  private static final RunOptions OPTIONS = new RunOptions(15, Shaping.NONE, false, 20, 30);

  @Mixin private ResultOutput output;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep data and logs in this new folder.")
  private @Nullable Path dir;

  @Override
  public Integer call() throws IOException {
    Path file = Files.createTempFile("pmesh-demo-", ".json");
    file.toFile().deleteOnExit();
    Files.write(file, Resources.toByteArray(Resources.getResource(Bench.class, "demo.json")));
    Result result = Result.of(List.of(Bench.run(file, OPTIONS, Site.HERE, dir, output::progress)));
    int code = output.print(result);
    List<String> reached =
        result.sinks().entrySet().stream()
            .filter(sink -> sink.getValue().categories().containsKey("religion"))
            .map(sink -> sink.getKey())
            .toList();
    output.line(
        reached.isEmpty()
            ? "Religious views reached no sink, not even matchmaking."
            : "Religious views reached " + String.join(" and ", reached) + ", and no other sink.");
    // A mesh that delivered nothing would keep every promise too.
    return reached.isEmpty() ? FAILED : code;
  }
}
