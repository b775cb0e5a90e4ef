package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A column's label counts wherever the column has influence, and on every path to the reader. */
class InfluenceTest extends OnDatabase {
  private static final List<String> QUERIES_ON_FAITH =
      List.of(
          "SELECT id FROM members WHERE faith = 'sikh'",
          "SELECT id FROM members WHERE id = 2 AND faith = 'sikh'",
          "SELECT a.id FROM members a JOIN members b ON a.faith = b.faith ORDER BY 1",
          "SELECT a.id FROM members a JOIN members b USING (id, faith) ORDER BY 1",
          "SELECT count(*) FROM members a NATURAL JOIN members b",
          "SELECT count(*) FROM members GROUP BY faith",
          "SELECT city FROM members GROUP BY city HAVING max(faith) > 'r'",
          "SELECT id FROM members ORDER BY faith LIMIT 1",
          "SELECT rank() OVER (PARTITION BY faith ORDER BY id) FROM members",
          "SELECT CASE WHEN faith IS NULL THEN 0 ELSE 1 END FROM members ORDER BY id",
          "SELECT count(*) FILTER (WHERE faith = 'sikh') FROM members",
          "WITH s AS (SELECT id FROM members WHERE faith = 'sikh') SELECT id FROM s",
          "SELECT count(*) FROM sikhs",
          "SELECT count(*) FROM nested",
          "SELECT id FROM members m WHERE id > (SELECT min(id) FROM members WHERE faith < m.faith)",
          "SELECT id FROM members m WHERE NOT EXISTS (SELECT 1 FROM sikhs WHERE id = m.id) ORDER BY 1",
          "SELECT 9 UNION SELECT id FROM members WHERE faith = 'sikh' ORDER BY 1",
          "SELECT id FROM members EXCEPT SELECT id FROM members WHERE faith = 'sikh' ORDER BY 1");

  @Test
  void thePlansCostsTellOfTheSizeOfEveryColumn() throws SQLException {
    String plain = "EXPLAIN SELECT city FROM members";
    site.admin(
        "INSERT INTO members SELECT n, '', '', '', '-' FROM generate_series(4, 99) n; ANALYZE members");
    var before = site.ask("matcher", plain).rows();
    site.admin("UPDATE members SET faith = repeat('x', 1000); ANALYZE members");
    assertThat(site.ask("matcher", plain).rows()).isNotEqualTo(before);

    assertBlocked(() -> site.ask("ads", plain));
    assertBlocked(() -> site.ask("ads", "EXPLAIN (COSTS OFF, COSTS) SELECT city FROM members"));
    assertThat(site.ask("ads", "EXPLAIN (COSTS OFF) SELECT city FROM members").rows())
        .containsExactly("Seq Scan on members");
  }

  @Test
  void faithBlocksAdsWhereverItActsAndStillReachesMatchmaking() throws SQLException {
    site.admin(
        "CREATE VIEW sikhs AS SELECT id FROM members WHERE faith = 'sikh';"
            + " CREATE VIEW nested AS SELECT id FROM sikhs");
    for (String query : QUERIES_ON_FAITH) {
      Site.Answer allowed = site.ask("matcher", query);
      assertThat(allowed.rows()).as(query).isEqualTo(site.admin(query));
      assertThat(allowed.label()).as(query).containsExactly("profile", "religion");
      assertBlocked(() -> site.ask("ads", query));
    }
    assertThat(site.ask("ads", "SELECT count(*) FROM members WHERE city = 'Oslo'").rows())
        .containsExactly("2");
    assertBlocked(() -> site.ask("ads", "EXPLAIN SELECT id FROM members WHERE faith = 'sikh'"));
    assertThat(site.ask("matcher", "EXPLAIN SELECT id FROM members WHERE faith = 'sikh'").rows())
        .isNotEmpty();
  }

  @Test
  void faithChangesNoRowOfAnAdsTable() throws SQLException {
    site.write("INSERT INTO ads_picks SELECT id, city FROM members");
    String sikhs = "(SELECT id FROM members WHERE faith = 'sikh')";
    assertBlocked(() -> site.write("UPDATE ads_picks SET body = 'x' WHERE id IN " + sikhs));
    assertBlocked(() -> site.write("DELETE FROM ads_picks WHERE id IN " + sikhs));
    assertBlocked(() -> site.write("INSERT INTO ads_picks SELECT id + 9, '' FROM " + sikhs + " s"));
    assertBlocked(() -> site.write("CREATE TABLE ads_copy AS " + sikhs));
    assertBlocked(() -> site.write("INSERT INTO ads_picks VALUES (7, '')", "religion"));
    String merge =
        "MERGE INTO ads_picks p USING members m ON p.id = m.id WHEN MATCHED AND faith = 'sikh' THEN DELETE";
    assertBlocked(() -> site.write(merge));
    assertThat(site.ask("ads", "SELECT body FROM ads_picks ORDER BY id").rows())
        .containsExactly("Oslo", "Rome", "Oslo");
  }

  @Test
  void errorsCarryTheLabelOfWhatTheyMightQuote() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'sikh')", "religion");
    site.create(
        """
        CREATE TABLE t_child (id int PRIMARY KEY, note bigint REFERENCES notes);
        ALTER TABLE members ADD CHECK (name <> '')""");
    for (String failing :
        List.of(
            "SELECT faith::int FROM members",
            "SELECT body::int FROM notes",
            "UPDATE members SET name = '' WHERE id = 2",
            "INSERT INTO notes (id) VALUES (1)",
            "INSERT INTO t_child VALUES (1, 2)")) {
      assertBlocked(() -> site.ask("ads", failing));
      try (var zone = site.enter("matcher")) {
        assertThatThrownBy(() -> Site.run(site.connection("matcher"), failing))
            .isInstanceOf(SQLException.class)
            .hasMessageContaining("ERROR");
        assertThat(site.zoneLabel()).as(failing).contains("religion");
      }
    }
    assertFails("22P02", () -> site.ask("ads", "SELECT city::int FROM members"));
  }

  @Test
  void untraceableStatementsAreRefusedByName() throws SQLException {
    site.create(
        """
        CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS 'SELECT max(faith) FROM members';
        CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.id; END';
        CREATE TABLE t_default (id int PRIMARY KEY, body text DEFAULT peek());
        CREATE TABLE t_hooked (id int PRIMARY KEY);
        CREATE TRIGGER h BEFORE INSERT ON t_hooked FOR EACH ROW EXECUTE FUNCTION hook()""");
    site.admin("CREATE TABLE t_stranger (id int REFERENCES notes ON DELETE CASCADE)");
    assertRefused("SELECT peek()", "peek");
    assertRefused("INSERT INTO t_default (id) VALUES (1)", "function");
    assertRefused("INSERT INTO t_hooked VALUES (1)", "trigger");
    assertRefused("DELETE FROM notes WHERE id = 1", "t_stranger (it is not enrolled");
    assertRefused("SELECT * FROM t_stranger", "not enrolled");
    assertRefused("SELECT * FROM pg_catalog.pg_stats", "pg_stat");
    assertRefused("SELECT * FROM pmesh.tombstones", "not enrolled");
    assertRefused("UPDATE notes SET pmesh_label = '-'", "pmesh_label");
    assertRefused("SELECT 1; SELECT faith FROM members", "more than one");
    assertRefused("SET search_path = public", "SET");
  }

  @Test
  void rowsWithNoLabelAndNoSourceAreBlocked() throws SQLException {
    site.create("CREATE TABLE t_old (id int PRIMARY KEY); INSERT INTO t_old VALUES (1)");
    assertBlocked(() -> site.labelOf("t_old", 1));
    assertBlocked(() -> site.ask("app", "SELECT count(*) FROM t_old"));
    site.mesh.apply(Site.POLICY + "  t_old: [clicks]\n");
    assertThat(site.labelOf("t_old", 1)).containsExactly("clicks");
  }

  private void assertRefused(String sql, String cause) {
    assertThatThrownBy(() -> site.write(sql))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining(cause);
  }
}
