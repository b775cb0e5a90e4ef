package dev.pmesh.cli.kafka;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.policy.Policy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code pmesh kafka acls}. */
@Command(
    name = "acls",
    description = "Open the policy's topics to enforcers, and remove every other access to them.")
public final class AclsCommand implements Subcommand {
  record Change(String cluster, String change, String acl) {}

  @Mixin private ControlOptions control;
  @Mixin private BrokerOptions kafka;
  @Mixin private Output output;

  @Override
  public Integer call() {
    Policy policy = control.policy();
    for (String cluster : kafka.clusters(control)) {
      try (Brokers brokers = Brokers.connect(kafka.operator(control), cluster)) {
        Brokers.AclChanges changes = brokers.applyAcls(policy);
        changes.removed().forEach(acl -> print(new Change(cluster, "removed", acl)));
        changes.added().forEach(acl -> print(new Change(cluster, "added", acl)));
        output.note("The ACLs of " + cluster + " follow " + policy);
      }
    }
    return OK;
  }

  private void print(Change change) {
    output.result(change, change.change() + ": " + change.acl());
  }
}
