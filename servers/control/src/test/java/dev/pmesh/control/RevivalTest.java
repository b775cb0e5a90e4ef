package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every way back to an old policy, one after another. */
class RevivalTest extends Restores {
  @Test
  void neitherAnEmptyStartNorAnOldDiskRevivesTheOldPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      powerCut(plane);
      List<String> restore = backUp(plane);
      powerCut(plane);
      powerCut(plane);
      plane.roots.forEach(root -> plane.node(root).kill());
      Files.move(plane.folder("c2"), dir.resolve("old"));
      Plane.wipe(plane.folder("c0"));
      Plane.wipe(plane.folder("c1"));
      plane.roots.forEach(plane::start);
      plane.found();

      plane.roots.forEach(root -> plane.node(root).kill());
      startFrom(plane, restore);
      assertThat(plane.admin.status().getSuspended()).isTrue();
      long tight = resume(plane);

      plane.roots.forEach(root -> plane.node(root).kill());
      plane.start("c0");
      plane.start("c1");
      plane.start("c2", dir.resolve("old"), List.of());
      assertThat(plane.admin.policy().version()).isEqualTo(tight);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }
}
