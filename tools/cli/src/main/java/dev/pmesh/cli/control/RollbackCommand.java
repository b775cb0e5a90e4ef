package dev.pmesh.cli.control;

import dev.pmesh.protocol.wire.Change;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy rollback}. */
@Command(
    name = "rollback",
    description = "Commit an earlier version's rules as a new version, and fence it.")
public final class RollbackCommand extends CommitCommand {
  @Parameters(paramLabel = "VERSION", description = "The version to go back to.")
  private long version;

  @Override
  Change change() {
    return Change.newBuilder().setRollbackTo(version).build();
  }
}
