package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.CommitRequest;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fence and the leases while real processes are killed and frozen. */
abstract class FenceFaults {
  static final Duration SHORT_TERM = Duration.ofSeconds(3);
  static final CommitRequest TIGHTEN =
      CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;
}
