package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that fails or is blocked tells of no forbidden column, and leaves no label. */
class FailedWritesTest extends OnDatabase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t_rites ADD on_day date GENERATED ALWAYS AS (make_date(year, 2, day)) STORED",
        "ALTER TABLE t_rites ADD CHECK (make_date(year, 2, day) > '1900-01-01')",
        "CREATE INDEX ON t_rites (make_date(year, 2, day))",
        "CREATE INDEX ON t_rites (id) WHERE make_date(year, 2, day) > '1900-01-01'"
      })
  void anExpressionOfTheTableCanQuoteAColumnThatTheUpdateDoesNotName(String ddl)
      throws SQLException {
    site.create("CREATE TABLE t_rites (id int PRIMARY KEY, year int, day int)");
    site.mesh.apply(Site.POLICY + "  t_rites.year: [religion]\n  t_rites.on_day: []\n");
    site.write("INSERT INTO t_rites VALUES (1, 1987, 1)");
    site.admin(ddl);
    String update = "UPDATE t_rites SET day = ? WHERE id = 1";
    String upsert = "INSERT INTO t_rites (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET day = 30";
    assertBlocked(() -> site.ask("ads", update, 30));
    assertBlocked(() -> site.ask("ads", upsert));
    assertFails("22008", () -> site.ask("matcher", update, 30));
    assertThat(site.ask("ads", update, 2).rows()).containsExactly("1");
  }

  @Test
  void aRowThatIsTooLargeTellsOfTheColumnsThatTheUpdateDoesNotName() throws SQLException {
    site.admin("CREATE INDEX ON members (city, faith)");
    String noise =
        site.admin("SELECT string_agg(md5(n::text), '') FROM generate_series(1, 120) n").get(0);
    String update = "UPDATE members SET city = ? WHERE id = 1";

    assertBlocked(() -> site.ask("ads", update, noise));
    assertFails("54000", () -> site.ask("matcher", update, noise));
    assertThatThrownBy(() -> site.ask("matcher", update, noise))
        .hasMessageContaining("index row size")
        .hasMessageNotContaining("tuple");
  }

  @Test
  void withoutSuchAnExpressionAnErrorHasOnlyTheColumnsThatWereNamed() {
    assertFails("22012", () -> site.ask("ads", "UPDATE members SET name = 1 / (id - id)"));
  }

  @Test
  void aBlockedUpdateDoesNotCloseTheTableToScans() throws SQLException {
    assertBlocked(() -> site.ask("ads", "UPDATE members SET name = '' WHERE faith = 'sikh'"));
    assertThat(site.ask("ads", "SELECT count(*) FROM members").rows()).containsExactly("3");
  }

  @Test
  void aConflictTellsOfAWriteThatIsNotYetCommitted() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.connection("app").setAutoCommit(false);
    site.write("UPDATE notes SET n = 1 WHERE id = 1", "religion");
    String query = "SELECT id FROM notes WHERE id = 1 FOR UPDATE NOWAIT";
    assertWithheld(() -> site.ask("ads", query));
    assertFails("55P03", () -> site.ask("matcher", query));
    String skipping = query.replace("NOWAIT", "SKIP LOCKED");
    assertBlocked(() -> site.ask("ads", skipping));
    assertThat(site.ask("matcher", skipping).rows()).isEmpty();
  }

  @Test
  void aConflictOverARowTellsThatTheRowMatched() throws SQLException {
    String query = "SELECT 1 FROM members WHERE id = 2 AND faith = 'sikh' FOR UPDATE NOWAIT";
    try (Connection holder = site.operator()) {
      holder.setAutoCommit(false);
      Site.run(holder, "SELECT 1 FROM members FOR UPDATE");
      assertBlocked(() -> site.ask("ads", query));
      try (Scope scope = site.enter("matcher")) {
        assertFails("55P03", () -> Site.run(site.connection("matcher"), query));
        assertThat(site.zoneLabel()).contains("religion");
      }
    }
  }

  @Test
  void aTimeoutWhoseLabelIsForbiddenCanBeTriedAgain() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    String click = "INSERT INTO notes (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET n = 1";
    site.ask("ads", click);
    try (Connection index = site.lock("LOCK notes IN SHARE MODE");
        Scope zone = site.enter("ads");
        Statement write = site.connection("ads").createStatement()) {
      write.setQueryTimeout(1);
      site.connection("ads").setAutoCommit(false);
      assertWithheld(() -> write.execute(click));
      site.connection("ads").rollback();
      site.connection("ads").setAutoCommit(true);
    }
    assertThat(site.ask("ads", click).rows()).containsExactly("1");
  }
}
