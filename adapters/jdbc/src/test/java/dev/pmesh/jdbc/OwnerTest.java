package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A database as a managed service gives it: an owner with a password, and no superuser. */
@Tag("owner")
@Tag("postgres18")
class OwnerTest extends OnDatabase {
  private static final String CITY = "SELECT city FROM members WHERE id = 1";
  private static final String FAITH = "SELECT faith FROM members WHERE id = 1";

  @Test
  void columnsRowsAndDeletedRowsKeepTheirLabels() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (3)");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    site.write("DELETE FROM notes WHERE id = 3", "religion");
    site.write("CREATE TABLE t_copy AS SELECT faith FROM members");

    assertThat(site.ask("ads", CITY).rows()).containsExactly("Oslo");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).containsExactly("1");
    for (String secret :
        List.of(
            FAITH,
            "SELECT id FROM notes WHERE id = 2",
            "SELECT id FROM notes WHERE id = 3",
            "TABLE t_copy")) {
      assertBlocked(() -> site.ask("ads", secret));
      assertThat(site.ask("matcher", secret).label()).contains("religion");
    }
  }

  @Test
  void theOwnersLoginWithNoGuardIsTurnedAway() throws SQLException {
    site.admin("CREATE VIEW faiths AS SELECT faith FROM members");
    try (Connection bare = site.operator()) {
      for (String sql : List.of(FAITH, "TABLE faiths", "INSERT INTO notes (id) VALUES (1)")) {
        assertThatThrownBy(() -> Site.run(bare, sql)).hasMessageContaining("GuardedDataSource");
      }

      Site.run(bare, "SET pmesh.operator = on");
      assertThat(Site.run(bare, FAITH)).containsExactly("quaker");
      assertThatThrownBy(() -> Site.run(bare, "UPDATE members SET city = faith"))
          .hasMessageContaining("needs a declared label");
    }
  }

  @Test
  void anotherLoginIsGuardedWhileItIsAdmittedAndGainsNoRights() throws SQLException {
    try (Connection superuser = superuser()) {
      Site.run(superuser, "CREATE ROLE \"Web app\" LOGIN PASSWORD '" + Server.PASSWORD + "'");
    }
    site.admin("GRANT SELECT ON members TO \"Web app\"; GRANT ALL ON notes TO \"Web app\"");
    DataSource login = server.byPassword(site.database, "Web app");
    try (Connection operator = site.operator();
        Connection bare = login.getConnection();
        var guarded = new GuardedDataSource(site.mesh.enforcer("ads"), login);
        Scope zone = site.enter("ads")) {
      assertThatThrownBy(guarded::getConnection).hasMessageContaining("--login");
      assertFails("42501", () -> Site.run(bare, "SET LOCAL pmesh.guard = on; " + FAITH));

      Roles.admitLogin(operator, "Web app");
      try (Connection connection = guarded.getConnection()) {
        Site.run(connection, "INSERT INTO notes (id) VALUES (1)");
        assertThat(Site.run(connection, "DELETE FROM notes WHERE id = 1")).containsExactly("1");
        for (int i = 0; i < 12; i++) {
          assertThat(Site.run(connection, CITY)).containsExactly("Oslo");
        }
        assertBlocked(() -> Site.run(connection, FAITH));
        assertFails("42501", () -> Site.run(connection, "DELETE FROM members WHERE id = 1"));
        for (String sql :
            List.of(FAITH, "SET LOCAL pmesh.operator = on; " + FAITH, "TABLE pmesh.tombstones")) {
          assertFails("42501", () -> Site.run(bare, sql));
        }
        assertThat(site.problems()).isEmpty();

        Roles.shutOutLogin(operator, "Web app");
        assertThatThrownBy(() -> Site.run(connection, CITY)).hasMessageContaining("42501");
      }
    }
  }

  @Test
  void aDeclaredMigrationMayRewriteAColumn() throws SQLException {
    OperatorSessions sessions = new OperatorSessions(server.byPassword(site.database, "shop"));
    site.admin("ALTER TABLE members ALTER name TYPE text USING faith");
    try (Connection operator = site.operator();
        Connection migration = sessions.connect()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.declare(Map.of("members", Label.PUBLIC));
      sessions.writeUnder(loader.declaration());
      Site.run(migration, "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES members");
      Site.run(migration, "UPDATE members SET city = city || '!'");
      Site.run(migration, "ALTER TABLE members ALTER city TYPE text USING upper(city)");
      loader.end();
      assertFails("42501", () -> Site.run(migration, "DELETE FROM members"));
    }

    assertThat(site.ask("ads", CITY).rows()).containsExactly("OSLO!");
    assertFails("55000", () -> site.ask("ads", "SELECT name FROM members WHERE id = 1"));
  }

  @Test
  void theDoctorSaysWhatNeedsASuperuserAndOneCanAddIt() throws SQLException {
    try (Connection operator = site.operator();
        Connection superuser = superuser()) {
      assertThat(site.problems()).isEmpty();
      assertThat(String.join("\n", DatabaseCheck.limits(operator)))
          .contains("pg_hba.conf", "event triggers", "a crash or a failover");
      site.admin("ALTER TABLE members NO FORCE ROW LEVEL SECURITY");
      assertThat(site.problems()).singleElement().asString().startsWith("members");

      Enrolment.enrol(superuser, site.database);

      assertThat(site.problems()).isEmpty();
      assertThat(DatabaseCheck.limits(operator))
          .noneMatch(limit -> limit.contains("event triggers"));
    }
    site.create(
        "ALTER TABLE members ALTER city TYPE text USING upper(city); CREATE TABLE t_a (id int)");
    assertThat(site.ask("ads", CITY).rows()).containsExactly("OSLO");
    assertThat(site.ask("ads", "TABLE t_a").rows()).isEmpty();
  }

  private Connection superuser() throws SQLException {
    return server.byCertificate(site.database, Role.OPERATOR, "ops").getConnection();
  }
}
