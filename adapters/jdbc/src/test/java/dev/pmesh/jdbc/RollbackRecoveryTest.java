package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.stores.postgres.Binaries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that come back with less than they had. */
class RollbackRecoveryTest extends Recovery {
  /** The volume is also started once and stopped cleanly before any guard looks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotThatHasTheNewestTokenIsFoundOut(boolean withStandby) throws Exception {
    start(withStandby);
    byte[] mark = snapshotAndLoseWrites();
    onA.kill();
    rollBack(mark);
    onA = server.start(a);
    if (!withStandby) {
      onA.stop();
      server.start(a);
    }
    assertDoubtUntilTheLossIsAdmitted();
  }

  @Test
  void standbyRebuiltFromASnapshotIsNoWitness() throws Exception {
    start(true);
    byte[] mark = snapshotAndLoseWrites();
    onA.kill();
    onB.kill();
    rollBack(mark);
    onA = server.start(a);
    b.cloneFrom(a.address());
    server.start(b);
    onA.kill();
    server.start(a);
    assertDoubtUntilTheLossIsAdmitted();
  }

  /** The guard ends before its next token is due. */
  @Test
  void aRollbackToBeforeAShortJobIsFoundOutThoughAnOperatorVouches() throws Exception {
    start(false);
    byte[] mark = snapshot();
    site.write(RAISE, "religion");
    site.closeGuard("app");
    await()
        .atMost(PATIENCE)
        .until(() -> !Arrays.equals(site.mesh.registry().get(TOKEN).orElseThrow(), mark));
    onA.kill();
    putSnapshotBack();
    server.start(a);
    site.vouch();
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aRollbackToBeforeAnOperatorsLoadIsFoundOutThoughAnOperatorVouches() throws Exception {
    start(false);
    site.closeGuard("app");
    try (Connection operator = site.operator();
        Statement statement = operator.createStatement()) {
      Enforcer app = site.mesh.enforcer("app");
      Loader loader = new Loader(operator, app);
      loader.declareRows(Map.of("notes", app.gate().policy().label(List.of("religion"))));
      snapshot();
      site.closeGuard("app");
      statement.execute(RAISE);
      loader.end();
    }
    onA.kill();
    putSnapshotBack();
    server.start(a);
    site.vouch();
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void baseBackupThatHasTheNewestTokenIsStillFoundOut() throws Exception {
    start(false);
    a.backup(backup);
    loseWrites();
    onA.kill();
    a.restore(backup);
    onA = server.start(a);
    assertLostRowsKeepTheirLabels();
    onA.kill();
    server.start(a);
    assertLostRowsKeepTheirLabels();
  }

  @Test
  void baseBackupIsRefusedUntilErasuresAreRepeated() throws Exception {
    start(false);
    String names = "SELECT name FROM members ORDER BY id";
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY);
    assertThat(site.ask("matcher", names).rows()).contains("Bo");
    a.backup(backup);
    site.mesh.erase(2);
    repeatErasures();
    onA.kill();
    a.restore(backup);
    onA = server.start(a);
    site.reconnect();
    assertThatThrownBy(() -> site.ask("matcher", names)).hasMessageContaining("erase --again");
    repeatErasures();
    assertThat(site.ask("matcher", names).rows()).containsExactly("Ann", "Cy");
  }

  @Test
  void aSnapshotFromBeforeAnErasureIsRefusedThoughNoGuardHasWrittenSince() throws Exception {
    start(false);
    String names = "SELECT name FROM members ORDER BY id";
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY);
    assertThat(site.ask("matcher", names).rows()).contains("Bo");
    site.closeGuard("app");
    snapshot();
    site.mesh.erase(2);
    try (var operator = site.operator()) {
      new Erasure(operator, site.mesh.policy(), site.mesh.registry())
          .erase("2", "ops", record -> {});
    }
    onA.kill();
    putSnapshotBack();
    onA = server.start(a);
    site.reconnect();

    assertThatThrownBy(() -> site.ask("matcher", names)).hasMessageContaining("erase --again");
    repeatErasures();
    assertThat(site.ask("matcher", names).rows()).containsExactly("Ann", "Cy");
  }

  private void repeatErasures() throws SQLException {
    try (var operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("matcher").gate().policy())
          .repeat("ops", record -> {});
    }
  }

  @Test
  void rolledBackDiskIsFoundOutByTheToken() throws Exception {
    start(false);
    loseWritesAndTheirToken();
    onA.kill();
    server.start(a);
    assertLostRowsKeepTheirLabels();
  }

  /** The server has not restarted, and no writer is left to make another token. */
  @Test
  void machineThatWentBackWithItsMemoryIsFoundOutByANewConnection() throws Exception {
    start(false);
    String read = "SELECT id FROM notes WHERE id = 1";
    assertThat(site.ask("ads", read).rows()).hasSize(1);
    site.reconnect();
    assertThat(site.ask("ads", read).rows()).hasSize(1);
    loseWritesAndTheirToken();
    site.reconnect();
    assertThatThrownBy(() -> site.ask("ads", read)).isInstanceOf(BlockedException.class);
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  /** Leaves the same folder with its earlier contents, which is what a volume's snapshot gives. */
  private void loseWritesAndTheirToken() throws SQLException {
    site.admin("CREATE TABLE earlier AS TABLE notes; CREATE TABLE tokens AS TABLE pmesh.tokens");
    loseWrites();
    site.source("app").renewRestoreToken();
    site.closeGuard("app");
    // With that role, no trigger takes it for an operator's restore.
    site.admin(
        """
        GRANT SELECT ON earlier TO pmesh_guard; SET ROLE pmesh_guard;
        DELETE FROM notes; INSERT INTO notes TABLE earlier; DELETE FROM pmesh.tombstones;
        RESET ROLE; UPDATE pmesh.tables SET high_water = floor;
        DELETE FROM pmesh.tokens WHERE id NOT IN (SELECT id FROM tokens)""");
  }

  @Test
  void dumpRestoredUnderOpenConnectionsIsFoundOut() throws Exception {
    assumeTrue(Binaries.find().has("pg_dump"), "needs an installed PostgreSQL");
    start(false);
    a.dump(backup);
    loseWrites();
    for (int i = 0; i < 15; i++) {
      assertThat(site.labelOf("notes", 2)).isEmpty();
    }
    a.restoreDump(backup);
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertLostRowsKeepTheirLabels();
  }

  @Test
  void restoreThatForgetsTheEnrolmentIsRefusedAndEnrollingAgainKeepsLabels() throws Exception {
    start(false);
    loseWrites();
    site.admin(
        """
        DROP EVENT TRIGGER pmesh_ddl; DROP EVENT TRIGGER pmesh_drop; DROP SCHEMA pmesh CASCADE;
        ALTER TABLE notes DROP pmesh_label""");
    assertThatThrownBy(() -> site.labelOf("notes", 1)).isInstanceOf(SQLException.class);
    site.create("SELECT");
    site.mesh.apply(Site.POLICY + "  notes: []\n");
    assertLostRowsKeepTheirLabels();
  }

  private void assertDoubtUntilTheLossIsAdmitted() throws SQLException {
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 1));
    try (Connection operator = site.operator()) {
      assertThat(Vouching.isDue(operator)).isTrue();
      Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
      assertThat(Vouching.isDue(operator)).isFalse();
    }
    site.vouch();
    assertLostRowsKeepTheirLabels();
  }

  private byte[] snapshotAndLoseWrites() throws Exception {
    byte[] mark = snapshot();
    loseWrites();
    return mark;
  }
}
