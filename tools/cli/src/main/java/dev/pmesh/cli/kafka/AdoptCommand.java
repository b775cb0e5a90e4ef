package dev.pmesh.cli.kafka;

import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.policy.Policy;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pmesh kafka adopt}. */
@Command(
    name = "adopt",
    description =
        "Read a topic's records that have no label under its source label, until the cut-over.")
public final class AdoptCommand extends TopicCommand {
  @Option(
      names = "--writer",
      paramLabel = "NAME",
      description = "A peer without an enforcer that may write until then. May be repeated.")
  private List<String> writers = new ArrayList<>();

  @Override
  void decide(TopicAdmin admin, Policy policy) {
    admin.adopt(policy, writers);
  }
}
