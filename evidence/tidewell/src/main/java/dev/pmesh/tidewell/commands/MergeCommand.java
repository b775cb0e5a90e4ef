package dev.pmesh.tidewell.commands;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.report.Breakdown;
import dev.pmesh.tidewell.report.BreakdownText;
import dev.pmesh.tidewell.report.Picture;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.report.ShareFile;
import dev.pmesh.tidewell.study.TurnsShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh bench-merge}. */
@Command(
    name = "bench-merge",
    description = "Merge the machines' shares of a run, and show where its time went.")
public final class MergeCommand implements Subcommand {
  @Parameters(paramLabel = "SHARE", arity = "1..*", description = "Files from --share.")
  private List<Path> shares;

  @Mixin private ResultOutput output;

  @Option(
      names = "--window",
      paramLabel = "NAME",
      description = "The window to break down. Default: the one with the highest rate.")
  private @Nullable String window;

  @Option(
      names = "--picture",
      paramLabel = "OUT",
      description = "Also draw where the time went, as SVG.")
  private @Nullable Path picture;

  private record Merged(@JsonUnwrapped Result result, Breakdown breakdown) {}

  @Override
  public Integer call() throws IOException {
    if (TurnsShare.isIn(shares.get(0))) {
      requireNoBreakdown("are of bench-turns");
      return output.print(TurnsShare.readAll(shares));
    }
    List<Share> all = ShareFile.readAll(shares);
    Result result = Result.of(all);
    Breakdown breakdown = Breakdown.of(all).orElse(null);
    if (breakdown == null) {
      requireNoBreakdown("are of an earlier release");
      return output.print(result);
    }
    String shown = window == null ? breakdown.busiest() : window;
    Preconditions.checkArgument(
        breakdown.windows().containsKey(shown),
        "the run has no window '%s', only %s",
        shown,
        result.windows().keySet());
    if (picture != null) {
      Files.writeString(output.writable(picture), Picture.of(result, breakdown, shown));
    }
    return output.print(result, new Merged(result, breakdown), BreakdownText.of(breakdown, shown));
  }

  private void requireNoBreakdown(String why) {
    Preconditions.checkArgument(
        window == null && picture == null,
        "--window and --picture do not apply, since these shares %s",
        why);
  }
}
