package dev.pmesh.control;

import static dev.pmesh.control.Policies.CONSENTING;
import static dev.pmesh.control.Policies.MEMBER;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Withdrawals and revocations outlast a restore, wherever their last copy is. */
class LostCommitsTest extends Restores {
  @Test
  void aCellThatTurnsUpAfterTheResumeGivesItsWithdrawalsBack() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(CONSENTING);
      List<String> restore = backUp(plane);
      List<String> extra = plane.addCell("extra");
      new CellRetirement(plane.admin, "cell0", "extra").run(step -> {});
      plane.admin.consent().apply(List.of(Choice.withdraw(MEMBER, "ads")));
      Revocations stolen = RevocationLists.of(plane.credentials(Role.ADMIN, "eve").certificate());
      plane.admin.revoke(stolen, Set.of(), step -> {});
      Path list = plane.folder("c1").resolve("revoked");
      await().atMost(Plane.LONG).until(() -> Files.exists(list));
      byte[] kept = Files.readAllBytes(list);

      extra.forEach(warden -> plane.node(warden).kill());
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root));
      }
      Files.createDirectories(plane.folder("c1"));
      Files.write(list, kept);
      startFrom(plane, restore);
      await()
          .atMost(Plane.LONG)
          .until(() -> RevocationLists.covers(plane.admin.directory().getRevoked(), stolen));
      resume(plane, CONSENTING);

      extra.forEach(plane::start);
      await()
          .atMost(Plane.LONG)
          .until(() -> plane.admin.cells().stream().anyMatch(cell -> cell.name().equals("extra")));
      await().atMost(Plane.LONG).until(() -> plane.admin.directory().getUnreadCellsCount() == 0);
      plane.admin.apply(CONSENTING);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
    }
  }
}
