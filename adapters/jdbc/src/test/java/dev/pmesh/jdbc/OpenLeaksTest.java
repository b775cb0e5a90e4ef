package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs by which something of a secret reaches a read that lacks its label. */
class OpenLeaksTest extends OnDatabase {
  @Test
  void loopOfKeyedDeletesLabelsTheSurvivors() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    try (Scope zone = site.enter("matcher")) {
      Connection matcher = site.connection("matcher");
      for (String id : Site.run(matcher, "SELECT id FROM members WHERE faith <> 'quaker'")) {
        Site.run(matcher, "DELETE FROM notes WHERE id = ?", Long.valueOf(id));
      }
    }
    assertThat(site.labelOf("notes", 2)).contains("religion");
    assertOpen("K19", site.labelOf("notes", 1));
  }

  @Test
  void insertOfKeysThatASecretChoosesLabelsTheOthers() throws SQLException {
    site.write("INSERT INTO notes (id) SELECT id FROM members WHERE faith <> 'quaker'");
    assertThat(site.labelOf("notes", 2)).contains("religion");
    assertOpen("K19", site.labelOf("notes", 1));
  }

  @Test
  void timeoutHasWhatTheLocksHolderReadAfterLocking() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.connection("app").setAutoCommit(false);
    site.write("SELECT id FROM notes WHERE id = 1 FOR UPDATE");
    site.write("SELECT faith FROM members WHERE id = 1");
    try (Scope zone = site.enter("matcher");
        Statement update = site.connection("matcher").createStatement()) {
      update.setQueryTimeout(1);
      assertFails("57014", () -> update.execute("UPDATE notes SET n = 1 WHERE id = 1"));
      assertOpen("K21", site.zoneLabel());
    }
  }

  @Test
  void secretRollbackLabelsItsRowsThoughItsGuardEnds() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)");
    try (BrokenRollback broken = new BrokenRollback(site)) {
      site.source("matcher").close();
      assertThat(broken.await()).isEqualTo("08007");
    }
    assertOpen("K23", site.labelOf("notes", 1));
  }

  @Test
  void gapInASequenceHasTheLabelOfWhoMadeIt() throws SQLException {
    site.create("CREATE TABLE t_visits (id serial PRIMARY KEY, page text)");
    site.write("INSERT INTO t_visits (page) VALUES ('/meeting')", "religion");
    Site.Answer next = site.write("INSERT INTO t_visits (page) VALUES ('/') RETURNING id");
    assertThat(next.rows()).containsExactly("2");
    assertOpen("K22", next.label());
  }

  @Test
  void columnFilledBeforeEnrolmentHasTheLabelOfWhatFilledIt() throws SQLException {
    site.create(
        """
        CREATE FUNCTION peek() RETURNS text RETURN (SELECT faith FROM members WHERE id = 1);
        CREATE TABLE t_old (id int); INSERT INTO t_old VALUES (1);
        ALTER TABLE t_old ADD x text DEFAULT peek(); ALTER TABLE t_old ALTER x DROP DEFAULT""");
    site.mesh.apply(Site.POLICY + "  t_old: [profile]\n");
    Site.Answer read = site.write("SELECT x FROM t_old");
    assertThat(read.rows()).containsExactly("quaker");
    assertOpen("K24", read.label());
  }

  @Test
  void functionIsJudgedAsItWasWhenItFilledAColumn() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.admin(
        """
        SET search_path = public;
        CREATE FUNCTION peek() RETURNS text RETURN (SELECT faith FROM members WHERE id = 1);
        ALTER TABLE notes ADD x text DEFAULT peek(); ALTER TABLE notes ALTER x DROP DEFAULT;
        CREATE OR REPLACE FUNCTION peek() RETURNS text RETURN ''""");
    site.mesh.apply("pure_functions: [peek]\n" + Site.POLICY + "  notes.x: []\n");
    Site.Answer read = site.write("SELECT x FROM notes");
    assertThat(read.rows()).containsExactly("quaker");
    assertOpen("K52", read.label());
  }

  private static void assertOpen(String bug, List<String> label) {
    ExpectedFailure.of(bug, () -> assertThat(label).contains("religion"));
  }
}
