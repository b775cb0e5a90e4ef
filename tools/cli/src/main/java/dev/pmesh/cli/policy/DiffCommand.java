package dev.pmesh.cli.policy;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Suppliers;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.audit.report.Replay;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.audit.FlowText;
import dev.pmesh.cli.audit.Moment;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Diff;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh policy diff}. */
@Command(
    name = "diff",
    description =
        "Preview a policy: flows gained and lost, approvals, traffic it breaks, earlier copies.")
public final class DiffCommand implements Subcommand {
  /** Two files have no traffic to replay or to follow. */
  record Result(
      long from, @JsonUnwrapped Diff diff, @Nullable Replay replay, @Nullable CopiesView copies) {}

  @Parameters(paramLabel = "FILE", description = "The candidate policy.")
  private Path file;

  @Option(
      names = "--from",
      paramLabel = "OLD",
      description = "Compare with this file, offline, in place of the cluster's policy.")
  private @Nullable Path old;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      defaultValue = "1h",
      converter = Moment.class,
      description =
          "Replay the flows seen since this age, date or time (default: ${DEFAULT-VALUE}).")
  private Instant since;

  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Result result =
        old == null ? againstTheCluster() : against(PolicyFile.after(Policy.EMPTY, old));
    Replay replay = result.replay();
    CopiesView copies = result.copies();
    output.result(
        result,
        ReviewText.of(result.diff())
            + (replay == null ? "" : "\n" + FlowText.replay(replay))
            + (copies == null || copies.owners().isEmpty() ? "" : "\n" + ReviewText.of(copies)));
    return OK;
  }

  private Result against(Policy current) throws IOException {
    return new Result(
        current.version(), Diff.between(current, PolicyFile.after(current, file)), null, null);
  }

  private Result againstTheCluster() throws IOException {
    Moments.requireSpan(since, Instant.now());
    Credentials credentials = control.credentials(Role.ADMIN);
    try (var admin = control.client(credentials);
        var audit = AuditReader.across(credentials, Suppliers.memoize(admin::knownCells))) {
      Policy current = admin.policy();
      PolicyFile read = PolicyFile.read(file);
      Policy candidate = read.after(current);
      // First, as it has the enforcers report their last seconds.
      var copies = CopiesView.of(admin.copies(AdminClient.change(read.text())));
      Replay replay = Replay.of(audit.flows(since, Instant.now()), current, candidate);
      return new Result(current.version(), Diff.between(current, candidate), replay, copies);
    }
  }
}
