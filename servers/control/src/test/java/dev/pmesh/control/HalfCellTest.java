package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.CellRetirement;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume while a cell cannot answer for all its records. */
class HalfCellTest extends Restores {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoWardensThatRestartedWithoutTheThirdGiveWhatTheyHaveAndHoldUpNoLease(boolean late)
      throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.CONSENTING);
      List<String> extra = plane.addCell("extra");
      new CellRetirement(plane.admin, "cell0", "extra").run(step -> {});
      List<String> restore = backUp(plane);
      plane.admin.consent().apply(List.of(Choice.withdraw(Policies.MEMBER, "ads")));
      extra.forEach(warden -> plane.node(warden).kill());
      loseRootsAndRestore(plane, restore);
      if (late) {
        resumeWithoutAudit(plane, Policies.CONSENTING);
      }
      List<String> two = extra.subList(0, 2);
      two.forEach(plane::start);
      await()
          .atMost(Plane.LONG)
          .until(() -> two.stream().allMatch(warden -> plane.status(warden).hasAudit()));

      if (late) {
        await().atMost(Plane.LONG).until(() -> hasWithdrawn(plane));
        plane.admin.apply(Policies.CONSENTING);
      } else {
        resumeWithoutAudit(plane, Policies.CONSENTING);
      }

      Enforcer gateway = plane.enforcer("gateway");
      assertThat(Policies.verdict(gateway, "ranker")).isEqualTo(Policies.Outcome.ALLOWED);
      assertThat(Policies.verdict(gateway, "ads")).isEqualTo(Policies.Outcome.BLOCKED);
      assertThat(plane.admin.directory().getAbsentWardensList()).isEqualTo(extra);
    }
  }

  @Test
  void aResumeOfRootsThatOnlyAwaitWardensTakesWithdrawalsFromTheAuditToo() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.CONSENTING);
      List<String> extra = plane.addCell("extra");
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.copy(plane.folder(root), dir.resolve("old-" + root));
      }
      startFrom(plane, List.of());
      await().atMost(Plane.LONG).until(() -> plane.admin.directory().getAwaitedWardensCount() == 0);
      // The record is then in the roots' own cell, whose audit has a volume of its own.
      extra.forEach(warden -> plane.node(warden).kill());
      plane.admin.consent().apply(List.of(Choice.withdraw(Policies.MEMBER, "ads")));
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Files.move(plane.folder(root).resolve("audit"), dir.resolve("audit-" + root));
        Plane.wipe(plane.folder(root));
        Files.move(dir.resolve("old-" + root), plane.folder(root));
        Plane.wipe(plane.folder(root).resolve("audit"));
        Files.move(dir.resolve("audit-" + root), plane.folder(root).resolve("audit"));
      }
      startFrom(plane, List.of());
      assertThat(plane.admin.status().getSuspended()).isFalse();

      resumeWithoutAudit(plane, Policies.CONSENTING);

      Enforcer gateway = plane.enforcer("gateway");
      assertThat(Policies.verdict(gateway, "ranker")).isEqualTo(Policies.Outcome.ALLOWED);
      assertThat(Policies.verdict(gateway, "ads")).isEqualTo(Policies.Outcome.BLOCKED);
    }
  }

  private static boolean hasWithdrawn(Plane plane) {
    var screen = plane.admin.consent().inForce().consent().screenFor(List.of("ads"));
    return !screen.admits(Long.parseLong(Policies.MEMBER));
  }
}
