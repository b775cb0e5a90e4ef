package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Tables, columns and databases are told from their namesakes, and keep their rules under new
 * names.
 */
class TableIdentityTest extends OnOwnDatabase {
  @Test
  void aDeclarationIsCheckedAgainstTheTableAndNoServiceOfItsName() throws SQLException {
    site.create("CREATE TABLE app (id int); CREATE TABLE diary (id int)");
    site.mesh.apply(
        Site.POLICY.replace(
            "sources:",
            "  'table:app': {kind: table, purposes: [ads]}\n  'table:diary': {kind: table, carrier: true}\nsources:"));
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      assertFails("42501", () -> loader.declare(Map.of("app", site.mesh.label("religion"))));
      loader.declare(Map.of("diary", site.mesh.label("religion")));
    }
    assertThat(site.labelOf("diary", 1)).containsExactly("religion");
  }

  @Test
  void aColumnThatWaitsForAVouchStillDoesAfterADeclaredRenaming() throws SQLException {
    site.mesh.apply(Site.POLICY + "  members.town: []\n");
    site.admin("ALTER TABLE members ALTER city TYPE text USING city || faith");
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.declare(Map.of("members", Label.PUBLIC));
      Site.run(operator, "ALTER TABLE members RENAME city TO town");
      loader.end();
    }

    assertFails("55000", () -> site.ask("ads", "SELECT town FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }

  @Test
  void aTableKeepsTheSourcesOfTheDatabaseThatItCameFrom() throws Exception {
    site.mesh.apply(
        Site.POLICY + "  notes: []\n  'table:" + site.database + "/notes.body': [religion]\n");
    site.write("INSERT INTO notes VALUES (1, 'quaker')");
    succeed(manual("Dump one table"));
    unguarded("DROP TABLE notes, members, ads_picks; DROP SCHEMA pmesh CASCADE");
    try (Connection operator = site.operator()) {
      Enrolment.enrol(operator, "other");
      succeed(manual("Restore that"));
      Enrolment.enrol(operator, "other");
    }

    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT n FROM notes WHERE id = 1").rows()).containsExactly("0");
  }
}
