package dev.pmesh.cli.policy;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.PolicyParts;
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
  record Result(String file, boolean valid, List<Finding> errors, List<Finding> warnings) {}

  record Finding(String file, int line, String text) {
    static Finding of(PolicyFile policy, int line, String text) {
      PolicyParts.Origin origin = policy.origin(line);
      return new Finding(origin.file(), origin.line(), text);
    }

    String say(String kind) {
      return new PolicyParts.Origin(file, line) + ": " + kind + text;
    }
  }

  @Parameters(
      paramLabel = "FILE",
      description = "The policy: a YAML or JSON file, or a folder of them.")
  private Path file;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    PolicyFile read;
    try {
      read = PolicyFile.read(file);
    } catch (PolicyParts.Malformed e) {
      return invalid(new Finding(e.origin().file(), e.origin().line(), e.problem()));
    }
    Policy policy;
    try {
      policy = Policy.EMPTY.next(read.text());
    } catch (PolicyException e) {
      return invalid(Finding.of(read, e.line(), e.problem()));
    }
    List<Finding> warnings =
        Warning.of(policy).stream().map(it -> Finding.of(read, it.line(), it.text())).toList();
    warnings.forEach(each -> output.note(each.say("warning: ")));
    output.result(new Result(file.toString(), true, List.of(), warnings), file + ": valid");
    return OK;
  }

  private int invalid(Finding error) {
    output.note(error.say(""));
    if (output.json()) {
      output.result(new Result(file.toString(), false, List.of(error), List.of()), "");
    }
    return FAILED;
  }
}
