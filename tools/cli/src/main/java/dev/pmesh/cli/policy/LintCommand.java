package dev.pmesh.cli.policy;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.internal.review.Warning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy lint}. */
@Command(name = "lint", description = "Check a policy file and its 'never' assertions, offline.")
public final class LintCommand implements Subcommand {
  record Result(String file, boolean valid, List<Warning> errors, List<Warning> warnings) {}

  @Parameters(paramLabel = "FILE", description = "The policy, in YAML or JSON.")
  private Path file;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Policy policy;
    try {
      policy = Policy.EMPTY.next(PolicyFile.read(file));
    } catch (PolicyException e) {
      output.note(PolicyFile.at(file, e.line(), e.problem()));
      if (output.json()) {
        var error = new Warning(e.line(), e.problem());
        output.result(new Result(file.toString(), false, List.of(error), List.of()), "");
      }
      return FAILED;
    }
    List<Warning> warnings = Warning.of(policy);
    warnings.forEach(
        each -> output.note(PolicyFile.at(file, each.line(), "warning: " + each.text())));
    output.result(new Result(file.toString(), true, List.of(), warnings), file + ": valid");
    return OK;
  }
}
