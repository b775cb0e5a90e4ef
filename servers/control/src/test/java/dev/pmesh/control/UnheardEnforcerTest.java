package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.tls.Role;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnheardEnforcerTest extends FenceFaults {
  @Test
  void aServiceThatLivedWithinAnOutageOfTheAuditLeavesCountsOrAGap() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(Policies.LOOSE);
      List<String> two = plane.addCell("extra").subList(0, 2);
      new CellRetirement(plane.admin, "cell0", "extra").run(step -> {});
      two.forEach(warden -> plane.node(warden).kill());
      sender(plane).kill();
      two.forEach(plane::start);

      var audit =
          plane.own(
              AuditReader.across(
                  plane.credentials(Role.AUDITOR, "auditor"), plane.admin::knownCells));
      FlowReport report =
          await()
              .atMost(Plane.LONG)
              .until(
                  () -> audit.flows(Instant.EPOCH, Instant.now()),
                  all -> all.completeness().complete());
      assertThat(report.reporters().size() + report.gaps().size()).isPositive();
    }
  }
}
