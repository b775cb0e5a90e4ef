package dev.pmesh.cli.control;

import dev.pmesh.cli.policy.PolicyFile;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.Change;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy apply}. */
@Command(name = "apply", description = "Commit a policy, and return once it is fenced.")
public final class ApplyCommand extends CommitCommand {
  @Parameters(
      paramLabel = "FILE",
      description = "The policy: a YAML or JSON file, or a folder of them.")
  private Path file;

  private @Nullable PolicyFile read;

  @Override
  Change change() throws IOException {
    read = PolicyFile.read(file);
    return AdminClient.change(read.text());
  }

  @Override
  String explain(String rejection) {
    return PolicyFile.locate(read, rejection);
  }
}
