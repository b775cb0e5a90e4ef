package dev.pmesh.cli.control;

import dev.pmesh.cli.policy.PolicyFile;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.Change;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy apply}. */
@Command(name = "apply", description = "Commit a policy, and return once it is fenced.")
public final class ApplyCommand extends CommitCommand {
  @Parameters(paramLabel = "FILE", description = "The policy, in YAML or JSON.")
  private Path file;

  @Override
  Change change() throws IOException {
    return AdminClient.change(PolicyFile.read(file));
  }

  @Override
  String explain(String rejection) {
    return PolicyFile.locate(file, rejection);
  }
}
