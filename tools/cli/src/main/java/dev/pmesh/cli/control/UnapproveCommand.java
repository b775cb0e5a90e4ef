package dev.pmesh.cli.control;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ApproveRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pmesh policy unapprove}. */
@Command(name = "unapprove", description = "As an owner, take back all your unused approvals.")
public final class UnapproveCommand extends AdminCommand {
  record Result(boolean withdrawn) {}

  @Option(names = "--owner", description = OwnerCommand.OWNER_HELP)
  private String owner = Role.OWNER.unit();

  @Override
  int run(AdminClient admin) {
    admin.approve(ApproveRequest.newBuilder().setWithdraw(true).build());
    output.result(new Result(true), "No approval of yours is pending.");
    return OK;
  }

  @Override
  Identity identity() {
    return new Identity(Role.OWNER, owner);
  }
}
