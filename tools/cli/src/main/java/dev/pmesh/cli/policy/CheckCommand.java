package dev.pmesh.cli.policy;

import dev.pmesh.cli.JsonLines;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Policy;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh check}. */
@Command(
    name = "check",
    description = "Decide flows offline: one JSON line out for each line of standard input.",
    footer = "%nA line: {\"inputs\": [{\"categories\": [\"profile\"]}], \"to\": \"ranker\"}")
public final class CheckCommand implements Subcommand {
  @Option(names = "--policy", required = true, paramLabel = "FILE", description = "The policy.")
  private Path file;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    var questions = new FlowQuestions(PolicyFile.after(Policy.EMPTY, file));
    JsonLines.answer(System.in, output.out(), questions::answer);
    return OK;
  }
}
