package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Consent filters each scan of a read, whatever is above it. Ann, member 1, has withdrawn. */
class FilteredScansTest extends OnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\n"
          + "subjects: {members: id, t_orders: member, t_cities: none, t_likes: member}\n"
          + Site.POLICY
          + "  t_orders: [clicks]\n  t_cities: [location]\n  t_audience: []\n  t_likes: [clicks]\n";

  private static final String HISTOGRAM =
      "SELECT n, count(*) FROM (SELECT m.id, count(o.id) n FROM members m"
          + " LEFT JOIN t_orders o ON o.member = m.id GROUP BY m.id) q GROUP BY 1 ORDER BY 1";

  private static final List<String> SHAPES =
      List.of(
          HISTOGRAM,
          "SELECT count(*) FROM t_orders WHERE (member, day) IN"
              + " (SELECT member, max(day) FROM t_orders GROUP BY member)",
          "SELECT name FROM members WHERE id = (SELECT member FROM t_orders ORDER BY price DESC LIMIT 1)",
          "SELECT count(*) FROM members WHERE id = ANY"
              + " (SELECT member FROM t_orders GROUP BY 1 HAVING count(member) < 4)",
          "WITH s AS (SELECT member, sum(price) s FROM t_orders GROUP BY 1)"
              + " SELECT member, b.s FROM s a JOIN s b USING (member) ORDER BY 1",
          "SELECT count(*) FROM (SELECT id FROM members EXCEPT SELECT member FROM t_likes) q",
          "SELECT (SELECT count(DISTINCT member) FROM t_orders WHERE member IS NOT NULL)",
          "SELECT id FROM t_orders WHERE price > (SELECT avg(price) FROM t_orders) ORDER BY 1",
          "SELECT DISTINCT ON (member) member, id FROM t_orders ORDER BY member, day",
          "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY member ORDER BY day) r"
              + " FROM t_orders) q WHERE r = 1 ORDER BY 1",
          "WITH d AS (SELECT day, sum(price) s FROM t_orders GROUP BY 1)"
              + " SELECT s - lag(s) OVER (ORDER BY day) FROM d ORDER BY day",
          "SELECT day FROM t_orders GROUP BY 1 HAVING sum(price) < 50 ORDER BY 1",
          "SELECT name FROM members JOIN (SELECT member FROM t_orders ORDER BY price DESC LIMIT 1) q"
              + " ON member = id",
          "SELECT city, count(m.id) FROM t_cities LEFT JOIN members m USING (city) GROUP BY 1 ORDER BY 1",
          "SELECT name FROM members WHERE id * 10 NOT IN (SELECT price FROM t_orders) ORDER BY 1",
          "SELECT day FROM t_orders EXCEPT SELECT day FROM t_orders WHERE price > 25 ORDER BY 1",
          "SELECT (SELECT count(*) FROM members), (SELECT max(price) FROM t_orders)",
          "SELECT count(o.id) FROM generate_series(date '2026-01-01', '2026-01-04', interval '1 day') d"
              + " LEFT JOIN t_orders o ON o.day = d GROUP BY d ORDER BY d");

  @BeforeEach
  void withdraw() throws SQLException {
    site.create(
        """
        CREATE TABLE t_orders (id int PRIMARY KEY, member bigint, price int, day date);
        INSERT INTO t_orders VALUES (1, 1, 900, '2026-01-01'), (2, 1, 30, '2026-01-02'),
          (3, 2, 10, '2026-01-02'), (4, 2, 40, '2026-01-03'), (5, 2, 20, '2026-01-01');
        CREATE TABLE t_cities (city text PRIMARY KEY);
        INSERT INTO t_cities VALUES ('Oslo'), ('Bern');
        CREATE TABLE t_audience (id bigint PRIMARY KEY);
        INSERT INTO t_audience VALUES (1), (3);
        CREATE TABLE t_likes (member bigint PRIMARY KEY, liked bigint,
          half bigint GENERATED ALWAYS AS (member / 2) STORED);
        INSERT INTO t_likes VALUES (2, 1), (3, 2)""");
    site.mesh.apply(POLICY);
    site.mesh.withdraw(1, "ads");
  }

  @Test
  void aReadGivesWhatADatabaseWithoutHerWould() throws SQLException {
    try (Connection without = site.lock("DELETE FROM t_orders WHERE member = 1")) {
      Site.run(without, "DELETE FROM members WHERE id = 1");
      for (String query : SHAPES) {
        assertThat(site.ask("ads", query).rows())
            .as(query)
            .isEqualTo(Site.run(without, query))
            .isNotEqualTo(site.ask("matcher", query).rows());
      }
    }
  }

  @Test
  void soDoesACopy() throws SQLException {
    site.write("CREATE TABLE ads_histogram AS " + HISTOGRAM);
    assertThat(site.ask("ads", "TABLE ads_histogram ORDER BY 1").rows())
        .containsExactly("0|1", "3|1");
  }

  /** Each would take her for one who has ordered nothing. */
  @Test
  void whatCouldNameHerOtherwiseIsBlocked() {
    String noOrders = " WHERE NOT EXISTS (SELECT FROM t_orders WHERE member = a.id)";
    for (String statement :
        List.of(
            "SELECT id FROM t_audience a" + noOrders,
            "SELECT id FROM (VALUES (1), (3)) a (id)" + noOrders,
            "SELECT id FROM unnest(ARRAY[1, 3]) a (id)" + noOrders,
            "SELECT id FROM generate_series(1, 3) a (id)" + noOrders,
            "SELECT 1 EXCEPT SELECT member FROM t_orders",
            "SELECT NOT EXISTS (SELECT FROM t_orders WHERE member = 1)",
            "SELECT NOT EXISTS (SELECT FROM t_orders WHERE member = ANY ('{1}'))",
            "SELECT id FROM t_audience a, LATERAL (SELECT count(*) n FROM t_orders"
                + " WHERE member = a.id) q WHERE n = 0",
            "SELECT id FROM members WHERE id NOT IN (SELECT price FROM t_orders) FOR UPDATE",
            "DELETE FROM members WHERE id = 3 AND id * 10 NOT IN (SELECT price FROM t_orders)")) {
      assertBlocked(() -> site.ask("ads", statement));
    }
  }

  /** Bo likes her, and his row stays when hers go. So do constants, and what is computed. */
  @Test
  void anIdThatIsNotFilteredIsNotMatchedWithOnesThatAre() {
    String orders = " (SELECT member FROM t_orders)";
    String totals = " (SELECT member, count(*) n FROM t_orders GROUP BY 1)";
    String none = "SELECT 1 WHERE NOT EXISTS (SELECT FROM t_orders o WHERE %s)";
    for (String statement :
        List.of(
            "SELECT liked FROM t_likes WHERE liked NOT IN" + orders,
            "SELECT liked FROM t_likes WHERE liked <> ALL" + orders,
            "SELECT liked FROM t_likes WHERE NOT EXISTS (SELECT FROM t_orders o WHERE o.member = liked)",
            "SELECT liked FROM t_likes LEFT JOIN t_orders o ON o.member = liked WHERE o.id IS NULL",
            "SELECT liked FROM t_likes EXCEPT" + orders,
            "SELECT member FROM (SELECT liked AS member FROM t_likes) l LEFT JOIN"
                + (totals + " q USING (member) WHERE n IS NULL"),
            "WITH q AS"
                + totals
                + " SELECT liked, (SELECT max(n) FROM q) FROM t_likes"
                + " WHERE liked NOT IN (SELECT member FROM q)",
            "WITH RECURSIVE q (id, seen) AS (SELECT member, false FROM t_orders UNION"
                + " SELECT m.id, true FROM members m, q WHERE q.id = 1) SELECT NOT EXISTS (SELECT FROM q WHERE seen)",
            "CREATE TABLE ads_new AS SELECT liked FROM t_likes WHERE liked NOT IN" + orders,
            "SELECT 1 NOT IN" + orders,
            "SELECT 1 NOT IN (SELECT o.member FROM members m JOIN t_orders o ON o.member = m.id)",
            "SELECT 1 NOT IN (SELECT * FROM (SELECT id FROM members UNION"
                + orders
                + " ORDER BY 1) q)",
            "SELECT 1 <> (SELECT min(member) FROM t_orders)",
            "SELECT 1 WHERE NOT EXISTS (SELECT FROM t_likes WHERE half = 0)",
            "SELECT id - 1 FROM members WHERE id - 1 NOT IN" + orders,
            "SELECT id FROM (SELECT unnest(ARRAY[1, 3]) id FROM t_cities) a WHERE id NOT IN"
                + orders,
            none.formatted("member + 0 = 1"),
            none.formatted("member BETWEEN 1 AND 1"),
            none.formatted("member = 1 OR member = 7"),
            none.formatted("(member, price) = (1, 30)"),
            none.formatted("to_jsonb(o) ->> 'member' = '1'"))) {
      assertThat(catchThrowable(() -> site.ask("ads", statement)))
          .as(statement)
          .isInstanceOf(BlockedException.class);
    }
  }

  /** Nobody has refused them, so to leave them out would give a wrong answer. */
  @Test
  void soAreRowsOfNoMemberOrOfSeveral() throws SQLException {
    String query = "SELECT (SELECT max(price) FROM t_orders)";
    site.write("INSERT INTO t_orders (id, price) VALUES (6, 50)");
    assertBlocked(() -> site.ask("ads", query));
    site.write("DELETE FROM t_orders WHERE id = 6");
    assertThat(site.ask("ads", query).rows()).containsExactly("40");

    site.write(
        "UPDATE t_orders SET price = (SELECT length(name) FROM members WHERE id = 1) WHERE id = 4");
    assertBlocked(() -> site.ask("ads", query));
  }

  @Test
  void onlyTheWithdrawalOfOneWhoseRowsItCouldReadEndsAnOpenResult() throws SQLException {
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    for (int fetchSize : List.of(0, 1)) {
      site.mesh.grant(2, "ads");
      try (Scope zone = site.enter("ads");
          Statement export = ads.createStatement()) {
        export.setFetchSize(fetchSize);
        ResultSet rows =
            export.executeQuery("SELECT price - (SELECT min(price) FROM t_orders) FROM t_orders");
        assertThat(rows.next()).isTrue();
        site.mesh.withdraw(3 + fetchSize, "ads");
        assertThat(rows.next()).isTrue();
        site.mesh.withdraw(2, "ads");
        assertFails("40001", rows::next);
      }
    }
  }
}
