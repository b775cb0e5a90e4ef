package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.CommitRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs: after a restore, the roots wait for an admin while a cell cannot answer. */
class SilentCellsTest extends Restores {
  /** Far longer than the reading of three small cells takes. */
  private static final Duration READING = Duration.ofSeconds(10);

  @Test
  void aPlainResumeTakesTwoWardensThatRestartedWithoutTheThird() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.CONSENTING);
      List<String> extra = plane.addCell("extra");
      List<String> restore = backUp(plane);
      extra.forEach(warden -> plane.node(warden).kill());
      loseRootsAndRestore(plane, restore);
      List<String> two = extra.subList(0, 2);
      two.forEach(plane::start);
      await()
          .atMost(Plane.LONG)
          .until(() -> two.stream().allMatch(warden -> plane.status(warden).hasAudit()));
      var resume =
          CommitRequest.newBuilder()
              .setChange(AdminClient.change(Policies.CONSENTING))
              .setResume(true);

      Throwable refusal = catchThrowable(() -> plane.impatient("c0").commit(resume.build()));
      assertThat(plane.admin.status().getSuspended()).isEqualTo(refusal != null);
      ExpectedFailure.of("resume-needs-third-warden", () -> assertThat(refusal).isNull());
    }
  }

  @Test
  void anExcusedCellThatReturnsWhileAnotherIsDownHoldsUpNoLease() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.CONSENTING);
      List<String> late = plane.addCell("late");
      List<String> restore = backUp(plane);
      late.forEach(warden -> plane.node(warden).kill());
      plane.admin.consent().apply(List.of(Choice.withdraw(Policies.MEMBER, "ads")));
      loseRootsAndRestore(plane, restore);
      resumeWithoutAudit(plane, Policies.CONSENTING);
      plane.addCell("down").forEach(warden -> plane.node(warden).kill());
      late.forEach(plane::start);
      await().atMost(Plane.LONG).until(() -> !isRead(plane));

      Throwable unread = catchThrowable(() -> await().atMost(READING).until(() -> isRead(plane)));

      resumeWithoutAudit(plane, Policies.CONSENTING);
      await().atMost(Plane.LONG).until(() -> isRead(plane) && isBack(plane, late));
      Enforcer gateway = plane.enforcer("gateway");
      await()
          .atMost(Plane.LONG)
          .until(() -> Policies.verdict(gateway, "ranker") == Policies.Outcome.ALLOWED);
      assertThat(Policies.verdict(gateway, "ads")).isNotEqualTo(Policies.Outcome.ALLOWED);
      ExpectedFailure.of("late-cell-needs-all-cells", () -> assertThat(unread).isNull());
    }
  }

  private static boolean isRead(Plane plane) {
    return plane.admin.directory().getUnreadCellsCount() == 0;
  }

  private static boolean isBack(Plane plane, List<String> cell) {
    return plane.admin.directory().getAbsentWardensList().stream().noneMatch(cell::contains);
  }
}
