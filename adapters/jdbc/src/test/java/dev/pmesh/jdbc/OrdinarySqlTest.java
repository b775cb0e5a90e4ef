package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** MERGE, writes inside WITH, partitions, locks that can be seen, timeouts and unique lookups. */
class OrdinarySqlTest extends OnDatabase {
  private static final String NOTES = "SELECT id, body FROM notes ORDER BY 1";

  @Test
  void aMergeGivesItsTableTheLabelOfAllThatItRead() throws SQLException {
    assumeTrue(Integer.parseInt(site.admin("SHOW server_version_num").get(0)) >= 150000);
    String merge =
        """
        MERGE INTO %s n USING members m ON n.id = m.id
        WHEN MATCHED AND m.id = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET body = %s
        WHEN NOT MATCHED THEN INSERT VALUES (id, name)""";
    assertThat(site.ask("ads", merge.formatted("notes", "city")).rows()).containsExactly("3");
    assertThat(site.ask("ads", merge.formatted("notes", "city")).rows()).containsExactly("3");
    assertThat(site.ask("ads", NOTES).rows()).containsExactly("1|Oslo", "2|Rome");

    assertBlocked(() -> site.write(merge.formatted("ads_picks", "faith")));
    assertThat(site.admin("TABLE ads_picks")).isEmpty();
    assertThat(site.write(merge.formatted("notes", "faith")).label()).contains("religion");
    assertThat(site.labelOf("notes", 9)).contains("religion");
  }

  @Test
  void soDoesAWriteInsideWithAndARowThatItMovesKeepsItsLabel() throws SQLException {
    site.create("CREATE TABLE t_old (id bigint PRIMARY KEY, body text)");
    String move =
        """
        WITH gone AS (DELETE FROM notes WHERE id = ? RETURNING id, body),
        kept AS (INSERT INTO t_old TABLE gone RETURNING *) SELECT * FROM kept""";
    site.write("INSERT INTO notes VALUES (1, 'chess')");
    assertThat(site.ask("ads", move, 1).rows()).containsExactly("1|chess");
    assertThat(site.ask("ads", "TABLE t_old").rows()).containsExactly("1|chess");

    site.write("INSERT INTO notes VALUES (2, 'prayer')", "religion");
    assertBlocked(() -> site.ask("ads", move, 2));
    assertThat(site.ask("app", move, 2)).isEqualTo(answer("2|prayer", "religion"));
    assertThat(site.labelOf("t_old", 2)).contains("religion");
    assertThat(site.labelOf("notes", 2)).contains("religion");
  }

  @Test
  void aPartitionedTableHasOneLabelWhichItsPartitionsTakeAlong() throws SQLException {
    site.create(
        """
        CREATE TABLE t_log (id int PRIMARY KEY, body text, faith text) PARTITION BY RANGE (id);
        CREATE TABLE t_log_1 PARTITION OF t_log FOR VALUES FROM (0) TO (10)""");
    site.mesh.apply(Site.POLICY + "  t_log: []\n  t_log.faith: [religion]\n");
    site.write("INSERT INTO t_log (id, body) VALUES (1, 'a'), (2, 'b')");
    site.unseen("CREATE TABLE t_log_2 PARTITION OF t_log FOR VALUES FROM (10) TO (20)");
    assertThat(site.ask("ads", "UPDATE t_log SET id = 12 WHERE id = 2").rows())
        .containsExactly("1");
    assertThat(site.ask("ads", "SELECT id FROM t_log ORDER BY 1").rows())
        .containsExactly("1", "12");
    assertBlocked(() -> site.ask("ads", "SELECT faith FROM t_log"));
    assertFails("42000", () -> site.ask("ads", "SELECT faith FROM t_log_2"));
    assertThat(site.problems()).isEmpty();
    try (Connection operator = site.operator()) {
      assertFails("42501", () -> Site.run(operator, "DELETE FROM t_log_2"));
    }
    assertThat(site.admin("SELECT count(*) FROM pg_policies WHERE tablename ~ '^t_log'"))
        .containsExactly("3");

    site.write("DELETE FROM t_log WHERE id = 12", "location");
    site.create("ALTER TABLE t_log DETACH PARTITION t_log_1");
    assertThat(site.labelOf("t_log", 12)).containsExactly("location");
    assertThat(site.ask("ads", "SELECT body FROM t_log_1")).isEqualTo(answer("a", "location"));
    assertBlocked(() -> site.ask("ads", "SELECT faith FROM t_log_1"));

    site.write("INSERT INTO t_log (id) VALUES (13)");
    site.unseen("ALTER TABLE t_log ALTER body TYPE text USING faith");
    assertFails("55000", () -> site.ask("ads", "SELECT body FROM t_log"));

    site.admin("SELECT pmesh.release('t_log')");
    assertThat(
            site.admin(
                "SELECT relname FROM pg_class c WHERE relname IN ('t_log', 't_log_2')"
                    + " AND (relrowsecurity OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid))"))
        .isEmpty();
  }

  @Test
  void alsoOneThatWasEmptied() throws SQLException {
    site.create(
        """
        CREATE TABLE t_log (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE t_log_1 PARTITION OF t_log DEFAULT""");
    site.write("INSERT INTO t_log VALUES (1)");
    site.write("DELETE FROM t_log", "religion");
    site.create(
        "ALTER TABLE t_log DETACH PARTITION t_log_1; CREATE TABLE t_like (LIKE t_log INCLUDING ALL)");
    assertThat(site.labelOf("t_log_1", 1)).containsExactly("religion");
    assertThat(site.labelOf("t_like", 1)).isEmpty();
  }

  @Test
  void whatSeesTheLocksOfOthersHasTheirLabel() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3)");
    String next = "SELECT id FROM notes WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    String take = "UPDATE notes SET n = 1 WHERE id = (" + next + ") RETURNING id";
    String attempt = "SELECT pg_try_advisory_xact_lock(7)";
    Connection other = site.connection("matcher");
    other.setAutoCommit(false);
    try (Scope zone = site.enter("matcher")) {
      assertThat(Site.run(other, next)).containsExactly("1");
      Site.run(other, "SELECT pg_advisory_xact_lock(7)");
    }
    assertThat(site.ask("ads", take)).isEqualTo(answer("2"));
    assertThat(site.ask("ads", attempt)).isEqualTo(answer("f"));

    // Whether it keeps its locks may now depend on a faith.
    site.ask("matcher", "SELECT faith FROM members WHERE id = 1");
    assertBlocked(() -> site.ask("ads", next));
    assertBlocked(() -> site.ask("ads", attempt));
    assertThat(site.labelOf("notes", 1)).isEmpty();
    site.write("BEGIN");
    assertThat(site.write(take, "clicks").rows()).containsExactly("3");
    site.write("COMMIT");
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @Test
  void aTimeoutCanBeSetForASessionUnlessItCouldTellOfData() throws SQLException {
    String show = "SELECT current_setting('statement_timeout')";
    try (Statement setUp = site.connection("app").createStatement()) {
      setUp.execute("SET statement_timeout TO '5min'");
    }
    assertThat(site.ask("app", show).rows()).containsExactly("5min");
    assertThatThrownBy(() -> site.write("SET statement_timeout = 999999", "religion"))
        .hasMessageContaining("SET LOCAL");
    site.write("BEGIN");
    assertFails("42000", () -> site.write("SET statement_timeout = '7min'"));
    site.write("ROLLBACK");
    site.write("BEGIN");
    site.write("SET LOCAL statement_timeout = '6min'", "religion");
    assertThat(site.write(show)).isEqualTo(answer("6min", "religion"));
    site.write("COMMIT");
    site.write("RESET statement_timeout");
    assertThat(site.write(show)).isEqualTo(answer("0"));
  }

  @Test
  void aLookupByAUniqueColumnHasTheLabelOfTheRowThatItFinds() throws SQLException {
    site.create("ALTER TABLE notes ADD UNIQUE (body)");
    site.write("INSERT INTO notes VALUES (1, 'chess'), (2, 'golf')");
    site.write("UPDATE notes SET body = 'prayer' WHERE id = 2", "religion");
    String query = "SELECT id FROM notes WHERE body = ? AND n = 0";

    assertThat(site.ask("ads", query, "chess")).isEqualTo(answer("1"));
    assertBlocked(() -> site.ask("ads", query, "prayer"));
    assertBlocked(() -> site.ask("ads", query, "golf"));
    site.unseen("ALTER TABLE notes DROP CONSTRAINT notes_body_key");
    assertBlocked(() -> site.ask("ads", query, "chess"));
  }

  private static Site.Answer answer(String row, String... label) {
    return new Site.Answer(List.of(row), List.of(label));
  }
}
