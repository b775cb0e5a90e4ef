package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.AutoSave;

/** An absent key, a timeout and a write that did not stand can each tell a secret. */
class IndirectLabelsTest extends OnDatabase {
  @BeforeEach
  void fill() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE notes SET id = (SELECT 10 + (faith = 'quaker')::int FROM members WHERE id = 1) WHERE id = 1",
        "UPDATE notes SET id = 10 WHERE id = 1 AND (SELECT faith <> 'quaker' FROM members WHERE id = 1)",
        "INSERT INTO notes (id, n) VALUES (2, 10) ON CONFLICT (id) DO UPDATE SET id = excluded.n WHERE notes.n = 0",
        "UPDATE notes SET id = 10 + n WHERE id = 2",
        "UPDATE notes SET id = 10 WHERE id = 2 AND n = 0",
        "INSERT INTO notes (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 10 + notes.n"
      })
  void secretMoveOfARowLabelsTheKeysThatItDidNotChoose(String move) throws SQLException {
    site.write("INSERT INTO notes (id, n) VALUES (2, 1)", "religion");
    site.write(move);
    assertThat(site.labelOf("notes", 10)).contains("religion");
  }

  @Test
  void moveThatReadsNoSecretLeavesOtherKeysOpen() throws SQLException {
    site.write("INSERT INTO notes (id, n) VALUES (2, 1)", "religion");
    site.write("UPDATE notes SET id = 5 + n WHERE id = 1");
    site.write("UPDATE notes SET id = 2, body = 'all columns' WHERE id = 2", "religion");
    site.write(
        "INSERT INTO notes (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = excluded.n");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id IN (5, 10)").rows())
        .containsExactly("5");
  }

  @Test
  void keyThatIsSetToItselfIsNoMove() throws SQLException {
    site.write("INSERT INTO notes (id, n) VALUES (2, 1)", "religion");
    String versioned = "UPDATE notes SET id = ?, n = n + 1 WHERE id = ? AND n = 1";
    site.ask("app", versioned, 2L, 2L);
    site.write("UPDATE notes SET id = 2, n = 3 WHERE id = 2 AND n = 2");
    site.write(
        "INSERT INTO notes (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = notes.n + 1");
    site.ask("app", "UPDATE notes SET id = ?::bigint WHERE id = ?::bigint AND n = 4", "2", "2");
    site.write("UPDATE notes SET id = CAST('2' AS int8) WHERE id = CAST('2' AS int8) AND n = 4");
    site.write("UPDATE notes SET id = id WHERE id = 2 AND n = 4");
    site.write("UPDATE notes x SET id = x.id WHERE id = 2 AND n = 4");
    assertThat(site.admin("SELECT n FROM notes WHERE id = 2")).containsExactly("4");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id IN (1, 10)").rows())
        .containsExactly("1");
    site.ask("app", versioned, 10L, 2L);
    assertThat(site.labelOf("notes", 10)).contains("religion");
  }

  @Test
  void moveByASecretKeyColumnLabelsTheKeysThatItDidNotChoose() throws SQLException {
    site.create("CREATE TABLE t_seats (id int, faith text, PRIMARY KEY (id, faith))");
    site.write("INSERT INTO t_seats VALUES (1, 'quaker')");
    site.mesh.apply(Site.POLICY + "  t_seats: []\n  t_seats.faith: [religion]\n");
    site.write("UPDATE t_seats SET id = id + 1 WHERE id = 1");
    assertThat(site.labelOf("t_seats", 20)).isEmpty();
    site.write("UPDATE t_seats SET id = CASE faith WHEN 'quaker' THEN 10 ELSE 20 END WHERE id = 2");
    assertThat(site.labelOf("t_seats", 20)).contains("religion");
  }

  @Test
  void batchWithControlsIsWholeUnderTheDriversSavepoints() throws SQLException {
    String insert = "INSERT INTO ads_picks (id) VALUES ";
    try (GuardedDataSource source = autosaving(false);
        Scope zone = site.enter("app");
        Connection app = source.getConnection();
        Statement batch = app.createStatement()) {
      app.setAutoCommit(false);
      for (String entry : List.of(insert + "(1)", insert + "(1)", "COMMIT")) {
        batch.addBatch(entry);
      }
      assertFails("23505", batch::executeBatch);
      assertFails("25P02", app::commit);
      for (String entry : List.of(insert + "(2)", "SAVEPOINT a", insert + "(3)")) {
        batch.addBatch(entry);
      }
      batch.executeBatch();
      Site.run(app, "ROLLBACK TO a");
      app.commit();
    }
    assertThat(site.admin("SELECT id FROM ads_picks")).containsExactly("2");
  }

  @Test
  void timeoutBehindASecretLockHasItsLabel() throws SQLException {
    String update = "UPDATE notes SET n = 1 WHERE id = 1";
    site.connection("app").setAutoCommit(false);
    site.write("SELECT id FROM notes WHERE id = 1 FOR UPDATE");
    assertThat(labelOfTimeout("ads", update)).isEmpty();
    site.write("SELECT id FROM notes WHERE id = 1 FOR UPDATE", "religion");
    assertThat(labelOfTimeout("matcher", update)).contains("religion");
    assertWithheld(() -> labelOfTimeout("ads", update));
  }

  @Test
  void timeoutOfAQueryHasTheLabelOfTheRowsThatSlowedIt() throws SQLException {
    site.write("UPDATE notes SET n = 100000 WHERE id = 1", "religion");
    String slow =
        "SELECT count(*) FROM notes, generate_series(1, n) a, generate_series(1, n) b WHERE id = 1";
    assertThat(labelOfTimeout("matcher", slow)).contains("religion");
  }

  @Test
  void requestToRunAgainHasTheLabelThatRose() throws Exception {
    site.create("CREATE TABLE t_log (id bigint)");
    Connection matcher = site.connection("matcher");
    matcher.setAutoCommit(false);
    site.ask("matcher", "SELECT count(*) FROM ads_picks");
    Future<List<String>> copy;
    try (Connection holder = site.lock("LOCK t_log IN SHARE MODE")) {
      copy =
          site.waiting(
              () -> {
                try (Scope zone = site.enter("matcher")) {
                  assertFails(
                      "40001", () -> Site.run(matcher, "INSERT INTO t_log SELECT id FROM notes"));
                  return site.zoneLabel();
                }
              });
      site.write("UPDATE notes SET n = 1 WHERE id = 1", "religion");
    }
    assertThat(copy.get()).contains("religion");
  }

  @Test
  void secretRollbackLabelsItsRowsThoughTheConnectionBreaks() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (2)");
    try (BrokenRollback broken = new BrokenRollback(site)) {
      broken.holder.rollback();
      assertLabelled("notes", broken);
    }
    assertThat(site.labelOf("notes", 2)).isEmpty();
  }

  @Test
  void secretRollbackLabelsItsRowsThoughItsGuardEnds() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (2)");
    try (BrokenRollback broken = new BrokenRollback(site)) {
      site.source("matcher").close();
      assertThat(broken.await()).isEqualTo("08007");
    }
    assertThat(site.admin("SELECT DISTINCT pmesh_label FROM notes")).hasSize(1);
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
    site.write("UPDATE notes SET id = 3 WHERE id = 1");
    assertThat(site.labelOf("notes", 3)).contains("religion");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ALTER TABLE members ADD x int; "})
  void rollbackBehindAMigrationLabelsItsRowsThoughItsGuardEnds(String earlier) throws Exception {
    assertThat(afterRollbackBehind(earlier + "ALTER TABLE ads_picks ADD x int"))
        .contains("location");
    assertThat(site.ask("ads", "SELECT id FROM ads_picks WHERE id = 2").label()).isEmpty();
  }

  @Test
  void commitBehindALockThatStopsARollbacksPledgeLeavesTheSameRows() throws Exception {
    site.write("INSERT INTO ads_picks VALUES (1, '')");
    site.write("INSERT INTO notes (id) VALUES (2)", "location");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    for (boolean locked : List.of(true, false)) {
      try (Scope scope = site.enter("app")) {
        Site.run(app, "UPDATE ads_picks SET body = 'a' WHERE id = 1");
        Site.run(app, "SELECT id FROM notes WHERE id = 2");
        try (Connection holder =
            site.lock(locked ? "LOCK pmesh.tombstones IN SHARE MODE" : "SELECT")) {
          Future<Throwable> commit =
              site.inBackground(
                  () -> {
                    try (Scope same = scope.zone().bind()) {
                      return catchThrowable(app::commit);
                    }
                  });
          // The rollback that follows waits for the same lock.
          String waits =
              "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'pmesh.bury'";
          Site.patiently().until(() -> commit.isDone() || !site.admin(waits).isEmpty());
          holder.rollback();
          Throwable failure = outcome(commit);
          if (locked) {
            assertThat(failure)
                .isInstanceOfSatisfying(
                    SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("55P03"));
          } else {
            assertThat(failure).isNull();
          }
        }
      }
      assertThat(site.admin("SELECT body FROM ads_picks")).containsExactly(locked ? "" : "a");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eitherEndBehindThatLockLeavesTheSameRowAndLabelIfItsGuardEnds(boolean commits)
      throws Exception {
    site.write("INSERT INTO ads_picks VALUES (1, 'before')");
    site.write("INSERT INTO notes (id) VALUES (2)", "location");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    Connection lock;
    Future<Throwable> end;
    try (Scope scope = site.enter("app")) {
      Site.run(app, "UPDATE ads_picks SET body = 'after' WHERE id = 1");
      Site.run(app, "SELECT id FROM notes WHERE id = 2");
      lock = site.lock("LOCK pmesh.tombstones IN SHARE MODE");
      end =
          site.inBackground(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  return catchThrowable(commits ? app::commit : app::rollback);
                }
              });
    }
    try (Connection holder = lock) {
      String waiters =
          " FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = current_database()";
      Site.patiently()
          .until(
              () ->
                  end.isDone()
                      || !site.admin("SELECT 1" + waiters + " AND query ~ 'pmesh.bury'").isEmpty());
      site.source("app").close();
      Site.patiently()
          .until(
              () ->
                  site.admin("SELECT pg_terminate_backend(pid)" + waiters).isEmpty()
                      && end.isDone());
      assertThat(outcome(end)).isInstanceOf(SQLException.class);
      var seen = site.ask("ads", "SELECT body FROM ads_picks WHERE id = 1");
      assertThat(seen.rows()).containsExactly("before");
      assertThat(seen.label()).isEmpty();
    }
  }

  /** The label of a row whose rollback a location chose, if the guard ends before the lock does. */
  private List<String> afterRollbackBehind(String migration) throws Exception {
    site.write("INSERT INTO ads_picks VALUES (1, ''), (2, '')");
    site.write("INSERT INTO notes (id) VALUES (2)", "location");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    Future<Connection> lock;
    Future<String> rollback;
    try (Scope scope = site.enter("app")) {
      Site.run(app, "UPDATE ads_picks SET body = 'a' WHERE id = 1");
      Site.run(app, "SELECT id FROM notes WHERE id = 2");
      lock = site.waiting(() -> site.lock(migration));
      rollback =
          site.inBackground(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  return catchThrowableOfType(SQLException.class, app::rollback).getSQLState();
                }
              });
    }
    try (Connection holder = outcome(lock)) {
      site.source("app").close();
      String end = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted";
      Site.patiently().until(() -> !site.admin(end).isEmpty());
      assertThat(outcome(rollback)).isEqualTo("08007");
    }
    return site.ask("ads", "SELECT id FROM ads_picks WHERE id = 1").label();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "id, k"})
  void keysHaveTheLabelOfARollbackThatStillWaitsForTheirRows(String key) throws Exception {
    site.create("CREATE TABLE t_a (id int, k text, n int, PRIMARY KEY (" + key + "))");
    site.write("INSERT INTO t_a VALUES (1, 'a', 0), (2, 'a', 0), (4, 'a', 0)");
    Connection matcher = site.connection("matcher");
    matcher.setAutoCommit(false);
    Future<Connection> lock;
    Future<?> rollback;
    try (Scope scope = site.enter("matcher")) {
      Site.run(matcher, "UPDATE t_a SET n = 1 WHERE id = 1 AND k = 'a'");
      Site.run(matcher, "DELETE FROM t_a WHERE id = 2 AND k = 'a'");
      Site.run(matcher, "INSERT INTO t_a VALUES (3, 'a', 0)");
      Site.run(matcher, "SELECT faith FROM members WHERE id = 1");
      lock = site.waiting(() -> site.lock("LOCK t_a IN SHARE MODE"));
      rollback =
          site.inBackground(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  return Site.run(matcher, "ROLLBACK");
                }
              });
    }
    try (Connection holder = outcome(lock)) {
      for (String id : List.of("= 1", "= 2", "= 3", "IN (1, 4)", "BETWEEN 3 AND 4")) {
        assertThat(site.write("SELECT n FROM t_a WHERE k = 'a' AND id " + id).label())
            .as(id)
            .contains("religion");
      }
      assertThat(site.ask("ads", "SELECT n FROM t_a WHERE id = 4").rows()).containsExactly("0");
    }
    outcome(rollback);
    assertThat(site.admin("SELECT slot FROM pmesh.tombstones WHERE tbl > 0")).containsExactly("3");
    assertThat(site.labelOf("t_a", 2)).contains("religion");
  }

  /** Outside a zone, the thread would take the future's label into its next one. */
  @CanIgnoreReturnValue
  private <T> T outcome(Future<T> future) throws Exception {
    try (Scope zone = site.enter("matcher")) {
      return future.get();
    }
  }

  @Test
  void conflictHasWhatTheLocksHolderReadAfterLocking() throws SQLException {
    site.connection("app").setAutoCommit(false);
    site.write("SELECT id FROM notes WHERE id = 1 FOR UPDATE");
    site.write("SELECT faith FROM members WHERE id = 1");
    try (Scope zone = site.enter("matcher")) {
      String lock = "SELECT id FROM notes WHERE id = 1 FOR UPDATE NOWAIT";
      assertFails("55P03", () -> Site.run(site.connection("matcher"), lock));
      assertThat(site.zoneLabel()).contains("religion");
    }
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("1");
  }

  @Test
  void tableThatIsRenamedMeanwhileTakesTheLabelInPlaceOfItsRows() throws Exception {
    try (BrokenRollback broken = new BrokenRollback(site)) {
      Site.run(broken.holder, "ALTER TABLE notes RENAME TO t_notes");
      broken.holder.commit();
      assertLabelled("t_notes", broken);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "COMMIT"})
  void endThatFindsItsConnectionBrokenLabelsTheRows(String end) throws SQLException {
    Connection matcher = site.connection("matcher");
    matcher.setAutoCommit(false);
    try (Scope zone = site.enter("matcher")) {
      Site.run(matcher, "UPDATE notes SET n = 1 WHERE id = 1");
      Site.run(matcher, "SELECT faith FROM members WHERE id = 1");
      site.admin(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE relation = 'notes'::regclass AND mode = 'RowExclusiveLock'");
      assertThatThrownBy(() -> Site.run(matcher, end)).isInstanceOf(SQLException.class);
    }
    Site.patiently().until(() -> site.labelOf("notes", 1).contains("religion"));
    assertThat(site.admin("SELECT n FROM notes")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedWriteUnderTheDriversSavepointsIsUndoneAlone(boolean cleanUp) throws SQLException {
    site.mesh.apply("combinations:\n  - {all_of: [clicks, location], deny: [ads]}\n" + Site.POLICY);
    site.write("INSERT INTO ads_picks VALUES (1, 'Oslo')", "location");
    try (GuardedDataSource source = autosaving(cleanUp);
        Scope zone = site.enter("app", "clicks");
        Connection app = source.getConnection()) {
      app.setAutoCommit(false);
      Site.run(app, "INSERT INTO ads_picks VALUES (2, 'Rome')");
      // This is blocked only after the server has made it.
      assertBlocked(
          () ->
              Site.run(
                  app,
                  "INSERT INTO ads_picks VALUES (1, 'new') ON CONFLICT (id) DO UPDATE SET body = 'new'"));
      assertFails("23505", () -> Site.run(app, "INSERT INTO notes (id) VALUES (1)"));
      app.commit();
    }
    assertThat(site.admin("SELECT body FROM ads_picks ORDER BY id"))
        .containsExactly("Oslo", "Rome");
  }

  @Test
  void transactionThatTheGuardEndsUnderTheDriversSavepointsLabelsItsRows() throws SQLException {
    try (GuardedDataSource source = autosaving(false);
        Scope zone = site.enter("app");
        Connection app = source.getConnection()) {
      app.setAutoCommit(false);
      Site.run(app, "UPDATE notes SET n = 1 WHERE id = 1");
      Site.run(app, "SELECT faith FROM members WHERE id = 1");
      site.admin("ALTER TABLE ads_picks ALTER body SET DEFAULT ''");
      assertFails("40001", () -> Site.run(app, "SELECT id FROM ads_picks"));
    }
    assertThat(site.admin("SELECT n FROM notes")).containsExactly("0");
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void andKeepsItsConnection(boolean byStatement, boolean cleanUp) throws SQLException {
    try (GuardedDataSource source = autosaving(cleanUp);
        Scope zone = site.enter("app");
        Connection app = source.getConnection()) {
      app.setAutoCommit(byStatement);
      for (String end : List.of("COMMIT", "ROLLBACK")) {
        if (byStatement) {
          Site.run(app, "BEGIN");
        }
        Site.run(app, "UPDATE notes SET n = 1 WHERE id = 1");
        site.admin("ALTER TABLE ads_picks ALTER body SET DEFAULT '" + end + "'");
        assertFails("40001", () -> Site.run(app, "SELECT id FROM ads_picks"));
        // No later part of the transaction may stand without the earlier ones.
        for (int i = 0; i < 2; i++) {
          assertFails("25P02", () -> Site.run(app, "INSERT INTO notes (id) VALUES (2)"));
          assertFails("25P02", () -> Site.run(app, "SELECT id FROM notes"));
        }
        if (end.equals("COMMIT")) {
          assertFails("25P02", () -> Site.run(app, end));
        } else if (byStatement) {
          Site.run(app, end);
        } else {
          app.rollback();
        }
        assertThat(site.admin("SELECT id, n FROM notes")).containsExactly("1|0");
      }
      app.setAutoCommit(true);
      Site.run(app, "UPDATE notes SET n = 2 WHERE id = 1");
    }
    assertThat(site.admin("SELECT id, n FROM notes")).containsExactly("1|2");
  }

  private GuardedDataSource autosaving(boolean cleanUp) {
    PGSimpleDataSource driver = site.plain(Role.SERVICE, "app");
    driver.setAutosave(AutoSave.ALWAYS);
    driver.setCleanupSavepoints(cleanUp);
    return new GuardedDataSource(site.mesh.enforcer("app"), driver);
  }

  /** At once, unless the rollback's error says that the label is yet to come. */
  private void assertLabelled(String table, BrokenRollback broken) throws Exception {
    String state = broken.await();
    assertThat(state).isIn("08006", "08007");
    if (state.equals("08007")) {
      Site.patiently().until(() -> site.labelOf(table, 1).contains("religion"));
    }
    assertThat(site.labelOf(table, 1)).contains("religion");
  }

  private List<String> labelOfTimeout(String service, String sql) throws SQLException {
    try (Scope zone = site.enter(service);
        Statement statement = site.connection(service).createStatement()) {
      statement.setQueryTimeout(1);
      try {
        statement.execute(sql);
      } catch (SQLException e) {
        assertThat(e.getSQLState()).isEqualTo("57014");
        return site.zoneLabel();
      }
      throw new AssertionError("no timeout");
    }
  }
}
