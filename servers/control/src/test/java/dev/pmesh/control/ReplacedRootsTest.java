package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Roots whose place another has taken. */
class ReplacedRootsTest extends RootFaults {
  @Test
  void aReplacedRootThatWakesUpStops() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      var old = plane.node("c1");
      old.pause();
      plane.relocate("c1");
      plane.start("c1", dir.resolve("new-machine"), List.of());
      plane.awaitWhole();
      await("all wardens to lease from the new root")
          .atMost(Plane.BEFORE_A_SILENT_LINE_ENDS)
          .until(() -> plane.status("c1").getAsRoot().getHoldersOrDefault(1, 0) == 3);
      plane.node("c2").pause();
      plane.admin.apply(TIGHT);

      old.resume();
      await().atMost(Plane.LONG).until(() -> !old.alive());
      assertThat(old.logTail()).contains("another process has taken the seat of root c1");
      plane.node("c2").resume();
      assertTightAndServing(plane, plane.enforcer("gateway"));
    }
  }

  @Test
  void aReplacementAtANewAddressIsHeardWhileNoMajorityRuns() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      plane.admin.apply(TIGHT);
      plane.node("c2").kill();
      plane.node("c1").kill();
      plane.start("c1");
      plane.relocate("c2");
      plane.start("c2", dir.resolve("new-machine"), List.of());
      plane.awaitWhole();
      assertTightAndServing(plane, plane.enforcer("gateway"));
    }
  }

  @Test
  void wardensLeaveAReplacedRootThatStillAnswersThem() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      plane.node("c1").kill();
      plane.startCutOff("c1");
      await().atMost(Plane.LONG).until(() -> leasingFrom(plane, "c1") >= 2);

      plane.relocate("c1");
      plane.start("c1", dir.resolve("new-machine"), List.of());
      plane.awaitWhole();
      await().atMost(Plane.LONG).until(() -> leasingFrom(plane, "c1") >= 3);
      plane.node("c2").kill();
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
    }
  }

  private static long leasingFrom(Plane plane, String root) {
    return plane.status(root).getAsRoot().getHoldersOrDefault(1, 0);
  }

  @Test
  void aRootWhoseFlagsAreFromBeforeAReplacementRejoins() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      String former = plane.address("c2");
      plane.node("c2").kill();
      Plane.wipe(plane.folder("c2"));
      plane.relocate("c2");
      plane.start("c2");
      plane.awaitWhole();

      plane.node("c0").kill();
      plane.startMisinformed("c0", "c2", former);

      plane.awaitWhole();
      assertThat(plane.admin.commit(Policies.TIGHT).getVersion()).isOne();
    }
  }
}
