package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.wire.RootReport.Phase;
import org.junit.jupiter.api.Test;

/** A root that stops in good order while another of three is away. */
class FarewellTest extends RootFaults {
  @Test
  void twoRootsRestartInTurnWithoutTheThird() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      plane.node("c2").pause();
      plane.node("c1").stop();
      plane.start("c1");
      plane.admin.apply(TIGHT);

      plane.node("c0").stop();
      plane.start("c0");
      assertThat(plane.admin.policy().version()).isEqualTo(2);
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);

      plane.node("c2").resume();
      assertThat(plane.patient("c2").policy().version()).isEqualTo(2);
      assertTightAndServing(plane, gateway);
    }
  }

  @Test
  void theDiskThatLeftIsAnOldOneOnceItsRootHasVotedAgain() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      plane.node("c2").pause();
      plane.node("c1").stop();
      assertThat(plane.node("c1").launch().log()).content().contains("Root c0 knows where");
      Plane.copy(plane.folder("c1").resolve("root"), dir.resolve("left"));
      plane.node("c2").resume();
      plane.leader();
      plane.start("c1");
      plane.awaitWhole();

      plane.node("c0").pause();
      plane.admin.apply(TIGHT);
      plane.node("c1").kill();
      plane.node("c2").kill();
      Plane.wipe(plane.folder("c1").resolve("root"));
      Plane.copy(dir.resolve("left"), plane.folder("c1").resolve("root"));
      plane.node("c0").resume();
      plane.start("c1");

      assertThat(plane.phase("c1")).isEqualTo(Phase.WAITING);
      assertThatThrownBy(() -> plane.impatient("c0").policy()).hasMessageContaining("UNAVAILABLE");
      assertThat(plane.phase("c1")).isEqualTo(Phase.WAITING);

      plane.start("c2");
      assertTightAndServing(plane, plane.enforcer("gateway"));
    }
  }
}
