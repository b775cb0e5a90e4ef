package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Open bugs by which a database that went back serves weaker labels. */
class OpenRollbacksTest extends Recovery {
  @Test
  void labelsOutlastARestoreOfBothTheDatabaseAndTheControlPlane() throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    site.write(RAISE, "religion");
    site.closeGuard("app");
    onA.kill();
    a.restore(backup);
    site.mesh.restoreControl(Site.POLICY);
    server.start(a);
    try (var operator = site.operator()) {
      Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
    }

    var label = site.ask("matcher", "SELECT id FROM notes WHERE id = 1").label();
    ExpectedFailure.of("both-went-back", () -> assertThat(label).contains("religion"));
  }
}
