package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.wire.RootReport;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Roots that start on empty or copied folders. */
class EmptyStartTest extends Restores {
  @Test
  void theFirstPolicyOfANewControlPlaneWaitsOutTheLeasesOfTheOldOne() throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(15))) {
      plane.admin.apply(LOOSE);
      Enforcer old = plane.enforcer("gateway");
      assertThat(verdict(old, "ads")).isEqualTo(Outcome.ALLOWED);
      for (String root : plane.roots) {
        plane.node(root).kill();
        Plane.wipe(plane.folder(root));
      }
      plane.roots.forEach(plane::start);
      plane.found();
      plane.admin.apply(TIGHT);
      assertThat(Policies.send(old, "ads")).isEqualTo(Outcome.REFUSED);
      assertThat(verdict(plane.enforcer("gateway"), "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void rootsThatCameUpEmptyGoBackToTheirFoldersOneByOne() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(root -> plane.start(root, dir.resolve("empty-" + root), List.of()));
      plane.found();

      for (String root : plane.roots) {
        plane.node(root).kill();
        plane.start(root);
        await()
            .atMost(Plane.LONG)
            .until(
                () ->
                    plane.node(root).logTail().contains("came up empty")
                        || plane.phase(root) == RootReport.Phase.MEMBER);
      }
      plane.awaitWhole();
      assertThat(plane.admin.status().getSuspended()).isFalse();
      assertThat(plane.admin.policy().version()).isEqualTo(1);
    }
  }

  @Test
  void foldersThatAreAllCopiedBackServeNoOldPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.copyFiles(plane.folder(root), dir.resolve("old-" + root));
      }
      // One root moves to another disk, and one folder gets another name.
      Plane.copyFiles(plane.folder("c1"), dir.resolve("copied"));
      plane.start("c0");
      plane.start("c1", dir.resolve("copied"), List.of());
      plane.start("c2", Files.move(plane.folder("c2"), dir.resolve("moved")), List.of());
      plane.admin.apply(TIGHT);
      Instant lost = Instant.now();

      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(root -> plane.start(root, dir.resolve("old-" + root), List.of()));
      plane.awaitWhole();
      assertThat(plane.admin.status().getSuspended()).isTrue();
      assertThatThrownBy(() -> plane.admin.policyAt(lost)).hasMessageContaining("lost");
      long resumed = resume(plane);
      assertThatThrownBy(() -> plane.admin.policyAt(lost)).hasMessageContaining("lost");
      assertThat(plane.admin.policyAt(Instant.now()).version()).isEqualTo(resumed);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }
}
