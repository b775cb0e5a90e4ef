package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Futures;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.store.Forwarding;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.AutoSave;

/** A statement tells the server of few members, or of all in few bytes, however many refuse. */
class ManyWithdrawalsTest extends OnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {notes: id}\n" + Site.POLICY;
  private static final String SUM = "SELECT count(*), sum(id) FROM notes WHERE ";

  private int longestList;

  /** Every third member withdraws, and so does the one with the number -3. */
  @BeforeEach
  void withdraw() throws SQLException {
    site.mesh.apply(POLICY);
    site.write("INSERT INTO notes (id) SELECT generate_series(-5, 300)");
    site.mesh
        .chooseAsync(
            IntStream.range(-1, 10_000).mapToObj(n -> Choice.withdraw("" + 3 * n, "ads")).toList())
        .join();
  }

  @Test
  void spansAndArraysGiveTheTotalsOfThoseWhoConsent() throws SQLException {
    try (GuardedDataSource source = watched();
        Connection ads = source.getConnection()) {
      assertTotals(ads, "id BETWEEN ? AND ?", 30, 129, 30, 129);
      assertTotals(ads, "id > 30 AND id < ?", 31, 128, 129L);
      assertTotals(ads, "id BETWEEN ? AND ?", 1, 0, 9, 2);
      Long[] some = LongStream.rangeClosed(10, 40).boxed().toArray(Long[]::new);
      assertTotals(ads, "id = ANY (?)", 10, 40, ads.createArrayOf("bigint", some));
      assertTotals(ads, "id = ANY (?)", 10, 40, (Object) some);
      assertTotals(ads, "id = ANY (?::bigint[])", -4, 6, "{-4,-3,-2,-1,0,1,2,3,4,5,6}");

      assertThat(longestList).isBetween(1, 100);

      assertTotals(ads, "id BETWEEN ? AND ?", -5, 20, -5, 20);
      assertTotals(ads, "id BETWEEN 0 AND ?", 0, 300, Long.MAX_VALUE);
      assertTotals(ads, "id = ANY ('{1, +2, 3, NULL}')", 1, 3);
      assertThat(longestList).isBetween(1, 100);
    }
  }

  /** Members far apart, who are too many for bits to pay. */
  private void withdrawFarApart() {
    site.mesh
        .chooseAsync(
            LongStream.range(1, 5000)
                .mapToObj(n -> Choice.withdraw("" + (n << 32), "ads"))
                .toList())
        .join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQueryOfFewRowsIsToldOnlyOfTheirMembers(boolean autoCommit) throws SQLException {
    withdrawFarApart();
    site.write("UPDATE notes SET n = id / 10");
    try (GuardedDataSource source = watched();
        Connection ads = source.getConnection()) {
      ads.setAutoCommit(autoCommit);
      assertTotals(ads, "n = ?", 50, 59, 5);
      assertTotals(ads, "n IN (SELECT 5 FROM notes WHERE n = 0) AND n < 9", 50, 59);
      assertTotals(ads, "id % 1000 < 7", -5, 6);
      assertThat(longestList).isBetween(1, 1000);

      site.write("INSERT INTO notes (id, n) SELECT generate_series(301, 9000), 99");
      assertTotals(ads, "n = ?", 50, 59, 5);
      assertThat(longestList).isBetween(1, 1000);
      assertTotals(ads, "n < 1000", -5, 9000);
      assertThat(longestList).isGreaterThan(5000);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 1"})
  void membersWhoComeBetweenACensusAndItsQueryAreJudgedToo(boolean autoCommit, int fetchSize)
      throws Exception {
    withdrawFarApart();
    site.write("UPDATE notes SET n = 7 WHERE id IN (1, 2, 3)");
    AtomicBoolean due = new AtomicBoolean(true);
    site.watch(
        "ads",
        text -> {
          if (text.contains("% 3") && due.getAndSet(false)) {
            Futures.getUnchecked(
                site.inBackground(() -> site.write("UPDATE notes SET n = 7 WHERE id IN (8, 9)")));
          }
        });
    Connection ads = site.connection("ads");
    ads.setAutoCommit(autoCommit);
    try (Scope zone = site.enter("ads");
        Statement query = ads.createStatement()) {
      query.setFetchSize(fetchSize);
      String twice = "SELECT id FROM notes WHERE n = 7";
      assertThat(Site.rows(query.executeQuery(twice + " UNION ALL " + twice)))
          .containsExactlyInAnyOrder("1", "2", "8", "1", "2", "8");
    }
    assertThat(due).isFalse();
  }

  /** One write gives a prize to another member, between the two. Member 3 has withdrawn. */
  @ParameterizedTest
  @ValueSource(ints = {4, 3})
  void soAreThoseWhoseRowsInAJoinedTableComeFirst(int winner) throws Exception {
    site.create(
        "CREATE TABLE t_few (id bigint PRIMARY KEY); INSERT INTO t_few VALUES (2), (3), (4)");
    site.mesh.apply(POLICY.replace("{notes:", "{t_few: id, notes:") + "  t_few: [clicks]\n");
    site.write("UPDATE notes SET n = 7 WHERE id = 2");
    site.admin("ANALYZE");
    AtomicBoolean due = new AtomicBoolean(true);
    String move = "UPDATE notes SET n = 7 - n WHERE id IN (2, " + winner + ")";
    site.watch(
        "ads",
        text -> {
          if (text.contains("% 3") && due.getAndSet(false)) {
            Futures.getUnchecked(site.inBackground(() -> site.write(move)));
          }
        });
    assertThat(
            site.ask("ads", "SELECT DISTINCT id FROM notes JOIN t_few USING (id) WHERE n = 7")
                .rows())
        .isEqualTo(winner == 4 ? List.of("4") : List.of());
    assertThat(due).isFalse();
  }

  @Test
  void anErrorOfTheQuerysOwnIsNotTakenForANewcomer() throws SQLException {
    withdrawFarApart();
    assertBlocked(() -> site.ask("ads", SUM + "width_bucket(id, 0, 9, n) = 1"));
    assertTotals(site.connection("ads"), "id % 1000 < 7", -5, 6);
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void aQueryThatFailsAfterItsCensusLeavesItsTransactionAsAnyOtherWould(AutoSave setting)
      throws SQLException {
    PGSimpleDataSource driver = site.plain(Role.SERVICE, "ads");
    driver.setAutosave(setting);
    try (GuardedDataSource source = new GuardedDataSource(site.mesh.enforcer("ads"), driver);
        Connection ads = source.getConnection()) {
      ads.setAutoCommit(false);
      assertTotals(ads, "id % 1000 < 7", -5, 6);
      try (Scope zone = site.enter("ads")) {
        assertBlocked(() -> Site.run(ads, SUM + "id / n = 1"));
      }
      if (setting == AutoSave.NEVER) {
        assertFails("25P02", () -> Site.run(ads, "SELECT 1"));
        ads.rollback();
      }
      assertTotals(ads, "id % 1000 < 7", -5, 6);
    }
  }

  @Test
  void idsThatAreHashedOrPaddedAreCountedToo() throws SQLException {
    site.create(
        """
        CREATE TABLE t_texts (id text PRIMARY KEY, n int);
        INSERT INTO t_texts VALUES ('003', 1), ('004', 1), ('ann', 1), ('bo', 1), ('5', 1), ('7', 2)""");
    site.mesh.apply(POLICY.replace("{notes:", "{t_texts: id, notes:") + "  t_texts: [clicks]\n");
    site.mesh.withdraw("ann", "ads");
    assertThat(site.ask("ads", "SELECT DISTINCT id FROM t_texts WHERE n = 1 ORDER BY 1").rows())
        .containsExactly("004", "5", "bo");
    assertThat(site.ask("ads", "SELECT id FROM t_texts ORDER BY 1 OFFSET 1 FOR SHARE").rows())
        .as("with all choices")
        .containsExactly("5", "7", "bo");
  }

  @Test
  void rowsOfASpanFollowLaterChoices() throws SQLException {
    String query = "SELECT id FROM notes WHERE id BETWEEN 3 AND 8 ORDER BY id";
    try (Scope zone = site.enter("ads");
        Statement statement = site.connection("ads").createStatement()) {
      ResultSet rows = statement.executeQuery(query);
      site.mesh.withdraw(7, "ads");
      assertThat(Site.rows(rows)).containsExactly("4", "5", "8");
    }
    site.mesh.grant(6, "ads");
    assertThat(site.ask("ads", query).rows()).containsExactly("4", "5", "6", "8");
    site.mesh.apply(POLICY.replace("opt_out}", "opt_in}"));
    assertThat(site.ask("ads", query).rows()).containsExactly("6");
  }

  private void assertTotals(Connection ads, String where, long from, long to, Object... values)
      throws SQLException {
    List<Long> ids = LongStream.rangeClosed(from, to).filter(id -> id % 3 != 0).boxed().toList();
    Long sum = ids.stream().reduce(Long::sum).orElse(null);
    try (Scope zone = site.enter("ads")) {
      assertThat(Site.run(ads, SUM + where, values))
          .as(where)
          .containsExactly(ids.size() + "|" + sum);
    }
  }

  private GuardedDataSource watched() {
    DataSource driver = site.plain(Role.SERVICE, "ads");
    return new GuardedDataSource(
        site.mesh.enforcer("ads"),
        Reflection.newProxy(
            DataSource.class,
            (source, getConnection, none) -> watched(driver.getConnection(), Connection.class)));
  }

  private <T> T watched(Object target, Class<T> type) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          if (method.getName().equals("setObject") && arguments[1] instanceof long[] list) {
            longestList = Math.max(longestList, list.length);
          }
          Object result = Forwarding.forward(target, method, arguments);
          return method.getName().equals("prepareStatement")
              ? watched(result, PreparedStatement.class)
              : result;
        });
  }
}
