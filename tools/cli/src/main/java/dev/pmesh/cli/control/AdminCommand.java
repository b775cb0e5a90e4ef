package dev.pmesh.cli.control;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Mixin;

/** A command that works through the admin API. */
abstract class AdminCommand implements Subcommand {
  @Mixin Output output;
  @Mixin ControlOptions control;

  abstract int run(AdminClient admin) throws IOException;

  /** Who the command is, when it uses a local cluster's own credentials. */
  Identity identity() {
    return new Identity(Role.ADMIN, Role.ADMIN.unit());
  }

  /** How long it keeps trying, unless it is told otherwise. */
  Duration patience() {
    return Duration.ofSeconds(30);
  }

  /** A rejection by the control plane, in the command's own terms. */
  String explain(String rejection) {
    return rejection;
  }

  @Override
  public final Integer call() throws IOException {
    try (var admin = control.client(control.credentials(identity()), patience())) {
      return run(admin);
    } catch (StatusRuntimeException e) {
      Status status = e.getStatus();
      String why =
          explain(Objects.requireNonNullElse(status.getDescription(), status.getCode().name()));
      output.note("pmesh: " + why);
      if (output.json()) {
        output.result(new Failure(status.getCode().name(), why), "");
      }
      return switch (status.getCode()) {
        case UNAVAILABLE, DEADLINE_EXCEEDED -> UNREACHABLE;
        default -> FAILED;
      };
    }
  }

  record Failure(String error, String message) {}
}
