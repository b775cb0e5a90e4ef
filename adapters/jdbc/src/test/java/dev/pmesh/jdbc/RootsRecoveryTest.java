package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A database whose control plane is restored. */
class RootsRecoveryTest extends Recovery {
  @Test
  void restoredControlPlaneRefusesUntilItHasTheHighWaterLabelsAgain() throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    loseWrites();
    site.mesh.restoreControl(Site.POLICY);
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> OnDatabase.assertFails("55000", () -> site.labelOf("notes", 1)));
    OnDatabase.assertFails("55000", () -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
    site.vouch();
    assertThat(site.labelOf("notes", 2)).isEmpty();
    onA.kill();
    a.restore(backup);
    server.start(a);
    assertLostRowsKeepTheirLabels();
  }

  @Test
  void aVouchDoesNotOpenADatabaseThatIsOlderThanTheRestoredControlPlane() throws Exception {
    start(false);
    a.backup(backup);
    loseWrites();
    site.source("app").renewRestoreToken();
    site.mesh.backUpControl();
    onA.kill();
    a.restore(backup);
    site.mesh.restoreControl(Site.POLICY);
    server.start(a);
    site.vouch();
    assertLostRowsKeepTheirLabels();
  }

  @Test
  void aTokenThatHasExpiredSinceTheControlPlanesBackupIsNoLoss() throws Exception {
    start(false);
    site.mesh.backUpControl();
    loseWrites();
    site.source("app").renewRestoreToken();
    site.admin("DELETE FROM pmesh.tokens WHERE id < (SELECT max(id) FROM pmesh.tokens)");
    site.mesh.restoreControl(Site.POLICY);
    site.vouch();
    site.reconnect();
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
  }

  @Test
  void controlPlaneThatStartsOverWithOtherIdsIsRefused() throws Exception {
    start(false);
    site.write(RAISE, "religion");
    site.mesh.foundAnew(Site.POLICY.replace("religion", "zeal").replace("clicks", "taps"));
    assertThatThrownBy(site::vouch).hasMessageContaining("other ids");
    OnDatabase.assertFails("55000", () -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
  }

  @Test
  void aPurposeThatIsNewerThanTheBackupLeavesTheDatabaseOpen() throws Exception {
    start(false);
    site.mesh.backUpControl();
    String later =
        Site.POLICY.replace("ads]\ncategories", "ads, research]\ncategories")
            + "  survey: {categories: [], purposes: [research]}\n";
    site.mesh.apply(later);
    try (Scope zone = site.mesh.enforcer("app").enter("survey")) {
      Site.run(site.connection("app"), "INSERT INTO notes (id) VALUES (4)");
    }
    site.mesh.restoreControl(later);
    site.vouch();
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).hasSize(1);
    assertThatThrownBy(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 4"))
        .isInstanceOf(BlockedException.class);
  }

  @Test
  void aBackupThatIsRestoredTwiceClosesOnlyTheRowsOfLostCategories() throws Exception {
    start(false);
    site.mesh.backUpControl();
    String health = "  health: {owner: privacy, allow: [matchmaking]}\n";
    site.mesh.restoreControl(Site.POLICY.replace("opt_outs", health + "opt_outs"));
    site.vouch();
    site.write(RAISE, "health");
    String both = health.replace("health", "age") + health;
    site.mesh.restoreControl(Site.POLICY.replace("opt_outs", both + "opt_outs"));
    site.vouch();
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 2").rows()).hasSize(1);
    assertThatThrownBy(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"))
        .isInstanceOf(BlockedException.class);
    // The matcher could read the row if its id had gone to either of the new categories.
    assertThatThrownBy(() -> site.ask("matcher", "SELECT id FROM notes WHERE id = 1"))
        .isInstanceOf(BlockedException.class);
    assertThat(site.ask("app", "SELECT id FROM notes WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aSecondRestoreThatNoWardenRemembersEndsInARefusal() throws Exception {
    start(false);
    site.mesh.backUpControl();
    String health = "  health: {owner: privacy, allow: [matchmaking]}\n";
    site.mesh.restoreControl(Site.POLICY.replace("opt_outs", health + "opt_outs"));
    site.vouch();
    site.write(RAISE, "health");
    // With this, nothing but the backup is left of the control plane.
    site.mesh.foundAnew(Site.POLICY);
    String both = health.replace("health", "age") + health;
    site.mesh.restoreControl(Site.POLICY.replace("opt_outs", both + "opt_outs"));
    assertThatThrownBy(site::vouch).hasMessageContaining("other ids");
    site.closeGuard("ads");
    OnDatabase.assertFails("55000", () -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
    Throwable ofPublicRow =
        catchThrowable(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 2"));
    ExpectedFailure.of("backup-restored-twice", () -> assertThat(ofPublicRow).isNull());
  }

  @Test
  void aCategoryThatIsNewerThanTheBackupReachesItsPurposeAgain() throws Exception {
    start(false);
    site.mesh.backUpControl();
    String health = "  health: {owner: privacy, allow: [matchmaking]}\n";
    String later = Site.POLICY.replace("opt_outs", health + "opt_outs");
    site.mesh.apply(later);
    site.write(RAISE, "health");
    String read = "SELECT id FROM notes WHERE id = 1";
    assertThat(site.ask("matcher", read).rows()).hasSize(1);
    site.mesh.restoreControl(later);
    site.vouch();
    assertThat(site.ask("app", read).rows()).hasSize(1);
    Throwable denial = catchThrowable(() -> site.ask("matcher", read));
    ExpectedFailure.of("late-categories-stranded", () -> assertThat(denial).isNull());
  }

  @Test
  void aRestoredControlPlaneLearnsOfDroppedTablesToo() throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    loseWrites();
    site.admin("DROP TABLE notes");
    site.mesh.restoreControl(Site.POLICY);
    site.vouch();
    onA.kill();
    a.restore(backup);
    server.start(a);
    assertLostRowsKeepTheirLabels();
  }
}
