package dev.pmesh.control;

import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.wire.RootReport;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Roots came up on empty folders by mistake, and were told to found and given a policy. */
class EmptyRootsWinTest extends Restores {
  @Test
  void aRootOnItsRealDiskStopsRootsThatCameUpEmptyAndGotAPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      // A warden that had served the new roots would have the real ones wait for a resume.
      bringBackOneRealDisk(plane, plane::startAsRootOnly);

      powerCut(plane);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void theRealRootsWaitForAResumeOnceTheirWardenHasServedOthers() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      bringBackOneRealDisk(plane, plane::start);

      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(plane::start);
      await()
          .atMost(Plane.LONG)
          .ignoreExceptions()
          .until(() -> plane.admin.status().getSuspended());
      resume(plane);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void aResumeChoosesTheNewControlPlane() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      bringBackOneRealDisk(plane, plane::start);
      resume(plane);
      plane.awaitWhole();
      assertThat(plane.admin.status().getSuspended()).isFalse();
      await()
          .atMost(Plane.LONG)
          .until(() -> Files.exists(plane.folder("c2").resolve("root/set-aside")));
    }
  }

  private void bringBackOneRealDisk(Plane plane, Consumer<String> start) {
    plane.admin.apply(Policies.TIGHT);
    await().atMost(Plane.LONG).until(() -> plane.status("c2").getAsRoot().getVersion() == 1);
    plane.roots.forEach(root -> plane.node(root).kill());
    plane.roots.forEach(root -> plane.start(root, dir.resolve("empty-" + root), List.of()));
    plane.found();
    plane.admin.apply(Policies.LOOSE);

    plane.node("c2").kill();
    start.accept("c2");
    await().atMost(Plane.LONG).until(() -> plane.admin.status().getSuspended());
    assertThat(plane.phase("c2")).isEqualTo(RootReport.Phase.WAITING);
  }
}
