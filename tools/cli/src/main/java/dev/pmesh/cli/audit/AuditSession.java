package dev.pmesh.cli.audit;

import com.google.common.base.Suppliers;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.EnumSet;

/** An auditor's connections for one command. */
record AuditSession(AdminClient admin, AuditReader reader) implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  static AuditSession open(ControlOptions control) {
    Credentials credentials = control.credentials(Role.AUDITOR);
    AdminClient admin = control.client(credentials, PATIENCE);
    return new AuditSession(
        admin, AuditReader.across(credentials, Suppliers.memoize(admin::knownCells)));
  }

  /** The policy that names the labels. While no majority of the roots answers, they are numbers. */
  Policy names(Output output, boolean needed) {
    try {
      return admin.policy();
    } catch (StatusRuntimeException e) {
      if (needed || !isNoAnswer(e)) {
        throw e;
      }
      output.note("No majority of the roots answers, so categories and purposes show as numbers.");
      return Policy.EMPTY;
    }
  }

  static boolean isNoAnswer(StatusRuntimeException failure) {
    return EnumSet.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED)
        .contains(failure.getStatus().getCode());
  }

  /** A script must not take a partial answer for a whole one, so that is never exit code 0. */
  static int exitCode(Completeness completeness, Output output) {
    if (completeness.complete()) {
      return Subcommand.OK;
    }
    output.note("The answer is " + completeness + ".");
    return Subcommand.UNREACHABLE;
  }

  @Override
  public void close() {
    reader.close();
    admin.close();
  }
}
