package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs by which a database that went back serves weaker labels. */
class OpenRollbacksTest extends Recovery {
  @Test
  void labelsThatTheAuditCountedOutlastARestoreOfBothTheDatabaseAndTheControlPlane()
      throws Exception {
    assertThat(labelOnceBothWentBack(true)).contains("religion").doesNotContain("email");
  }

  @Test
  void soDoThoseThatItNeverHeardOf() throws Exception {
    var label = labelOnceBothWentBack(false);
    ExpectedFailure.of("both-went-back", () -> assertThat(label).contains("religion"));
  }

  private Collection<String> labelOnceBothWentBack(boolean counted) throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    site.write(RAISE, "religion");
    site.closeGuard("app");
    site.mesh.enforcer("app").close();
    List<FlowCount> flows =
        site.mesh.tallies().stream()
            .filter(tally -> counted)
            .flatMap(tally -> tally.flows().stream())
            .toList();
    onA.kill();
    a.restore(backup);
    site.mesh.restoreControl(Site.POLICY);
    server.start(a);
    try (var operator = site.operator()) {
      Vouching.recallWrites(operator, site.mesh.registry(), site.mesh.policy(), () -> flows);
      Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
    }
    return site.ask("matcher", "SELECT id FROM notes WHERE id = 1").label();
  }
}
