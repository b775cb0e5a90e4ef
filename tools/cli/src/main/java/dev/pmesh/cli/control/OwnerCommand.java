package dev.pmesh.cli.control;

import dev.pmesh.cli.policy.PolicyFile;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Change;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command with which an owner has a say in one change to the current version. */
abstract class OwnerCommand extends AdminCommand {
  static final String OWNER_HELP =
      "On a local cluster, the owner to be. With --credentials, the certificate says.";

  static final class What {
    @Parameters(paramLabel = "FILE", description = "The policy that is to be applied.")
    private @Nullable Path file;

    @Option(names = "--rollback", paramLabel = "VERSION", description = "A rollback instead.")
    private long rollback;
  }

  @ArgGroup(multiplicity = "1")
  private What what;

  @Option(names = "--owner", description = OWNER_HELP)
  private String owner = Role.OWNER.unit();

  @Option(names = "--replaces", paramLabel = "VERSION", description = "Fail unless it is current.")
  @Nullable Long replaces;

  private @Nullable PolicyFile read;

  Change change() throws IOException {
    if (what.file == null) {
      return Change.newBuilder().setRollbackTo(what.rollback).build();
    }
    read = PolicyFile.read(what.file);
    return AdminClient.change(read.text());
  }

  @Override
  Identity identity() {
    return new Identity(Role.OWNER, owner);
  }

  @Override
  String explain(String rejection) {
    return PolicyFile.locate(read, rejection);
  }
}
