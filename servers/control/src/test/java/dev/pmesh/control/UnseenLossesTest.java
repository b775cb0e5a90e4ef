package dev.pmesh.control;

import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Roots that may lack commits, while the disk that could show it is away. */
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

      assertGrantsNothing(plane, extra);

      extra.forEach(plane::start);
      await().atMost(Plane.LONG).until(() -> plane.admin.status().getSuspended());
      resume(plane);
      assertServesTheTightening(plane);
    }
  }

  @Test
  void afterAPowerCutMostWardensOfEachCellOrElseAResumeLetTheRootsGoOn() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      List<String> extra = plane.addCell("extra");
      plane.admin.apply(Policies.TIGHT);
      extra.forEach(warden -> plane.node(warden).kill());
      powerCut(plane);
      plane.start(extra.get(0));
      await().atMost(Plane.LONG).until(() -> plane.admin.directory().getAwaitedWardensCount() == 2);
      assertGrantsNothing(plane, extra.subList(1, 3));
      plane.start(extra.get(1));
      plane.admin.fence(1, step -> {});

      extra.subList(0, 2).forEach(warden -> plane.node(warden).kill());
      powerCut(plane);
      assertGrantsNothing(plane, extra);
      resumeWithoutAudit(plane, Policies.TIGHT);
      assertThat(plane.admin.directory().getRestored()).isZero();
      plane.roots.forEach(root -> plane.node(root).kill());
      startFrom(plane, List.of());
      assertServesTheTightening(plane);
    }
  }

  private static void assertGrantsNothing(Plane plane, List<String> awaited) {
    // A slow look only lengthens the watch: the last one begins after two terms.
    long end = System.nanoTime() + TERM.multipliedBy(2).toNanos();
    await()
        .atMost(Plane.LONG)
        .pollDelay(Duration.ZERO)
        .until(
            () -> {
              boolean last = System.nanoTime() - end >= 0;
              assertThat(plane.roots)
                  .allMatch(root -> plane.status(root).getAsRoot().getGrantMillis() == 0);
              return last;
            });
    assertThat(plane.admin.directory().getAwaitedWardensList()).isEqualTo(awaited);
  }

  private static void assertServesTheTightening(Plane plane) {
    Enforcer gateway = plane.enforcer("gateway");
    assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    assertThat(verdict(gateway, "ads")).isNotEqualTo(Outcome.ALLOWED);
  }
}
