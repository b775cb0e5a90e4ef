package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.postgres.Binaries;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Rows that come back from a dump are never read under less than they once had. */
class RestoredTablesTest extends OnDatabase {
  private static final String SOURCES =
      Site.POLICY + "  members.belief: []\n  notes: []\n  t_notes: []\n  t_open: []\n";
  private static final String RAISE = "UPDATE notes SET body = 'sikh' WHERE id = 1";
  private static final String NOTE = "SELECT body FROM notes WHERE id = 1";
  private static final String OPEN = "SELECT id FROM t_open WHERE id = 1";

  @TempDir Path dir;

  @BeforeEach
  void fill() throws SQLException {
    site.mesh.apply(SOURCES);
    site.create("CREATE TABLE t_open (id int PRIMARY KEY)");
    site.write("INSERT INTO t_open VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--verbose", "--no-comments"})
  void singleTablesKeepLaterRisesAndTheFormerNamesOfTheirColumns(String option) throws Exception {
    site.admin("ALTER TABLE members RENAME faith TO belief");
    dump(option, "-tnotes", "-tmembers", "-tt_open");
    site.write(RAISE, "religion");
    restore("--clean", "-e");
    site.create("SELECT");

    assertBlocked(() -> site.ask("ads", NOTE));
    assertBlocked(() -> site.ask("ads", "SELECT belief FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void aTableKeepsWhatADeleteHasLeftOnIt() throws Exception {
    site.write("DELETE FROM notes WHERE id IN (SELECT id FROM members WHERE faith <> 'quaker')");
    dump("-tnotes");
    restore("--clean", "-e");
    site.create("SELECT");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes"));
  }

  @Test
  void aTableThatWasSetAsideLendsItsLabelAndAnEmptyNewOneGetsNone() throws Exception {
    site.admin("ALTER TABLE notes DROP CONSTRAINT notes_pkey");
    dump("-tnotes");
    site.write(RAISE, "religion");
    site.admin("ALTER TABLE notes RENAME TO t_notes");
    restore("-e");
    site.create("SELECT");
    assertBlocked(() -> site.ask("ads", NOTE));

    site.create("DROP TABLE notes; CREATE TABLE notes (id int PRIMARY KEY, body text)");
    site.write("INSERT INTO notes VALUES (1, 'chess')");
    assertThat(site.ask("ads", NOTE).rows()).containsExactly("chess");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSchemaKeepsItsLabelsWhetherAGuardComesBeforeItsTablesAreEnrolledOrAfter(boolean before)
      throws Exception {
    site.write("UPDATE notes SET n = 1 WHERE id = 2");
    site.admin("ALTER TABLE members RENAME faith TO belief; ALTER TABLE notes RENAME TO t_notes");
    dump("-npublic");
    site.write(RAISE.replace("notes", "t_notes"), "religion");
    site.admin(
        """
        DROP EVENT TRIGGER pmesh_ddl; DROP EVENT TRIGGER pmesh_drop; DROP SCHEMA pmesh CASCADE;
        DROP TABLE members, t_notes, ads_picks, t_open""");
    restore();
    try (Connection operator = site.operator()) {
      Scripts.install(operator, site.database);
    }
    if (before) {
      assertFails("42000", () -> site.ask("ads", OPEN));
    }
    site.create("SELECT");

    assertBlocked(() -> site.ask("ads", NOTE.replace("notes", "t_notes")));
    assertBlocked(() -> site.ask("ads", "SELECT belief FROM members WHERE id = 1"));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  /** The row rises after the dump, so only the control plane knows of that. */
  @ParameterizedTest
  @CsvSource({"--verbose, 1", "--no-comments, 1", "--verbose, 2"})
  void aTableFromAnotherDatabaseGetsWhatTheControlPlaneKnowsOfIt(String option, int moves)
      throws Exception {
    dump(option, "-tnotes", "-tt_open");
    site.write(RAISE, "religion");
    for (int move = 1; move <= moves; move++) {
      // As after the loss of the whole database, which is then enrolled under another name.
      site.admin(
          """
          DROP EVENT TRIGGER pmesh_ddl; DROP EVENT TRIGGER pmesh_drop; DROP SCHEMA pmesh CASCADE;
          DROP TABLE IF EXISTS members, notes, ads_picks, t_open""");
      restore();
      try (Connection operator = site.operator()) {
        Enrolment.enrol(
            operator, "other" + move, site::operator, site.mesh.registry(), site.mesh.policy());
      }
      dump("-tnotes", "-tt_open");
    }
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void aTableGetsTheLabelOfOneThatTookItsNameAfterTheDump() throws Exception {
    dump();
    site.create("CREATE TABLE t_notes (id int PRIMARY KEY, body text)");
    site.write("INSERT INTO t_notes SELECT id, body FROM notes");
    site.admin("DROP TABLE notes; ALTER TABLE t_notes RENAME TO notes");
    site.write(RAISE, "religion");
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members, notes, ads_picks, t_open");
    restore("-e");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void aTableThatIsMadeLikeAnotherGetsItsLabelOnlyWithItsRows() throws Exception {
    site.write(RAISE, "religion");
    site.create(
        """
        CREATE TABLE t_new (LIKE notes INCLUDING ALL); CREATE TABLE t_notes (LIKE notes INCLUDING ALL);
        INSERT INTO t_notes TABLE notes""");
    site.write("INSERT INTO t_new (id) VALUES (2)");
    assertThat(site.ask("ads", "SELECT id FROM t_new WHERE id = 2").rows()).hasSize(1);
    assertBlocked(() -> site.ask("ads", "SELECT id FROM t_notes WHERE id = 2"));
  }

  @Test
  void enrolmentGivesATableTheCommentAndTheTriggerThatItLacks() throws Exception {
    site.admin("COMMENT ON COLUMN notes.pmesh_label IS NULL; DROP TRIGGER pmesh_bypass ON notes");
    assertThat(site.problems())
        .anyMatch(problem -> problem.matches(".*pmesh_bypass.* on notes,.*"));
    site.create("SELECT");
    assertThat(site.problems()).noneMatch(problem -> problem.contains("pmesh_bypass"));
    assertThat(site.admin("SELECT pmesh.passport('notes') -> 'databases' ->> 0"))
        .containsExactly(site.database);
    site.write(RAISE, "religion");
    site.admin("TRUNCATE notes");
    assertBlocked(() -> site.ask("ads", NOTE));
  }

  @Test
  void aStatedRollbackHasRowsReadUnderTheHighWaterLabelThoughNothingCrashed() throws Exception {
    dump("-tnotes", "--data-only");
    site.write(RAISE, "religion");
    try (Connection operator = site.operator()) {
      Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
    }
    site.admin("TRUNCATE notes");
    restoreRows("-e");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void enrolmentMendsADumpThatLacksTheEventTriggersOrTheGrants(boolean triggers) throws Exception {
    dump(triggers ? new String[] {"-npublic", "-npmesh"} : new String[] {"-x"});
    site.write(RAISE, "religion");
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members, notes, ads_picks, t_open");
    restore();
    if (triggers) {
      assertBlocked(() -> site.ask("ads", NOTE));
    } else {
      assertThatThrownBy(() -> site.ask("ads", OPEN)).isInstanceOf(Exception.class);
    }
    site.create("SELECT");
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.admin("SELECT FROM pg_event_trigger")).hasSize(6);
  }

  @Test
  void aRestoreThatWasCutShortIsNotEnrolled() throws Exception {
    dump();
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members, notes, ads_picks, t_open");
    restore("--section=pre-data", "--section=data");
    assertThatThrownBy(() -> site.create("SELECT")).hasMessageContaining("restore again");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE notes",
        "DELETE FROM notes",
        "DROP TABLE notes; CREATE TABLE notes (id bigint PRIMARY KEY, body text, n int)"
      })
  void rowsThatASuperuserCopiesBackIntoAnEnrolledTableKeepTheirLabels(String emptying)
      throws Exception {
    dump("-tnotes", "--data-only");
    site.write(RAISE, "religion");
    site.create(emptying);
    assertThat(site.ask("app", NOTE).rows()).isEmpty();
    restoreRows("-e", "--disable-triggers");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void soDoThoseThatAServiceHadDeleted() throws Exception {
    dump("-tnotes", "--data-only", "--inserts", "--on-conflict-do-nothing");
    site.write(RAISE, "religion");
    site.write("DELETE FROM notes WHERE id = 1");
    restoreRows("-e");
    assertBlocked(() -> site.ask("ads", NOTE));
    site.write("UPDATE notes SET id = 101 WHERE id = 1");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 101"));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void rowsThatComeBackIntoATableThatWasMadeAnewKeepTheirColumnsFormerNames() throws Exception {
    site.admin("ALTER TABLE members RENAME faith TO belief");
    dump("-tmembers", "--data-only");
    site.create(
        """
        CREATE TABLE t_shape (LIKE members INCLUDING INDEXES); ALTER TABLE t_shape DROP pmesh_label;
        DROP TABLE members; ALTER TABLE t_shape RENAME TO members""");
    restoreRows("-e");
    assertBlocked(() -> site.ask("ads", "SELECT belief FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void rowsFromElsewhereRaiseTheLabelOfScans() throws Exception {
    site.write(RAISE, "religion");
    site.create("CREATE TABLE t_notes (id int PRIMARY KEY, body text)");
    String copy = "INSERT INTO t_notes SELECT id, body, pmesh_label FROM notes WHERE id = ";
    site.admin(copy + 2);
    assertThat(site.ask("ads", "SELECT body FROM t_notes").rows()).hasSize(1);
    site.admin(copy + 1);
    assertBlocked(() -> site.ask("ads", "SELECT body FROM t_notes"));
    assertThat(site.ask("ads", "SELECT id FROM t_notes WHERE id = 2").rows()).hasSize(1);
  }

  @Test
  void aTruncationOnASnapshotFromBeforeARiseMustRunAgain() throws Exception {
    try (Connection operator = site.operator()) {
      operator.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      operator.setAutoCommit(false);
      Site.run(operator, "TABLE notes");
      site.write(RAISE, "religion");
      assertFails("40001", () -> Site.run(operator, "TRUNCATE notes"));
      operator.rollback();
      Site.run(operator, "TRUNCATE notes");
      operator.commit();
    }
    assertBlocked(() -> site.ask("ads", NOTE));
  }

  @Test
  void aTableOfPublicRowsGetsItsTriggersWithNoNewStamp() throws Exception {
    site.admin("DROP TRIGGER pmesh_bypass ON t_open");
    List<String> stamp = site.admin("SELECT pmesh.at(NULL)");
    try (Connection operator = site.operator()) {
      Triggers.complete(operator);
    }
    assertThat(site.admin("SELECT pmesh.at(NULL) WHERE pmesh.is_watched('t_open')"))
        .isEqualTo(stamp);
  }

  @Test
  void enrolmentReplacesATriggerThatMissesUpdates() throws Exception {
    site.admin(
        """
        CREATE OR REPLACE TRIGGER pmesh_bypass AFTER INSERT OR DELETE OR TRUNCATE ON notes
          EXECUTE FUNCTION pmesh.on_bypass();
        ALTER TABLE notes ENABLE ALWAYS TRIGGER pmesh_bypass""");
    assertThat(site.problems()).anyMatch(problem -> problem.contains("pmesh_bypass"));
    site.create("SELECT");
    assertThat(site.problems()).noneMatch(problem -> problem.contains("pmesh_bypass"));
  }

  @Test
  void aTableThatIsOnlyLoadedBesideAnotherOrRefersToItStaysOpen() throws Exception {
    site.create("CREATE TABLE t_notes (id int PRIMARY KEY REFERENCES notes)");
    site.write("DELETE FROM notes WHERE id = 1", "religion");
    site.admin("INSERT INTO t_notes VALUES (2, '-')");
    assertThat(site.ask("ads", "SELECT id FROM t_notes").rows()).hasSize(1);
    dump("-tnotes", "-tt_open", "--data-only");
    site.admin("DELETE FROM t_open; DELETE FROM t_notes; DELETE FROM notes");
    restoreRows("-e", "--single-transaction");
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void aLabelThatAnOperatorGivesARowRaisesTheLabelOfScans() throws Exception {
    String scan = "SELECT body FROM notes";
    assertThat(site.ask("ads", scan).rows()).hasSize(2);
    site.admin(
        "UPDATE notes SET body = 'sikh', pmesh_label = '%s' WHERE id = 1".formatted(religion()));
    assertBlocked(() -> site.ask("ads", scan));
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 2").rows()).hasSize(1);
  }

  @Test
  void aRiseOutlastsARestoreThoughAnOperatorsRowHadTheLabelFirst() throws Exception {
    dump();
    site.admin("INSERT INTO notes (id, pmesh_label) VALUES (3, '%s')".formatted(religion()));
    assertThat(site.labelOf("notes", 3)).containsExactly("religion");
    site.write(RAISE, "religion");
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members, notes, ads_picks, t_open");
    restore("-e");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableThatIsRebuiltUnderAnotherNameKeepsItsColumnsFormerNames(boolean enrolledFirst)
      throws Exception {
    site.admin("ALTER TABLE members RENAME faith TO belief");
    site.mesh.apply(SOURCES + "  t_new: [profile]\n");
    site.admin("CREATE TABLE t_new (LIKE members INCLUDING INDEXES)");
    if (enrolledFirst) {
      site.create("SELECT");
    }
    site.create("INSERT INTO t_new TABLE members");
    site.admin("DROP TABLE members; ALTER TABLE t_new RENAME TO members");
    assertBlocked(() -> site.ask("ads", "SELECT belief FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aTableThatOnlyGuardsFilledNeedsNoSourceAfterARestore() throws Exception {
    site.create("CREATE TABLE t_b (id int PRIMARY KEY)");
    site.write("INSERT INTO t_b VALUES (1)");
    String read = "SELECT id FROM t_b WHERE id = 1";
    assertThat(site.ask("ads", read).rows()).hasSize(1);
    dump("-tt_b");
    restore("--clean", "-e");
    site.create("SELECT");
    Throwable block = catchThrowable(() -> site.ask("ads", read));
    site.mesh.apply(SOURCES + "  t_b: []\n");
    assertThat(site.ask("ads", read).rows()).hasSize(1);
    ExpectedFailure.of("restore-blocks-sourceless-table", () -> assertThat(block).isNull());
  }

  @Test
  void aTableThatGetsItsTriggersHasItsRowsLookedAt() throws Exception {
    site.create("CREATE TABLE t_from (id int PRIMARY KEY); CREATE TABLE t_to (id int PRIMARY KEY)");
    site.write("INSERT INTO t_from VALUES (1)", "religion");
    site.write("INSERT INTO t_to VALUES (2)");
    site.admin("DROP TRIGGER pmesh_bypass_new ON t_to");
    site.admin("INSERT INTO t_to TABLE t_from");
    site.create("SELECT");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM t_to"));
    assertThat(site.ask("ads", "SELECT id FROM t_to WHERE id = 2").rows()).hasSize(1);
  }

  @Test
  void aTransactionThatWritesTwoTablesDoesNotDeadlockWithTheirTriggers() throws Exception {
    site.create("CREATE TABLE t_a (id int PRIMARY KEY)");
    site.create("CREATE TABLE t_b (id int PRIMARY KEY)");
    site.admin("DROP TRIGGER pmesh_bypass ON t_a; DROP TRIGGER pmesh_bypass ON t_b");
    try (Connection writer = site.operator();
        Connection operator = site.operator()) {
      writer.setAutoCommit(false);
      Site.run(writer, "LOCK t_b IN ROW EXCLUSIVE MODE");
      FutureTask<Boolean> watching =
          new FutureTask<>(
              () -> {
                Triggers.complete(operator);
                return true;
              });
      new Thread(watching).start();
      String waits = "SELECT 1 FROM pg_locks WHERE relation = 't_b'::regclass AND NOT granted";
      await()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !Site.run(writer, waits).isEmpty());
      Site.run(writer, "LOCK t_a IN ROW EXCLUSIVE MODE NOWAIT");
      writer.commit();
      assertThat(watching.get()).isTrue();
    }
    assertThat(site.problems()).noneMatch(problem -> problem.contains("pmesh_bypass"));
  }

  @Test
  void enrolmentMendsWhatADumpOfAllDataDoesToItsOwnSchema() throws Exception {
    dump("--data-only", "-npmesh");
    site.write("DELETE FROM notes WHERE id = 1", "religion");
    site.source("app").renewRestoreToken();
    restore();
    String insert = "INSERT INTO notes (id) VALUES (1)";
    assertThatThrownBy(() -> site.write(insert)).hasMessageContaining("pmesh sql enrol");
    site.create("SELECT");
    site.write(insert);
    site.source("app").renewRestoreToken();
    assertThat(site.admin("SELECT pmesh_label FROM notes WHERE id = 1").get(0))
        .contains(religion());
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 2").rows()).hasSize(1);
  }

  @Test
  void anOperatorsInsertReadsNoOtherRow() throws Exception {
    try (Connection operator = site.operator()) {
      Site.declarePublic(operator);
      operator.setAutoCommit(false);
      Site.run(operator, "INSERT INTO notes (id, pmesh_label) VALUES (3, '-')");
      assertThat(Site.run(operator, "SELECT pg_stat_get_xact_tuples_returned('notes'::regclass)"))
          .containsExactly("0");
    }
  }

  @Test
  void aDumpHasTheTriggers() throws Exception {
    dump();
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members, notes, ads_picks, t_open");
    restore("-e");
    site.write(RAISE, "religion");
    site.admin("TRUNCATE notes");
    site.write("INSERT INTO notes (id) VALUES (1)");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void aKeyKeepsItsLabelThroughATruncation() throws Exception {
    site.write(RAISE, "no_ads");
    site.admin("TRUNCATE notes, t_open");
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO t_open VALUES (1)");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  @Test
  void anOperatorsDeleteAndAnAnnouncedLoadLeaveOtherRowsOpen() throws Exception {
    site.write(RAISE, "religion");
    site.admin("DELETE FROM notes WHERE id = 1");
    try (Connection operator = site.operator()) {
      new Loader(operator, site.mesh.enforcer("app")).raise(Map.of("notes", Label.PUBLIC));
      Site.run(operator, "INSERT INTO notes (id, pmesh_label) VALUES (3, '-')");
    }
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id IN (2, 3)").rows()).hasSize(2);
  }

  /** The column was classified only under its later name. */
  @ParameterizedTest
  @CsvSource({
    "RENAME name TO creed, members, creed",
    "RENAME TO \"t_x/y\", t_x/y, name",
  })
  void aDatabaseFromBeforeARenamingGetsTheSourcesOfTheLaterName(
      String renaming, String table, String column) throws Exception {
    dump();
    site.admin("ALTER TABLE members " + renaming);
    site.ask("ads", "SELECT id FROM \"" + table + "\" WHERE id = 1");
    site.mesh.apply(SOURCES + "  members.name: []\n  %s.%s: [religion]\n".formatted(table, column));
    assertBlocked(() -> site.ask("ads", "SELECT %s FROM \"%s\"".formatted(column, table)));
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE notes, ads_picks, t_open, \"" + table + '"');
    restore("-e");
    assertBlocked(() -> site.ask("ads", "SELECT name FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT id FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void soDoesATableThatIsEnrolledAfterTheLossOfTheSchema() throws Exception {
    dump("-tmembers");
    site.admin("ALTER TABLE members RENAME name TO creed");
    enrolWithTheControlPlane();
    site.mesh.apply(SOURCES + "  members.name: []\n  members.creed: [religion]\n");
    enrolWithTheControlPlane();
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members");
    restore();
    enrolWithTheControlPlane();
    assertBlocked(() -> site.ask("ads", "SELECT name FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT id FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aDumpOfAnEarlierReleaseRestoresOverTheDatabase() throws Exception {
    site.admin("DROP SCHEMA pmesh CASCADE; DROP TABLE members, notes, ads_picks, t_open");
    try (Connection operator = site.operator()) {
      EnrolledSampleTest.load("2-of-0.2", operator);
      Site.run(operator, "UPDATE pmesh.state SET name = ?", site.database);
    }
    dump();
    site.create("SELECT");
    site.write(RAISE, "religion");
    assertFails("2BP01", () -> site.admin("DROP SCHEMA pmesh;"));
    restore("--clean", "--if-exists", "-e");
    site.create("SELECT");
    assertBlocked(() -> site.ask("ads", NOTE));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void columnsAreFollowedThoughADumpHasGivenThemOtherNumbers() throws Exception {
    site.admin("ALTER TABLE members DROP name");
    dump();
    restore("--clean", "-e");
    assertThat(site.ask("ads", "SELECT city FROM members WHERE id = 1").rows()).hasSize(1);
    site.admin("ALTER TABLE members DROP city; ALTER TABLE members RENAME faith TO belief");
    assertBlocked(() -> site.ask("ads", "SELECT belief FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT id FROM members WHERE id = 1").rows()).hasSize(1);
  }

  private String religion() {
    return StoredLabel.text(site.mesh.label("religion"));
  }

  private void enrolWithTheControlPlane() throws SQLException {
    try (Connection operator = site.operator()) {
      Enrolment.enrol(
          operator, site.database, site::operator, site.mesh.registry(), site.mesh.policy());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"database", "table", "rows"})
  void erasedMembersStayOutOfReachUntilTheyAreErasedAgain(String part) throws Exception {
    String names = "SELECT name FROM members ORDER BY id";
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + SOURCES);
    dump(part.equals("database") ? "--verbose" : "-tmembers");
    bringBack(part);
    assertThat(site.ask("matcher", names).rows()).containsExactly("Ann", "Bo", "Cy");
    site.mesh.erase(2);
    site.admin("SELECT pmesh.new_epoch()");
    Policy inForce = site.mesh.enforcer("matcher").gate().policy();
    try (Connection operator = site.operator()) {
      new Erasure(operator, inForce).erase("2", "ops", record -> {});
    }
    assertThat(site.ask("matcher", names).rows()).containsExactly("Ann", "Cy");

    bringBack(part);
    assertFails("55000", () -> site.ask("matcher", names));
    assertFails("55000", () -> site.ask("app", "SELECT name FROM members WHERE id = 2"));
    assertThat(site.ask("matcher", OPEN).rows()).hasSize(1);
    try (Connection operator = site.operator()) {
      new Erasure(operator, inForce).repeat("ops", record -> {});
    }
    assertThat(site.ask("matcher", names).rows()).containsExactly("Ann", "Cy");
  }

  private void bringBack(String part) throws Exception {
    if (part.equals("rows")) {
      site.write("DELETE FROM members");
      restoreRows("--data-only", "-e");
    } else {
      restore("--clean", "--if-exists", "-e");
      site.create("SELECT");
    }
  }

  private void dump(String... options) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("-Fc", "-f" + dir.resolve("dump")));
    arguments.addAll(List.of(options));
    run("pg_dump", arguments, "", true);
  }

  /** Without {@code -e}, it may pass over what needs the schema {@code pmesh}. */
  private void restore(String... options) throws IOException, InterruptedException {
    restoreUnder("", options);
  }

  /** Even a declaration that the rows are public lowers nothing. */
  private void restoreRows(String... options) throws Exception {
    try (Connection operator = site.operator()) {
      Site.declarePublic(operator);
      restoreUnder(Declarations.id(operator), options);
    }
  }

  private void restoreUnder(String declaration, String... options)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add(dir.resolve("dump").toString());
    run("pg_restore", arguments, declaration, arguments.contains("-e"));
  }

  private void run(String program, List<String> arguments, String declaration, boolean mustSucceed)
      throws IOException, InterruptedException {
    PGSimpleDataSource source = site.plain(Role.OPERATOR, "ops");
    Credentials keys = server.credentials(Role.OPERATOR, "ops");
    String way =
        "host=127.0.0.1 port=%d user=postgres dbname=%s sslrootcert=%s sslcert=%s sslkey=%s"
            .formatted(
                source.getPortNumbers()[0],
                site.database,
                keys.caFile(),
                keys.certFile(),
                keys.keyFile());
    List<String> command = new ArrayList<>(List.of(Binaries.find().path(program), "-d" + way));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("PGOPTIONS", "-c " + Loader.SETTING + "=" + declaration);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor() == 0 || !mustSucceed).as(output).isTrue();
  }
}
