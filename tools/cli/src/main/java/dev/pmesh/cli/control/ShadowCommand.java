package dev.pmesh.cli.control;

import dev.pmesh.cli.policy.PolicyFile;
import dev.pmesh.protocol.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy shadow}. */
@Command(
    name = "shadow",
    description = "Have all enforcers count what a candidate would change, without enforcing it.")
public final class ShadowCommand extends AdminCommand {
  record Result(boolean shadowing) {}

  static final class What {
    @Parameters(paramLabel = "FILE", description = "The candidate policy.")
    private @Nullable Path file;

    @Option(names = "--stop", description = "End the shadow run. So does any apply.")
    private boolean stop;
  }

  @ArgGroup(multiplicity = "1")
  private What what;

  private @Nullable PolicyFile read;

  @Override
  int run(AdminClient admin) throws IOException {
    read = what.file == null ? null : PolicyFile.read(what.file);
    admin.shadow(read == null ? null : read.text());
    output.result(
        new Result(!what.stop),
        what.stop
            ? "No candidate runs in shadow."
            : what.file + " runs in shadow; 'pmesh audit flows' shows what it would change.");
    return OK;
  }

  @Override
  String explain(String rejection) {
    return PolicyFile.locate(read, rejection);
  }
}
