package dev.pmesh.control;

import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.Page;
import dev.pmesh.audit.query.Search;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Open bugs: losses of which no running node knows. */
class UnwitnessedLossesTest extends Restores {
  @Test
  void aTighteningOutlastsEveryDiskThatHadIt() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.LOOSE);
      killAll(plane);
      for (String root : plane.roots) {
        Plane.copy(plane.folder(root), dir.resolve("old-" + root));
      }
      startFrom(plane, List.of());
      plane.admin.apply(Policies.TIGHT);

      killAll(plane);
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root));
        Files.move(dir.resolve("old-" + root), plane.folder(root));
      }
      startFrom(plane, List.of());
      try (Enforcer gateway = plane.enforcer("gateway")) {
        Outcome toAds = verdict(gateway, "ads");
        ExpectedFailure.of(
            "control-plane-rolled-back", () -> assertThat(toAds).isEqualTo(Outcome.BLOCKED));
      }
    }
  }

  @Test
  void aNodeThatWasAwayHasTheRecordsAndRevocationsOfThatTime() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.TIGHT);
      plane.node("c2").kill();
      try (Enforcer gateway = plane.enforcer("gateway")) {
        assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      }
      Credentials stolen = plane.credentials(Role.ADMIN, "eve");
      plane.admin.revoke(RevocationLists.of(stolen.certificate()), Set.of("c2"), step -> {});

      killAll(plane);
      plane.start("c2");
      assertThat(plane.status("c2").getReachable()).isTrue();
      AdminClient thief =
          plane.own(new AdminClient(stolen, List.of(plane.address("c2")), Plane.LONG));
      Throwable refusal = catchThrowable(thief::describe);
      ExpectedFailure.of("revoked-key-still-works", () -> assertThat(refusal).isNotNull());

      for (String root : List.of("c0", "c1")) {
        Plane.wipe(plane.folder(root).resolve("audit"));
        plane.start(root);
      }
      try (var audit =
          new AuditReader(plane.credentials(Role.AUDITOR, "auditor"), plane.admin::cells)) {
        Page blocks =
            await()
                .atMost(Plane.LONG)
                .ignoreExceptions()
                .until(
                    () -> audit.page(Search.ALL.kind(AuditEvent.Kind.BLOCK)),
                    page -> page.completeness().complete());
        ExpectedFailure.of("two-audit-disks", () -> assertThat(blocks.records()).isNotEmpty());
      }
    }
  }

  private static void killAll(Plane plane) {
    plane.roots.forEach(root -> plane.node(root).kill());
  }
}
