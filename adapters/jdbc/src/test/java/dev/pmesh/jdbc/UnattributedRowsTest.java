package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows are left out in silence only for their own member's choice. */
class UnattributedRowsTest extends OnDatabase {
  private record Read(List<String> rows, boolean warned) {}

  @BeforeEach
  void list() throws SQLException {
    site.create("CREATE TABLE t_orders (n int PRIMARY KEY, id bigint)");
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {members: id, notes: id, 't_*': id}\n" + Site.POLICY);
  }

  private Read forAds(String sql) throws SQLException {
    try (Scope zone = site.enter("ads");
        Statement query = site.connection("ads").createStatement()) {
      return new Read(
          query.execute(sql)
              ? Site.rows(query.getResultSet())
              : List.of("" + query.getUpdateCount()),
          query.getWarnings() != null);
    }
  }

  private void assertWhole(String sql, String... rows) throws SQLException {
    assertThat(forAds(sql)).as(sql).isEqualTo(new Read(List.of(rows), false));
  }

  private void assertPartial(String sql, String... rows) throws SQLException {
    assertThat(forAds(sql)).as(sql).isEqualTo(new Read(List.of(rows), true));
  }

  private List<String> omissions() {
    return site.mesh.audit().stream()
        .filter(event -> event.kind() == AuditEvent.Kind.OMISSION)
        .map(AuditEvent::source)
        .toList();
  }

  @Test
  void aCopyThatMixesMembersIsWholeUntilOneWithdrawsAndIsThenBlocked() throws SQLException {
    List<String> values =
        List.of(
            "ntile(2) OVER (ORDER BY name)",
            "lag(name) OVER (ORDER BY id)",
            "id - (SELECT avg(id) FROM members)");
    for (int i = 0; i < values.size(); i++) {
      site.write("CREATE TABLE t_%d AS SELECT id, %s v FROM members".formatted(i, values.get(i)));
      assertWhole("SELECT count(*) FROM t_" + i, "3");
      assertWhole("SELECT id FROM t_" + i + " WHERE id = 2", "2");
      assertWhole("SELECT max(name) FROM members JOIN t_" + i + " USING (id)", "Cy");
      assertWhole("SELECT count(t.id) FROM members m LEFT JOIN t_" + i + " t ON t.id = m.id", "3");
    }
    assertWhole("INSERT INTO ads_picks SELECT id, v FROM t_1", "3");

    site.mesh.withdraw(1, "ads");

    assertBlocked(() -> forAds("SELECT count(*) FROM t_0"));
    assertBlocked(() -> forAds("SELECT v FROM t_1 WHERE id = 2"));
    assertWhole("SELECT count(*) FROM members", "2");
    assertThat(site.ask("matcher", "TABLE t_1").rows()).hasSize(3);
  }

  @Test
  void anOpenResultOfSuchRowsEndsAtAnErasure() throws SQLException {
    site.write("CREATE TABLE t_0 AS SELECT id, lag(name) OVER (ORDER BY id) v FROM members");
    try (Scope zone = site.enter("ads");
        Statement query = site.connection("ads").createStatement();
        ResultSet rows = query.executeQuery("SELECT v FROM t_0 ORDER BY id")) {
      assertThat(rows.next()).isTrue();
      site.mesh.erase("1");
      assertBlocked(rows::next);
    }
    assertBlocked(() -> forAds("SELECT v FROM t_0"));
  }

  @Test
  void singleMarkedRowsAreLeftOutWithAWarningAndARecord() throws SQLException {
    site.write("INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1");
    site.write("INSERT INTO notes (id, body) VALUES (3, 'own')");
    assertWhole("SELECT body FROM notes ORDER BY id", "Ann", "own");
    assertWhole("SELECT body FROM notes WHERE id = 2", "Ann");

    site.mesh.withdraw(1, "ads");

    assertWhole("SELECT body FROM notes WHERE id IN (3, 4)", "own");
    assertThat(omissions()).isEmpty();
    assertPartial("SELECT body FROM notes", "own");
    assertPartial("INSERT INTO ads_picks SELECT id, body FROM notes", "1");
    assertThat(omissions()).containsExactly("notes");
  }

  @Test
  void soAreRowsWithNoMember() throws SQLException {
    site.write("INSERT INTO t_orders VALUES (1, 1), (2, 2), (3, NULL)");
    assertWhole("SELECT count(*) FROM t_orders", "3");

    site.mesh.withdraw(1, "ads");

    assertWhole("SELECT n FROM t_orders WHERE n BETWEEN 1 AND 2", "2");
    assertPartial("SELECT n FROM t_orders", "2");
    assertThat(omissions()).containsExactly("t_orders");
  }
}
