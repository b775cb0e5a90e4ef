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
    ExpectedFailure.of("skipped-write-unlabelled", hasReligion(site.labelOf("notes", 1)));
  }

  @Test
  void timeoutHasWhatTheLocksHolderLearnedElsewhere() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.connection("app").setAutoCommit(false);
    try (Scope holder = site.enter("app");
        Connection elsewhere = site.source("app").getConnection()) {
      Site.run(site.connection("app"), "SELECT id FROM notes WHERE id = 1 FOR UPDATE");
      Site.run(elsewhere, "SELECT faith FROM members WHERE id = 1");
    }
    try (Scope zone = site.enter("matcher");
        Statement update = site.connection("matcher").createStatement()) {
      update.setQueryTimeout(1);
      assertFails("57014", () -> update.execute("UPDATE notes SET n = 1 WHERE id = 1"));
      ExpectedFailure.of("lock-timeout-unlabelled", hasReligion(site.zoneLabel()));
    }
  }

  @Test
  void gapInASequenceHasTheLabelOfWhoMadeIt() throws SQLException {
    site.create("CREATE TABLE t_visits (id serial PRIMARY KEY, page text)");
    site.write("INSERT INTO t_visits (page) VALUES ('/meeting')", "religion");
    Site.Answer next = site.write("INSERT INTO t_visits (page) VALUES ('/') RETURNING id");
    assertThat(next.rows()).containsExactly("2");
    ExpectedFailure.of("gaps-and-order-unlabelled", hasReligion(next.label()));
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
    ExpectedFailure.of("column-filled-before-enrolment", hasReligion(read.label()));
  }

  private static ExpectedFailure.Assertion hasReligion(List<String> label) {
    return () -> assertThat(label).contains("religion");
  }
}
