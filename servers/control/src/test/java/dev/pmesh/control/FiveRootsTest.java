package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Old and lost disks among five roots. */
class FiveRootsTest extends RootFaults {
  @Test
  void fiveRootsStartFromColdWithOneGoneAndOneOld() throws Exception {
    try (Plane plane = new Plane(dir, 5, TERM)) {
      plane.admin.apply(LOOSE);
      plane.node("c3").pause();
      plane.node("c4").pause();
      plane.node("c1").pause();
      Plane.copy(plane.folder("c1").resolve("root"), dir.resolve("old"));
      plane.node("c1").resume();
      plane.admin.apply(TIGHT);
      plane.roots.forEach(root -> plane.node(root).kill());
      Plane.wipe(plane.folder("c1").resolve("root"));
      Plane.copy(dir.resolve("old"), plane.folder("c1").resolve("root"));

      plane.roots.subList(1, 5).forEach(plane::start);
      assertThat(plane.admin.policy().version()).isEqualTo(2);

      plane.start("c0");
      assertTightAndServing(plane, plane.enforcer("gateway"));
    }
  }
}
