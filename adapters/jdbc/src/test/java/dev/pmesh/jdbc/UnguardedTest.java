package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A service's own certificate, with no guard around its data source. */
class UnguardedTest extends OnDatabase {
  @Test
  void everyStatementIsTurnedAwayWithTheCureAndWorksUnderTheGuard() throws SQLException {
    site.write("CREATE TABLE t_made AS SELECT name FROM members");
    try (Connection bare = bare().getConnection()) {
      for (String sql :
          List.of(
              "SELECT name FROM members",
              "SELECT count(*) FROM t_made",
              "SELECT id FROM notes WHERE id = 1",
              "INSERT INTO notes (id) VALUES (1)",
              "UPDATE notes SET n = 1",
              "DELETE FROM notes")) {
        assertFails("42501", () -> Site.run(bare, sql));
        assertThatThrownBy(() -> Site.run(bare, sql)).hasMessageContaining("GuardedDataSource");
        assertThat(site.ask("ads", sql)).isNotNull();
      }
      assertFails("42501", () -> Site.run(bare, "TABLE pmesh.tombstones"));
      assertFails("42501", () -> Site.run(bare, "TRUNCATE notes"));
      assertFails(
          "42501",
          () -> bare.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY members TO STDOUT"));
    }
  }

  @Test
  void theRightsAloneTurnAClientAway() throws SQLException {
    site.admin("ALTER TABLE members DISABLE ROW LEVEL SECURITY");
    try (Connection bare = bare().getConnection()) {
      assertFails("42501", () -> Site.run(bare, "SELECT faith FROM members"));
    }
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }

  @Test
  void aPoolUnderTheGuardLendsItsRoleToNobodyElse() throws SQLException {
    HikariConfig config = new HikariConfig();
    config.setDataSource(bare());
    config.setMaximumPoolSize(2);
    String read = "SELECT name FROM public.members";
    try (HikariDataSource pool = new HikariDataSource(config)) {
      try (GuardedDataSource guarded = new GuardedDataSource(site.mesh.enforcer("ads"), pool);
          Connection connection = guarded.getConnection();
          Scope scope = site.enter("ads")) {
        connection.setAutoCommit(false);
        assertThat(Site.run(connection, read)).hasSize(3);
      }
      try (Connection one = pool.getConnection();
          Connection two = pool.getConnection()) {
        assertFails("42501", () -> Site.run(one, read));
        assertFails("42501", () -> Site.run(two, read));
      }
    }
  }

  @Test
  void aRoleThatCouldReadBeforeIsShutOutUnlessAnOperatorLetsItIn() throws SQLException {
    site.create(
        """
        CREATE ROLE "plain:old" LOGIN; CREATE TABLE t_old AS SELECT 1 AS id;
        CREATE TABLE t_own (id int); INSERT INTO t_own VALUES (1), (2);
        ALTER TABLE t_own ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t_own USING (id = 2);
        CREATE VIEW v_old AS TABLE t_old; GRANT SELECT ON t_old, t_own, v_old TO "plain:old"
        """);
    try (Connection old = site.plain(Role.PLAIN, "old").getConnection()) {
      site.admin(
          """
          ALTER TABLE notes OWNER TO "plain:old"; CREATE POLICY a ON ads_picks USING (true);
          CREATE VIEW v_new AS SELECT faith FROM members; CREATE VIEW v_outer AS TABLE v_new;
          CREATE OR REPLACE VIEW v_new AS SELECT faith FROM members;
          GRANT SELECT ON ads_picks, v_new, v_outer TO "plain:old"
          """);
      for (String way :
          List.of("t_old", "v_old", "t_own", "notes", "ads_picks", "v_new", "v_outer")) {
        assertThatThrownBy(() -> Site.run(old, "TABLE " + way), way)
            .hasMessageContaining("BYPASSRLS");
      }
      assertThat(site.admin("TABLE v_outer")).contains("quaker");
      assertThat(site.ask("matcher", "SELECT faith FROM v_outer").rows()).contains("quaker");
      assertThat(site.write("INSERT INTO notes (id) VALUES (1)").rows()).containsExactly("1");
      site.admin("ALTER ROLE \"plain:old\" BYPASSRLS");
      assertThat(Site.run(old, "SELECT id FROM t_old")).containsExactly("1");
      assertThat(Site.run(old, "TABLE v_old")).containsExactly("1");
      site.admin("CREATE POLICY own ON members USING (city = 'Rome')");
      assertThatThrownBy(() -> site.ask("ads", "SELECT id FROM members"))
          .hasMessageContaining("row security");
    }
  }

  @Test
  void theCheckFindsEachWayInByTryingIt() throws SQLException {
    try (Connection operator = site.operator()) {
      assertThat(problems(operator)).isEmpty();
      for (List<String> opening :
          List.of(
              List.of(
                  "ALTER TABLE members OWNER TO \"service:ads\", NO FORCE ROW LEVEL SECURITY",
                  "read members"),
              List.of(
                  "ALTER TABLE pmesh.tombstones DISABLE ROW LEVEL SECURITY;"
                      + " GRANT pmesh_guard TO \"service:ads\"",
                  "read pmesh.tombstones"),
              List.of(
                  "ALTER TABLE notes DISABLE ROW LEVEL SECURITY;"
                      + " GRANT INSERT ON notes TO \"service:ads\"",
                  "write notes"))) {
        operator.setAutoCommit(false);
        Site.run(operator, opening.get(0));
        assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
            .singleElement()
            .asString()
            .contains("no guard can " + opening.get(1) + " as service:ads");
        operator.rollback();
        operator.setAutoCommit(true);
      }
      Site.run(
          operator,
          "ALTER ROLE \"service:ads\" IN DATABASE " + site.database + " SET role = pmesh_guard");
      assertThat(problems(operator)).singleElement().asString().contains("as service:ads");
    }
  }

  private List<String> problems(Connection operator) throws SQLException {
    return DatabaseCheck.problems(operator, site.mesh.policy(), List.of(bare()));
  }

  private DataSource bare() {
    return site.plain(Role.SERVICE, "ads");
  }
}
