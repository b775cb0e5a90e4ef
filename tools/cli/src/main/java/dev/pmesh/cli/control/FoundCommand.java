package dev.pmesh.cli.control;

import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Directories;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code pmesh control found}. */
@Command(
    name = "found",
    description = {
      "Found a new control plane on roots that all run on empty folders.",
      "Run it once, by hand. After a loss of disks, restore a backup instead."
    })
public final class FoundCommand extends AdminCommand {
  record Result(List<Member> roots) {}

  @Override
  int run(AdminClient admin) {
    admin.found();
    output.result(
        new Result(Directories.roots(admin.directory())),
        "The roots serve. Services get leases after the first 'pmesh policy apply FILE'.");
    return OK;
  }
}
