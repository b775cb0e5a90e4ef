package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.expected.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open bug. */
class EmptyRootsWinTest extends Restores {
  @Test
  void aRootOnItsRealDiskStopsRootsThatCameUpEmptyAndGotAPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.TIGHT);
      await().atMost(Plane.LONG).until(() -> plane.status("c2").getAsRoot().getVersion() == 1);
      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(root -> plane.start(root, dir.resolve("empty-" + root), List.of()));
      plane.awaitWhole();
      plane.admin.apply(Policies.LOOSE);

      plane.node("c2").kill();
      plane.start("c2");
      plane.awaitWhole();
      boolean suspended = plane.admin.status().getSuspended();
      ExpectedFailure.of("policy-on-empty-roots-wins", () -> assertThat(suspended).isTrue());
    }
  }
}
