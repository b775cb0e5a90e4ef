package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A statement that bounds its members tells the server only of those, however many refuse. */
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
      assertThat(longestList).isGreaterThan(10_000);
    }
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
