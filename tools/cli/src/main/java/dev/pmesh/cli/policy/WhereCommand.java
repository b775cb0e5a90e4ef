package dev.pmesh.cli.policy;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.audit.Moment;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Reach;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy where}. */
@Command(name = "where", description = "List where a category may go.")
public final class WhereCommand implements Subcommand {
  /** At most one of them may be given. */
  static final class Under {
    @Option(
        names = "--at",
        paramLabel = "TIME",
        converter = Moment.class,
        description = "Under the policy of this age (30d), UTC date or ISO 8601 time.")
    @Nullable Instant time;

    @Option(names = "--policy", paramLabel = "FILE", description = "Under this file, offline.")
    @Nullable Path file;
  }

  @Parameters(paramLabel = "CATEGORY", description = "Such as profile.religion.")
  private String category;

  @ArgGroup private Under under = new Under();
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Policy policy = policy();
    if (policy.version() == 0) {
      output.note("pmesh: no policy had been applied by then, so nothing could go anywhere");
      return FAILED;
    }
    Reach reach = Reach.of(policy, category);
    output.result(reach, ReviewText.of(reach));
    return OK;
  }

  private Policy policy() throws IOException {
    if (under.file != null) {
      return PolicyFile.after(Policy.EMPTY, under.file);
    }
    try (var admin = control.client(Role.ADMIN)) {
      return under.time == null ? admin.policy() : admin.policyAt(under.time);
    }
  }
}
