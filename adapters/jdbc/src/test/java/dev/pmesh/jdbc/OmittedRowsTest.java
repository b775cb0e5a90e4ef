package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.pmesh.enforcer.BlockedException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leaving rows out must never put others into a result. Member 2 has opted out of ads. */
class OmittedRowsTest extends OnDatabase {
  private static final String MEMBERS_WHERE = "SELECT id FROM members m WHERE ";
  private static final String OWN_NOTE = "FROM notes n WHERE n.id = m.id";

  @BeforeEach
  void fill() throws SQLException {
    site.admin("CREATE VIEW public.v AS SELECT id FROM public.notes");
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "no_ads");
    site.write("INSERT INTO ads_picks (id) VALUES (3)");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
  }

  @Test
  void queryThatAMissingRowCouldTurnAroundIsBlocked() throws SQLException {
    for (String sql :
        List.of(
            MEMBERS_WHERE + "NOT EXISTS (SELECT " + OWN_NOTE + ")",
            MEMBERS_WHERE + "EXISTS (SELECT " + OWN_NOTE + ") IS FALSE",
            MEMBERS_WHERE + "false = EXISTS (SELECT " + OWN_NOTE + ")",
            MEMBERS_WHERE + "CASE WHEN id IN (TABLE v) THEN false ELSE true END",
            MEMBERS_WHERE + "id NOT IN (SELECT id FROM notes)",
            MEMBERS_WHERE + "NOT id IN (TABLE v)",
            MEMBERS_WHERE + "false = id IN (TABLE v)",
            MEMBERS_WHERE + "true IS DISTINCT FROM id IN (TABLE v)",
            MEMBERS_WHERE + "true IS DISTINCT FROM id = ANY (TABLE v)",
            MEMBERS_WHERE + "id = ANY (TABLE v) IS NOT TRUE",
            MEMBERS_WHERE + "id <> ALL (TABLE v)",
            MEMBERS_WHERE + "(SELECT n.id " + OWN_NOTE + ") IS NULL",
            MEMBERS_WHERE + "0 IN (SELECT count(*) " + OWN_NOTE + ")",
            MEMBERS_WHERE + "EXISTS (SELECT " + OWN_NOTE + " HAVING count(*) = 0)",
            MEMBERS_WHERE + "id IN (SELECT id FROM notes ORDER BY id DESC LIMIT 1)",
            MEMBERS_WHERE + "id IN (SELECT id FROM notes FETCH FIRST ROW ONLY)",
            "SELECT id, EXISTS (SELECT " + OWN_NOTE + ") FROM members m",
            "SELECT id FROM members m, LATERAL (SELECT count(*) c " + OWN_NOTE + ") l WHERE c = 0",
            "SELECT id FROM (SELECT id, rank() OVER (ORDER BY id DESC) r FROM notes) n WHERE r = 1",
            "SELECT m.id FROM members m LEFT JOIN notes n ON n.id = m.id WHERE n.id IS NULL",
            "SELECT v.id FROM ads_picks a, v RIGHT JOIN members m ON v.id = m.id",
            "SELECT id FROM v FULL JOIN members USING (id)",
            "SELECT m.id FROM members m LEFT JOIN ads_picks a ON m.id IN (TABLE v) WHERE a.id IS NULL",
            "SELECT id FROM members EXCEPT TABLE v",
            "SELECT id FROM members EXCEPT ALL SELECT id FROM members INTERSECT TABLE v",
            "SELECT id FROM (SELECT id FROM members UNION ALL TABLE v) u GROUP BY id HAVING count(*) = 1",
            "SELECT DISTINCT ON (n) id FROM notes ORDER BY n, id DESC",
            "WITH a AS (TABLE v), b AS (TABLE a) " + MEMBERS_WHERE + "id NOT IN (TABLE b)",
            "WITH RECURSIVE a AS ("
                + MEMBERS_WHERE
                + "id NOT IN (TABLE b)), b (id) AS (TABLE v) TABLE a")) {
      assertThatThrownBy(() -> site.ask("ads", sql), sql).isInstanceOf(BlockedException.class);
      assertThat(site.ask("matcher", sql).rows()).as(sql).isNotEmpty();
    }
  }

  @Test
  void otherQueriesLeaveTheRowOut() throws SQLException {
    for (String sql :
        List.of(
            "SELECT count(*) FROM v",
            "SELECT DISTINCT id FROM notes ORDER BY id DESC LIMIT 1",
            "SELECT id FROM notes GROUP BY id HAVING count(*) >= 1",
            "SELECT id FROM members JOIN v USING (id)",
            "SELECT id FROM notes LEFT JOIN ads_picks USING (id)",
            "SELECT v.id FROM v, members RIGHT JOIN ads_picks USING (id)",
            "SELECT id FROM notes WHERE id NOT IN (SELECT id FROM ads_picks)",
            "SELECT m.id FROM members m JOIN ads_picks ON m.id IN (TABLE v)",
            "TABLE v EXCEPT SELECT id FROM ads_picks",
            "SELECT id FROM members INTERSECT TABLE v",
            MEMBERS_WHERE + "id > 0 AND (id = 9 OR EXISTS (SELECT " + OWN_NOTE + "))",
            MEMBERS_WHERE + "id = ANY (TABLE v)",
            "WITH a AS (TABLE v) " + MEMBERS_WHERE + "id IN (TABLE a)")) {
      assertThat(assertDoesNotThrow(() -> site.ask("ads", sql), sql).rows())
          .as(sql)
          .containsExactly("1");
    }
  }

  @Test
  void negationIsAnsweredIfNoRowInItsRangeIsForbidden() throws SQLException {
    String sql = MEMBERS_WHERE + "id = ? AND NOT EXISTS (SELECT FROM notes WHERE id = ?)";
    assertThat(site.ask("ads", sql, 3, 3).rows()).containsExactly("3");
    assertThat(site.ask("ads", sql, 1, 1).rows()).isEmpty();
    assertBlocked(() -> site.ask("ads", sql, 2, 2));
  }

  @Test
  void lockingJoinLocksOnlyItsResultOrIsBlocked() throws SQLException {
    String sql = "SELECT id FROM members JOIN notes USING (id) WHERE %s FOR UPDATE OF members";
    site.connection("ads").setAutoCommit(false);
    assertThat(site.ask("ads", sql.formatted("id IN (1, 3)")).rows()).containsExactly("1");
    assertThat(site.admin("SELECT id FROM members FOR UPDATE SKIP LOCKED"))
        .containsExactly("2", "3");
    assertBlocked(() -> site.ask("ads", sql.formatted("true")));
  }
}
