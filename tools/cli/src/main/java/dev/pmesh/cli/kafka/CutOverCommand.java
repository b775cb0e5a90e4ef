package dev.pmesh.cli.kafka;

import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.policy.Policy;
import picocli.CommandLine.Command;

/** {@code pmesh kafka cut-over}. */
@Command(
    name = "cut-over",
    description =
        "End a topic's adoption: shut plain writers out, and require a label on every new record.")
public final class CutOverCommand extends TopicCommand {
  @Override
  void decide(TopicAdmin admin, Policy policy) {
    admin.cutOver();
  }
}
