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
  static final class What {
    @Parameters(paramLabel = "FILE", description = "The policy that is to be applied.")
    private @Nullable Path file;

    @Option(names = "--rollback", paramLabel = "VERSION", description = "A rollback instead.")
    private long rollback;
  }

  @ArgGroup(multiplicity = "1")
  private What what;

  @Option(
      names = "--owner",
      description =
          "On a local cluster, the owner to be. With --credentials, the certificate says.")
  private String owner = Role.OWNER.unit();

  @Option(names = "--replaces", paramLabel = "VERSION", description = "Fail unless it is current.")
  @Nullable Long replaces;

  Change change() throws IOException {
    return what.file == null
        ? Change.newBuilder().setRollbackTo(what.rollback).build()
        : AdminClient.change(PolicyFile.read(what.file));
  }

  @Override
  Identity identity() {
    return new Identity(Role.OWNER, owner);
  }

  @Override
  String explain(String rejection) {
    return PolicyFile.locate(what.file, rejection);
  }
}
