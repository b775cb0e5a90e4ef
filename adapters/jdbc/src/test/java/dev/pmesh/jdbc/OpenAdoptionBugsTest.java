package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Open bugs of databases that have no superuser, or tables that clients with no guard use. */
class OpenAdoptionBugsTest extends OnOwnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY;

  private static final String CITY = "SELECT city FROM members WHERE id = 1";

  @Test
  void aGuardsLoginReadsNothingWithoutTheGuard() throws SQLException {
    asSuperuser(
        "CREATE ROLE reader LOGIN PASSWORD '"
            + Server.PASSWORD
            + "'; GRANT SELECT ON members TO reader");
    try (Connection operator = site.operator()) {
      Roles.admitLogin(operator, "reader");
    }
    // It owns nothing, and says only what a guard would say.
    try (Connection reader = server.byPassword(site.database, "reader").getConnection()) {
      assertFails("42501", () -> Site.run(reader, "SELECT faith FROM members"));
      Site.run(reader, "SET pmesh.guard = 'on'");
      ExpectedFailure.of(
          "owner-login-reads-all",
          () -> assertFails("42501", () -> Site.run(reader, "SELECT faith FROM members")));
    }
  }

  @Test
  void oneTablesDumpGivesOldClientsNoErasedMember() throws Exception {
    site.mesh.apply(opening("members", POLICY));
    enrol();
    succeed(manual("Dump one table").replace("notes", "members"));
    erase("1");
    assertThat(unguarded(CITY)).isEmpty();
    succeed(manual("Restore that").replace("notes", "members"));
    ExpectedFailure.of("dump-undoes-erasure", () -> assertThat(unguarded(CITY)).isEmpty());
  }

  @Test
  void restoredRootsKnowOfAnOpenTableBeforeAnyVouch() throws SQLException {
    site.mesh.backUpControl();
    site.mesh.apply(opening("members", Site.POLICY));
    enrol();
    site.mesh.restoreControl(Site.POLICY);
    assertThat(unguarded(CITY)).containsExactly("Oslo");
    var noted = site.mesh.registry().labels(OpenTable.prefixOf(site.database));
    ExpectedFailure.of("open-tables-unfenced", () -> assertThat(noted).isNotEmpty());
  }

  @Test
  void aDumpGetsTheSourcesOfALaterNameThatNothingHasMet() throws Exception {
    assertThat(site.ask("ads", CITY).rows()).containsExactly("Oslo");
    succeed(manual("Dump the database"));
    unguarded("ALTER TABLE members RENAME city TO parish");
    site.mesh.apply(Site.POLICY + "  members.parish: {categories: [religion], absent: true}\n");
    succeed(manual("Restore it"));
    ExpectedFailure.of(
        "unmet-renaming-lost", () -> assertThatThrownBy(() -> site.ask("ads", CITY)));
  }
}
