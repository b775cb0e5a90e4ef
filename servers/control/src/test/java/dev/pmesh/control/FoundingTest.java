package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.internal.link.Founders;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.RootReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Empty roots found a control plane only when an admin tells them to. */
class FoundingTest extends Restores {
  @Test
  void emptyRootsTakeNoPolicyUntilTheyAreToldAndAnOrderOutlivesNoProcess() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      assertThatThrownBy(plane::found).hasMessageContaining("ALREADY_EXISTS");

      startEmpty(plane, "lost");
      assertWaits(plane);

      // The mistake has cost nothing.
      powerCut(plane);
      try (Enforcer gateway = plane.enforcer("gateway")) {
        assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
        assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
      }

      startEmpty(plane, "anew");
      assertThatThrownBy(plane.client(Role.OPERATOR, "operator")::found)
          .hasMessageContaining("PERMISSION_DENIED");
      plane.found();
      plane.found();
      assertThat(plane.admin.commit(LOOSE).getVersion()).isOne();

      startEmpty(plane, "lost-again");
      assertWaits(plane);
    }
  }

  @Test
  void aRootThatIsAwayOrHasThePolicyStopsAFounding() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      await().atMost(Plane.LONG).until(() -> plane.status("c2").getAsRoot().getVersion() == 1);
      startEmpty(plane, "lost");
      plane.node("c2").kill();
      assertThatThrownBy(plane.impatient("c0")::found).hasMessageContaining("c2 does not answer");

      plane.start("c2");
      assertThatThrownBy(plane::found).hasMessageContaining("ALREADY_EXISTS");
      plane.awaitWhole();
      assertThat(plane.admin.status().getSuspended()).isTrue();
    }
  }

  private void startEmpty(Plane plane, String name) {
    plane.roots.forEach(root -> plane.node(root).kill());
    plane.roots.forEach(root -> plane.start(root, dir.resolve(name + root), List.of()));
    plane.roots.forEach(plane::status);
  }

  private static void assertWaits(Plane plane) {
    await()
        .atMost(Plane.LONG)
        .during(Duration.ofSeconds(3))
        .until(() -> Founders.areWaiting(plane.admin.status()));
    assertThatThrownBy(() -> plane.impatient("c0").commit(LOOSE))
        .hasMessageContaining("pmesh control found");
    assertThat(plane.roots).allMatch(root -> plane.phase(root) == RootReport.Phase.WAITING);
  }
}
