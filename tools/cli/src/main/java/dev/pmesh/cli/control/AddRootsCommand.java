package dev.pmesh.cli.control;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Directories;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pmesh control add-roots}. */
@Command(
    name = "add-roots",
    description = "Make five roots of three, while services go on. Safe to run again.")
public final class AddRootsCommand extends AdminCommand {
  record Result(List<Member> roots) {}

  @Parameters(
      arity = "1..*",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "The two new roots, which must be running.")
  private Map<String, String> added;

  @Override
  int run(AdminClient admin) {
    added
        .values()
        .forEach(
            address ->
                Preconditions.checkArgument(
                    HostAndPort.fromString(address).hasPort(), "%s has no port", address));
    admin.addRoots(
        added.entrySet().stream().map(root -> new Member(root.getKey(), root.getValue())).toList());
    output.result(new Result(Directories.roots(admin.directory())), "Five roots serve.");
    return OK;
  }
}
