package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.ShareFile;
import dev.pmesh.tidewell.study.TurnsShare;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code pmesh bench-merge}. */
@Command(name = "bench-merge", description = "Merge the machines' shares of a run into its result.")
public final class MergeCommand implements Subcommand {
  @Parameters(paramLabel = "SHARE", arity = "1..*", description = "Files from --share.")
  private List<Path> shares;

  @Mixin private ResultOutput output;

  @Override
  public Integer call() throws IOException {
    return TurnsShare.isIn(shares.get(0))
        ? output.print(TurnsShare.readAll(shares))
        : output.print(Result.of(ShareFile.readAll(shares)));
  }
}
