package dev.pmesh.cli.audit;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.console.LoginLinks;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh console}. */
@Command(
    name = "console",
    description = "Print a link that signs a browser in to the web console, in your role.")
public final class ConsoleCommand implements Subcommand {
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      defaultValue = "auditor",
      description = "Without --credentials: auditor, admin or owner (default: ${DEFAULT-VALUE}).")
  private Role role;

  @Option(
      names = "--web",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:PMESH_WEB}",
      description = "Control nodes' web ports, in place of the local cluster's.")
  private @Nullable List<String> web;

  @Override
  public Integer call() throws InterruptedException {
    List<String> addresses = web != null ? web : control.cluster().topology().webAddresses();
    String link = LoginLinks.request(control.credentials(role), addresses);
    output.result(Map.of("link", link), link);
    output.note("Open it within " + LoginLinks.LIFE.toMinutes() + " minutes. It works once.");
    return OK;
  }
}
