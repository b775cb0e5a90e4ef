package dev.pmesh.control;

import static dev.pmesh.control.Policies.send;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Roots that come back with less than they had. */
abstract class RootFaults {
  static final Duration TERM = Duration.ofSeconds(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  static void assertTightAndServing(Plane plane, Enforcer gateway) {
    plane.awaitWhole();
    assertThat(plane.admin.policy().version()).isEqualTo(2);
    await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.ALLOWED);
    assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
  }
}
