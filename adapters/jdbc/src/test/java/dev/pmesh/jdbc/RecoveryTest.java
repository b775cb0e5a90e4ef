package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.local.Child;
import dev.pmesh.local.postgres.Binaries;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to the servers, an acknowledged row never reads back with a weaker label. */
class RecoveryTest {
  private static final String RAISE = "UPDATE notes SET body = 'sikh' WHERE id = 1";
  private static final String TOKEN = "sql/pmesh/token";
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Server server = new Server();
  private final PostgresNode a = server.node("a");
  private final PostgresNode b = server.node("b");
  private final Path backup = server.dir.resolve("backup");
  private Child onA;
  private Child onB;
  private Site site;

  @AfterEach
  void stop() throws SQLException, IOException {
    try (Server closing = server;
        Site open = site) {}
  }

  @Test
  void crashThatTheStandbyWitnessedKeepsExactLabels() throws Exception {
    start(true);
    int acknowledged = writeUntilKilled(onA);
    server.start(a);
    assertExactLabels(acknowledged);
  }

  @Test
  void crashWithNoWitnessRefusesDoubtfulRowsUntilAnOperatorVouches() throws Exception {
    start(false);
    site.create("CREATE TABLE t_copy (id bigint PRIMARY KEY)");
    int acknowledged = writeUntilKilled(onA);
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 101));
    assertInDoubt(() -> site.ask("ads", "SELECT n FROM notes WHERE id = 1"));
    assertInDoubt(() -> site.write("INSERT INTO t_copy SELECT id FROM notes WHERE id = 1"));
    assertInDoubt(() -> site.write("UPDATE notes SET n = 1 WHERE id = 101"));

    // What the doubt cannot change is decided now.
    site.write("INSERT INTO notes (id) VALUES (4)");
    assertThat(site.ask("app", "SELECT count(*) FROM notes").label()).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
    assertThatThrownBy(() -> site.ask("ads", "SELECT n FROM notes WHERE id = 100"))
        .isInstanceOf(BlockedException.class);
    try (Connection operator = site.operator()) {
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("pmesh sql vouch");
    }
    assertThat(site.vouch().kind()).isEqualTo(AuditEvent.Kind.DECISION);
    assertThat(site.ask("ads", "SELECT n FROM notes WHERE id IN (1, 4)").rows()).hasSize(2);
    assertThat(site.ask("ads", "SELECT id FROM t_copy").rows()).isEmpty();
    assertExactLabels(acknowledged);
  }

  @Test
  void cleanRestartKeepsExactLabels() throws Exception {
    start(false);
    site.write(RAISE, "religion");
    onA.stop();
    server.start(a);
    site.reconnect();
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
  }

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

  @Test
  void standbyThatIsAheadOfARolledBackPrimaryIsNotRead() throws Exception {
    start(true);
    // After an earlier crash in doubt, the next one leaves the schema's stamp as it is.
    site.write("INSERT INTO notes (id) VALUES (4)", "religion");
    onB.kill();
    onA.kill();
    onA = server.start(a);
    onB = server.start(b);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 1));
    site.admin("SELECT pg_switch_wal(); CREATE TABLE bare (x int); CHECKPOINT");
    byte[] mark = snapshot();
    site.admin("INSERT INTO bare SELECT generate_series(1, 100000)");
    onA.kill();
    rollBack(mark);
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 1));
    await()
        .atMost(PATIENCE)
        .until(() -> site.admin("SELECT state FROM pg_stat_replication").contains("streaming"));
    try (Connection reader = standby().getConnection();
        Scope zone = site.enter("app")) {
      assertThatThrownBy(() -> Site.run(reader, "SELECT count(*) FROM notes"))
          .hasMessageContaining("has diverged");
    }
    try (Connection operator = site.operator()) {
      assertThat(StandbyCheck.problem(operator).orElseThrow()).contains("b is ahead", "rebuild it");
    }
  }

  @Test
  void oldPrimaryThatNeverDiedIsNotReadAfterAWriteToTheNewOne() throws Exception {
    start(true);
    String read = "SELECT body FROM notes WHERE id = 1";
    assertThat(site.ask("matcher", read).label()).isEmpty();
    b.promote();
    try (Connection admin = b.admin()) {
      Site.run(admin, "ALTER SYSTEM SET synchronous_standby_names = ''");
      Site.run(admin, "SELECT pg_reload_conf()");
    }
    DataSource onlyB =
        Postgres.dataSource(List.of(b.address()), server.credentials(Role.SERVICE, "app"));
    try (var moved = new GuardedDataSource(site.mesh.enforcer("app"), onlyB);
        Connection writer = moved.getConnection();
        Scope zone = site.enter("app", "religion")) {
      Site.run(writer, RAISE);
    }

    OnDatabase.assertFails("08006", () -> site.ask("matcher", read));
    assertThat(site.ask("matcher", read))
        .isEqualTo(new Site.Answer(List.of("sikh"), List.of("religion")));

    onA.kill();
    server.start(a);
    DataSource onlyA =
        Postgres.dataSource(List.of(a.address()), server.credentials(Role.SERVICE, "app"));
    try (var late = new GuardedDataSource(site.mesh.enforcer("app"), onlyA);
        Connection reader = late.getConnection();
        Scope zone = site.enter("app")) {
      OnDatabase.assertFails("57P03", () -> Site.run(reader, read));
    }
    assertThat(site.ask("matcher", "SELECT id FROM notes WHERE id = 2").label()).isEmpty();
  }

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
  }

  @Test
  void aCrashAfterACorrectionBlocksNoScan() throws Exception {
    start(false);
    site.write(RAISE, "religion");
    try (Connection operator = site.operator()) {
      new Correction(site.mesh.enforcer("app"), operator, "not_religion").table("notes");
    }
    onA.kill();
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.ask("ads", "SELECT count(*) FROM notes"));
    site.vouch();
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").rows()).containsExactly("3");
  }

  @Test
  void aStandbyThatWasRebuiltSinceTheLastWriteKeepsExactLabels() throws Exception {
    start(true);
    site.write(RAISE, "religion");
    site.source("app").close();
    onB.stop();
    b.cloneFrom(a.address());
    server.start(b);
    await().atMost(PATIENCE).until(() -> !site.admin("TABLE pg_stat_replication").isEmpty());
    onA.kill();
    b.promote();
    List<String> label = site.ask("matcher", "SELECT id FROM notes WHERE id = 2").label();
    ExpectedFailure.of("rebuilt-standby-distrusted", () -> assertThat(label).isEmpty());
  }

  @Test
  void aWriteWithNoTimeoutEndsThoughTheOnlyStandbyIsDown() throws Exception {
    start(true);
    onB.kill();
    String read = "SELECT id FROM notes WHERE id IN (7, 8)";
    Future<Site.Answer> write =
        site.inBackground(() -> site.write("INSERT INTO notes (id) VALUES (7)"));
    await().atMost(PATIENCE.multipliedBy(2)).until(write::isDone);
    assertThatThrownBy(write::get).cause().hasFieldOrPropertyWithValue("SQLState", "08006");
    OnDatabase.assertFails("53000", () -> site.write("INSERT INTO notes (id) VALUES (8)"));
    assertThat(site.write(read).rows()).isEmpty();
    server.start(b);
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> site.write(RAISE));
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(site.write(read).rows()).containsExactly("7"));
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

  @Test
  void aRiseThatStalledAcrossARestoreOfTheControlPlaneIsNotForgotten() throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<Site.Answer> write =
        site.frozenAt(
            text -> text.contains("pmesh.raise(") && text.contains("pmesh.at("),
            thaw,
            () -> site.write(RAISE, "religion"));
    try {
      site.mesh.restoreControl(Site.POLICY);
      site.vouch();
    } finally {
      thaw.complete(true);
    }
    assertThat(write.get().rows()).containsExactly("1");
    assertThat(site.mesh.registry().labels("sql/pmesh/tables/"))
        .containsEntry("sql/pmesh/tables/notes", site.mesh.label("religion"));
    site.reconnect();
    onA.kill();
    a.restore(backup);
    server.start(a);
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aRenewalThatStalledAcrossARestoreOfTheControlPlaneDoesNotStandInForAVouch()
      throws Exception {
    start(false);
    a.backup(backup);
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<Throwable> renewal =
        site.frozenAt(
            lookAfterAToken(2), thaw, () -> catchThrowable(site.source("app")::renewRestoreToken));
    try {
      site.mesh.backUpControl();
      raiseAsMatcher();
      site.mesh.restoreControl(Site.POLICY);
    } finally {
      thaw.complete(true);
    }
    assertThatOnlyAVouchOpensIt(renewal.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAFirstTokenThatStalled(boolean foundedAnew) throws Exception {
    a.create();
    onA = server.start(a);
    site = new Site(server, "pmesh", PATIENCE);
    site.mesh.backUpControl();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<Throwable> firstUse =
        site.frozenAt(
            lookAfterAToken(1), thaw, () -> catchThrowable(() -> site.labelOf("notes", 1)));
    try {
      site.ask("matcher", "INSERT INTO notes (id) VALUES (1)");
      a.backup(backup);
      raiseAsMatcher();
      if (foundedAnew) {
        site.mesh.foundAnew(Site.POLICY);
      } else {
        site.mesh.restoreControl(Site.POLICY);
      }
    } finally {
      thaw.complete(true);
    }
    assertThatOnlyAVouchOpensIt(firstUse.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVouchThatStalledAcrossASecondRestoreMustRunAgain(boolean foundedAnew) throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    raiseAsMatcher();
    Runnable loss =
        foundedAnew
            ? () -> site.mesh.foundAnew(Site.POLICY)
            : () -> site.mesh.restoreControl(Site.POLICY);
    loss.run();
    Throwable refusal;
    try (Connection operator = site.operator()) {
      Connection stalling =
          Site.watched(
              operator,
              text -> {
                if (text.contains("pmesh.new_token(")) {
                  loss.run();
                }
              });
      refusal =
          catchThrowable(
              () ->
                  Vouching.vouch(
                      stalling, site.mesh.registry(), site.mesh.policy(), "ops", record -> {}));
    }
    assertThatOnlyAVouchOpensIt(refusal);
  }

  /** Counts for each thread, so that the guard's timer stands still at the same step. */
  private static Predicate<String> lookAfterAToken(int look) {
    Map<Thread, Integer> looks = new ConcurrentHashMap<>();
    return text -> {
      if (text.contains("pmesh.new_token(")) {
        looks.put(Thread.currentThread(), 0);
      }
      return text.contains("pmesh.place(")
          && Objects.equals(looks.computeIfPresent(Thread.currentThread(), (t, n) -> n + 1), look);
    };
  }

  private void raiseAsMatcher() throws SQLException {
    try (Scope zone = site.enter("matcher", "religion")) {
      Site.run(site.connection("matcher"), RAISE);
    }
  }

  private void assertThatOnlyAVouchOpensIt(Throwable refusal) throws SQLException {
    site.vouch();
    site.reconnect();
    onA.kill();
    a.restore(backup);
    server.start(a);
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
    assertThat(refusal).hasMessageContaining("pmesh sql vouch");
  }

  @Test
  void failoverRebuildAndFailbackKeepExactLabels() throws Exception {
    start(true);
    int acknowledged = writeUntilKilled(onA);
    b.promote();
    assertExactLabels(acknowledged);
    a.cloneFrom(b.address());
    server.start(a);
    site.write(RAISE, "religion");
    site.source("app").renewRestoreToken();
    onB.kill();
    a.promote();
    assertExactLabels(acknowledged);
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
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

  @Test
  void promotedStandbyThatWasBehindIsNotTrusted() throws Exception {
    start(false);
    b.cloneFrom(a.address());
    loseWrites();
    onA.kill();
    server.start(b);
    b.promote();
    assertLostRowsKeepTheirLabels();
  }

  @Test
  void opensASampleTokenOfFormatOneAndRefusesAnotherFormat() throws Exception {
    start(false);
    loseWrites();
    String sample =
        "\n7\n0b1f6c1e-52f4-4c0b-9d57-0d6f0c1f3a42\n16384/16410\nb/1799150300000/00000002"
            + "\nb/1799150300000/00000002@1799150301000\na\n1799150400000\n"
            + "\na/1799150200000/00000001";
    keepToken("2" + sample);
    OnDatabase.assertFails("55000", site.source("app")::renewRestoreToken);
    keepToken("1" + sample);
    site.source("app").renewRestoreToken();
    assertThat(site.labelOf("notes", 2)).contains("religion");
  }

  @Test
  void cancelledWaitForTheStandbyIsAnUnknownOutcome() throws Exception {
    start(true);
    site.write(RAISE);
    onB.kill();
    try (Scope zone = site.enter("app");
        PreparedStatement write = site.connection("app").prepareStatement(RAISE)) {
      write.setQueryTimeout(1);
      OnDatabase.assertFails("40003", write::executeUpdate);
    }
  }

  @Test
  void queryDoesNotSeeAWriteThatAFailoverMayUndo() throws Exception {
    start(true);
    onB.kill();
    try (Scope zone = site.enter("app");
        Statement write = site.connection("app").createStatement()) {
      write.setQueryTimeout(3);
      OnDatabase.assertFails("40003", () -> write.execute("INSERT INTO notes (id) VALUES (7)"));
    }
    List<String> found = site.write("SELECT id FROM notes WHERE id = 7").rows();
    assertThat(found).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyAnswersOnlyOnceItHasReplayed(boolean onOneSnapshot) throws Exception {
    start(true);
    try (Connection replay = b.admin();
        Connection reader = standby().getConnection()) {
      if (onOneSnapshot) {
        reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        reader.setAutoCommit(false);
      }
      Site.run(replay, "SELECT pg_wal_replay_pause()");
      await()
          .atMost(PATIENCE)
          .until(
              () -> Site.run(replay, "SELECT pg_get_wal_replay_pause_state()").contains("paused"));
      site.write(RAISE, "religion");
      CompletableFuture<Site.Answer> read = CompletableFuture.supplyAsync(() -> read(reader));
      await().atMost(PATIENCE).during(Duration.ofMillis(500)).until(() -> !read.isDone());
      Site.run(replay, "SELECT pg_wal_replay_resume()");
      assertThat(read.get()).isEqualTo(new Site.Answer(List.of("sikh"), List.of("religion")));
      try (Scope zone = site.enter("app")) {
        OnDatabase.assertFails("25006", () -> Site.run(reader, RAISE));
      }
    }
  }

  private DataSource standby() {
    return site.source("app")
        .standby(Postgres.standby(b.address(), server.credentials(Role.SERVICE, "app")));
  }

  private static void assertInDoubt(ThrowingCallable work) {
    assertThatThrownBy(work)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("pmesh sql vouch");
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyThatMissedAnAdmittedLossDoesNotUndoIt(boolean admitted) throws Exception {
    start(true);
    site.write(RAISE, "religion");
    site.source("app").renewRestoreToken();
    site.closeGuard("app");
    onB.kill();
    if (admitted) {
      try (Connection operator = site.operator()) {
        Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
      }
    }
    onA.kill();
    server.start(b);
    b.promote();
    site.vouch();
    site.reconnect();
    assertThat(site.labelOf("notes", 2).contains("religion")).isEqualTo(admitted);
  }

  private byte[] snapshotAndLoseWrites() throws Exception {
    byte[] mark = snapshot();
    loseWrites();
    return mark;
  }

  /** Copies the frozen server's files, and gives a mark whose token is among them. */
  private byte[] snapshot() throws Exception {
    site.source("app").renewRestoreToken();
    byte[] mark = site.mesh.registry().get(TOKEN).orElseThrow();
    onA.pause();
    shell("cp -a a/data backup");
    onA.resume();
    return mark;
  }

  /** Leaves the files by which a folder is known untouched, as a volume's snapshot does. */
  private void putSnapshotBack() throws Exception {
    shell(
        "rm backup/PG_VERSION; cd a/data; ls | grep -vx PG_VERSION | xargs rm -r; mv ../../backup/* .");
  }

  private void rollBack(byte[] mark) throws Exception {
    putSnapshotBack();
    // A token that was made meanwhile would give the snapshot away.
    keepToken(new String(mark, UTF_8));
  }

  private void shell(String command) throws Exception {
    var shell = new ProcessBuilder("sh", "-ec", command).directory(server.dir.toFile());
    assertThat(shell.start().waitFor()).isZero();
  }

  private void keepToken(String text) {
    Registry registry = site.mesh.registry();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                registry.compareAndSet(
                    TOKEN, registry.get(TOKEN).orElseThrow(), text.getBytes(UTF_8)));
  }

  private Site.Answer read(Connection connection) {
    try (Scope zone = site.enter("app")) {
      List<String> rows = Site.run(connection, "SELECT body FROM notes WHERE id = 1");
      return new Site.Answer(rows, site.zoneLabel());
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private void start(boolean withStandby) throws SQLException {
    if (withStandby) {
      a.standbyNames(List.of("b"));
      b.standbyNames(List.of("a"));
    }
    a.create();
    onA = server.start(a);
    if (withStandby) {
      b.cloneFrom(a.address());
      onB = server.start(b);
    }
    site = new Site(server, "pmesh", PATIENCE);
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3)");
  }

  /** Raises a row, deletes one and adds one. The tests then take these writes away. */
  private void loseWrites() throws SQLException {
    site.write(RAISE, "religion");
    site.write("DELETE FROM notes WHERE id = 3", "location");
    site.write("INSERT INTO notes (id) VALUES (4)", "no_ads");
  }

  private void assertLostRowsKeepTheirLabels() throws SQLException {
    site.reconnect();
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.labelOf("notes", 3)).contains("location");
    assertThat(site.labelOf("notes", 4)).contains("no_ads");
    assertThat(site.ask("matcher", "SELECT count(*) FROM notes").label()).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }

  /** Inserts rows from 100 on, and gives the number acknowledged. */
  private int writeUntilKilled(Child victim) {
    AtomicInteger written = new AtomicInteger();
    CompletableFuture<Void> killer =
        CompletableFuture.runAsync(
            () -> {
              await().atMost(PATIENCE).until(() -> written.get() >= 50);
              victim.kill();
            });
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1_000_000; i = written.incrementAndGet()) {
                site.write("INSERT INTO notes (id) VALUES (" + (100 + i) + ")", category(i));
              }
            })
        .isInstanceOf(SQLException.class);
    killer.join();
    return written.get();
  }

  private void assertExactLabels(int acknowledged) throws SQLException {
    site.reconnect();
    for (int i = 0; i < acknowledged; i++) {
      assertThat(site.ask("app", "SELECT n FROM notes WHERE id = ?", 100 + i))
          .isEqualTo(new Site.Answer(List.of("0"), List.of(category(i))));
    }
  }

  private static String category(int row) {
    return row % 2 == 0 ? "religion" : "clicks";
  }
}
