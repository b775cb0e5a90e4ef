package dev.pmesh.cli.kafka;

import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.policy.Policy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pmesh kafka skip}. */
@Command(
    name = "skip",
    description = "Let consumers pass over records with a missing or damaged label.")
public final class SkipCommand extends TopicCommand {
  @Option(names = "--partition", paramLabel = "N", required = true, description = "The partition.")
  private int partition;

  @Option(names = "--offset", paramLabel = "N", required = true, description = "The record.")
  private long offset;

  @Option(
      names = "--through",
      paramLabel = "N",
      description = "Also later ones, up to this offset. Sound records among them still arrive.")
  private @Nullable Long through;

  @Override
  void decide(TopicAdmin admin, Policy policy) {
    admin.skip(partition, offset, through == null ? offset : through);
  }
}
