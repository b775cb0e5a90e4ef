package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of roots whose disks have all gone back in time. */
class OpenBugsTest {
  private static final Duration TERM = Duration.ofSeconds(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aRecordOfAnEarlierControlPlaneShowsNoOtherCategory() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      Enforcer gateway = plane.enforcer("gateway");
      AuditId id = block(gateway);
      gateway.close();
      assertThat(categories(plane, id)).containsExactly("religion");

      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root).resolve("root"));
      }
      plane.roots.forEach(plane::start);
      plane.found();
      plane.admin.apply(TIGHT.replace("religion", "health"));

      plane.admin.apply(
          TIGHT
              .replace("religion", "health")
              .replace("categories:\n", "categories:\n  religion: {owner: privacy, allow: []}\n"));

      assertThat(categories(plane, id)).containsExactly("#0");

      try (AuditReader reader =
          new AuditReader(plane.credentials(Role.AUDITOR, "auditor"), plane.admin::cells)) {
        FlowReport report = reader.flows(Instant.EPOCH, Instant.now());
        Policy policy = plane.admin.policy();
        for (String category : List.of("health", "religion")) {
          assertThat(FlowsView.of(report, policy, category, null).flows())
              .isNotEmpty()
              .allMatch(row -> row.categories().equals(List.of("#0")));
          assertThat(reader.page(Search.ALL.category(policy, category)).records())
              .extracting(AuditRecord::id)
              .containsExactly(id);
        }
      }
    }
  }

  private static AuditId block(Enforcer enforcer) {
    Throwable denial =
        await()
            .atMost(Plane.LONG)
            .until(() -> catchThrowable(() -> toAds(enforcer)), BlockedException.class::isInstance);
    return ((BlockedException) denial).auditId();
  }

  private static void toAds(Enforcer enforcer) {
    try (Scope request = enforcer.enter("profile")) {
      enforcer.gate().send(enforcer.gate().target("ads"));
    }
  }

  private static List<String> categories(Plane plane, AuditId id) {
    try (AuditReader reader =
        new AuditReader(plane.credentials(Role.AUDITOR, "auditor"), plane.admin::cells)) {
      List<AuditRecord> found = new ArrayList<>();
      await()
          .atMost(Plane.LONG)
          .until(() -> reader.find(Set.of(id), found::add).complete() && !found.isEmpty());
      return RecordView.of(found.get(0), plane.admin.policy()).categories();
    }
  }
}
