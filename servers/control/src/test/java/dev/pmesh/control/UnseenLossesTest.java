package dev.pmesh.control;

import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.expected.ExpectedFailure;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of roots that lack commits, while the disk that could show it is away. */
class UnseenLossesTest extends Restores {
  @Test
  void rolledBackRootsGrantNothingBeforeTheWardensWithNewerDisksAreBack() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.LOOSE);
      List<String> extra = plane.addCell("extra");
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.copy(plane.folder(root), dir.resolve("old-" + root));
      }
      startFrom(plane, List.of());
      plane.admin.apply(Policies.TIGHT);
      extra.forEach(warden -> plane.node(warden).kill());
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root));
        Files.move(dir.resolve("old-" + root), plane.folder(root));
      }
      startFrom(plane, List.of());

      Outcome toAds = verdict(plane.enforcer("gateway"), "ads");
      ExpectedFailure.of("K58", () -> assertThat(toAds).isNotEqualTo(Outcome.ALLOWED));
    }
  }
}
