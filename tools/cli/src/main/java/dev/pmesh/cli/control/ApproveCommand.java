package dev.pmesh.cli.control;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.ApproveReply;
import dev.pmesh.protocol.wire.ApproveRequest;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code pmesh policy approve}. */
@Command(name = "approve", description = "As an owner, approve one change.")
public final class ApproveCommand extends OwnerCommand {
  record Result(
      long replaces,
      String digest,
      List<String> agreedTo,
      List<String> approvedBy,
      List<String> missing,
      boolean lasting) {}

  @Override
  int run(AdminClient admin) throws IOException {
    ApproveRequest.Builder request = ApproveRequest.newBuilder().setChange(change());
    if (replaces != null) {
      request.setReplaces(replaces);
    }
    ApproveReply reply = admin.approve(request.build());
    List<String> missing = reply.getMissingList();
    output.result(
        new Result(
            reply.getReplaces(),
            reply.getDigest(),
            reply.getReasonsList(),
            reply.getApprovedByList(),
            missing,
            reply.getLasting()),
        "Approved this change to version %d:%n  %s%n%s%n%s"
            .formatted(
                reply.getReplaces(),
                String.join("\n  ", reply.getReasonsList()),
                reply.getLasting()
                    ? "For a week, it also holds after changes that do not bear on this one."
                    : "Any other change voids it.",
                missing.isEmpty()
                    ? "It can be applied now."
                    : "It still needs: " + String.join(", ", missing)));
    return OK;
  }
}
