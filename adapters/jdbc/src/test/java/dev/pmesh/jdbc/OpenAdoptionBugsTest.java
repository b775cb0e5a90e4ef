package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open bugs of databases that have no superuser, or tables that clients with no guard use. */
class OpenAdoptionBugsTest extends OnOwnDatabase {
  private static final String POLICY =
      "consent: {matchmaking: opt_out}\nsubjects: {members: id}\n" + Site.POLICY;

  private static final String CITY = "SELECT city FROM members WHERE id = 1";

  @Test
  void aDeclarationCoversNoOtherSessionsRewrite() throws SQLException {
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.declare(Map.of("members", Label.PUBLIC));
      unguarded("ALTER TABLE members ALTER city TYPE text USING faith");
      loader.end();
    }
    ExpectedFailure.of(
        "declaration-covers-others", () -> assertThatThrownBy(() -> site.ask("ads", CITY)));
  }

  @Test
  void aColumnWhoseDefaultWasReplacedHasWhatTheFirstOneRead() throws SQLException {
    site.admin(
        """
        CREATE FUNCTION peek() RETURNS text RETURN (SELECT faith FROM members WHERE id = 1);
        INSERT INTO notes (id) VALUES (1); ALTER TABLE notes ADD x text DEFAULT peek();
        ALTER TABLE notes ALTER x SET DEFAULT ''""");
    site.mesh.apply(Site.POLICY + "  notes.x: []\n");
    assertThat(site.admin("SELECT x FROM notes")).containsExactly("quaker");
    ExpectedFailure.of(
        "replaced-default-unseen",
        () -> assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM notes")));
  }

  @Test
  void aGuardsLoginCannotBecomeAnOperator() throws SQLException {
    assertThat(site.ask("ads", CITY).rows()).containsExactly("Oslo");
    try (Connection ads = site.plain(Role.SERVICE, "ads").getConnection()) {
      Site.run(ads, "SET pmesh.operator = on");
      ExpectedFailure.of(
          "owner-login-reads-all",
          () -> assertFails("42501", () -> Site.run(ads, "SELECT faith FROM members")));
    }
  }

  @Test
  void aServerThatLogsErrorsGetsNoValues() throws SQLException {
    asSuperuser(
        "ALTER DATABASE %1$s SET log_min_messages = warning; ALTER DATABASE %1$s SET log_min_error_statement = error"
            .formatted(site.database));
    assertThat(site.problems()).anyMatch(problem -> problem.contains("log can hold values"));
    ExpectedFailure.of(
        "stock-server-logs-values",
        () ->
            assertThatThrownBy(
                () -> site.write("INSERT INTO notes VALUES (1, 'quaker')", "religion")));
  }

  @Test
  void anOldClientsCopyOfARowHasItsLabel() throws SQLException {
    open("notes", Site.POLICY + "  notes: []\n");
    site.write("INSERT INTO notes VALUES (1, 'quaker')", "religion");
    unguarded("INSERT INTO notes (id, body) SELECT 2, body FROM notes");
    ExpectedFailure.of(
        "open-table-copy-drops-label",
        () -> assertThat(site.labelOf("notes", 2)).contains("religion"));
  }

  @Test
  void aWithdrawalReachesOldClients() throws SQLException {
    open("members", Site.POLICY);
    site.mesh.apply(opening("members", POLICY));
    site.mesh.withdraw(1, "matchmaking");
    assertBlocked(() -> site.ask("matcher", CITY));
    ExpectedFailure.of("open-tables-unfenced", () -> assertThat(unguarded(CITY)).isEmpty());
  }

  @Test
  void aDumpGivesOldClientsNoErasedMember() throws Exception {
    open("members", Site.POLICY);
    site.mesh.apply(opening("members", POLICY));
    succeed(manual("Dump the database"));
    erase("1");
    assertThat(unguarded(CITY)).isEmpty();
    succeed(manual("Restore it"));
    ExpectedFailure.of("dump-undoes-erasure", () -> assertThat(unguarded(CITY)).isEmpty());
  }

  @Test
  void aDumpGetsTheSourcesOfALaterNameThatNothingHasMet() throws Exception {
    assertThat(site.ask("ads", CITY).rows()).containsExactly("Oslo");
    succeed(manual("Dump the database"));
    unguarded("ALTER TABLE members RENAME city TO parish");
    site.mesh.apply(Site.POLICY + "  members.parish: [religion]\n");
    succeed(manual("Restore it"));
    ExpectedFailure.of(
        "unmet-renaming-lost", () -> assertThatThrownBy(() -> site.ask("ads", CITY)));
  }

  private void open(String table, String policy) throws SQLException {
    site.mesh.apply(opening(table, policy));
    enrol();
  }
}
