package dev.pmesh.cli.kafka;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.policy.Policy;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh kafka acls}. */
@Command(
    name = "acls",
    description = "Open the policy's topics to enforcers, and fail if others can reach them too.")
public final class AclsCommand implements Subcommand {
  record Change(String cluster, String change, String acl) {}

  @Option(
      names = "--revoke",
      paramLabel = "PRINCIPAL",
      description =
          "Also remove the ACLs by which this principal, such as User:crm, passes the enforcers.")
  private List<String> revoked = List.of();

  @Mixin private ControlOptions control;
  @Mixin private BrokerOptions kafka;
  @Mixin private Output output;

  @Override
  public Integer call() {
    Policy policy = control.policy();
    boolean closed = true;
    List<String> topics = new ArrayList<>();
    for (String cluster : kafka.clusters(control)) {
      try (Brokers brokers = kafka.connect(control, cluster)) {
        topics.addAll(brokers.topics());
        try {
          closed &= apply(brokers, cluster, policy);
        } catch (ClusterAuthorizationException e) {
          brokers.neededAcls(policy).forEach(acl -> print(new Change(cluster, "needed", acl)));
          output.note(
              "This login may not manage the ACLs on "
                  + cluster
                  + ". Have its owner grant those that are needed, and keep other logins from these topics");
          closed = false;
        }
      }
    }
    TopicNames.admit(control, topics);
    return closed ? OK : FAILED;
  }

  /** Gives whether only enforcers can reach the topics. */
  private boolean apply(Brokers brokers, String cluster, Policy policy) {
    for (String principal : revoked) {
      brokers.revoke(policy, principal).forEach(acl -> print(new Change(cluster, "removed", acl)));
    }
    Brokers.AclChanges changes = brokers.applyAcls(policy);
    changes.removed().forEach(acl -> print(new Change(cluster, "removed", acl)));
    changes.added().forEach(acl -> print(new Change(cluster, "added", acl)));
    List<String> left = brokers.bypasses(policy);
    left.forEach(acl -> print(new Change(cluster, "left", acl)));
    output.note("The mesh's ACLs on " + cluster + " follow " + policy);
    return left.isEmpty();
  }

  private void print(Change change) {
    output.result(change, change.change() + ": " + change.acl());
  }
}
