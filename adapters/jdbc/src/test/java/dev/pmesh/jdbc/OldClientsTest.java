package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Label;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** What gets past the guard in a database of one's own. */
class OldClientsTest extends OnOwnDatabase {
  @Test
  void whatAClientWritesHasTheLabelsThatItCanRead() throws SQLException {
    site.create(
        "CREATE TABLE t_a (id int PRIMARY KEY, body text); CREATE TABLE t_b (LIKE t_a INCLUDING ALL)");
    site.mesh.apply(opening("t_*", Site.POLICY + "  t_a: []\n  t_b: []\n"));
    enrol();
    asSuperuser(
        "CREATE ROLE narrow LOGIN PASSWORD '" + Server.PASSWORD + "'; GRANT ALL ON t_b TO narrow");
    site.write("INSERT INTO notes (id) VALUES (1)", "no_ads");
    unguarded("INSERT INTO t_b VALUES (1, 'earlier'), (2, 'earlier')");
    site.write("INSERT INTO t_a VALUES (1, 'quaker')", "religion");

    unguarded("INSERT INTO t_a (id, body) SELECT 2, body FROM t_a");
    unguarded("INSERT INTO t_b VALUES (3, 'quaker'), (4, 'quaker')");
    unguarded("UPDATE t_b SET body = (SELECT max(body) FROM t_a) WHERE id = 2");

    assertThat(site.labelOf("t_a", 2)).containsExactly("religion");
    for (int id = 2; id <= 4; id++) {
      assertThat(site.labelOf("t_b", id)).containsExactly("religion");
    }
    assertBlocked(() -> site.ask("ads", "TABLE t_b"));
    assertThat(site.ask("ads", "SELECT body FROM t_b WHERE id = 1").rows())
        .containsExactly("earlier");

    site.write("INSERT INTO t_a VALUES (3, 'Oslo')", "location");
    try (Connection narrow = server.byPassword(site.database, "narrow").getConnection()) {
      Site.run(narrow, "INSERT INTO t_b VALUES (5, 'its own')");
    }
    assertThat(site.labelOf("t_b", 5)).containsExactly("religion");
  }

  @Test
  void aServerThatLogsErrorsGetsNoValues() throws SQLException {
    String database = "ALTER DATABASE " + site.database;
    String write = "INSERT INTO notes VALUES (1, 'quaker')";
    asSuperuser(database + " SET log_min_messages = warning");
    assertThatThrownBy(() -> site.write(write, "religion"))
        .hasMessageContaining("log_min_messages is warning");

    asSuperuser(database + " RESET ALL");
    assertThat(site.write(write, "religion").rows()).containsExactly("1");
  }

  @Test
  void aVouchTellsRestoredRootsOfAnOpenTable() throws SQLException {
    site.mesh.backUpControl();
    site.mesh.apply(opening("members", Site.POLICY));
    enrol();
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    site.mesh.restoreControl(Site.POLICY);
    String prefix = OpenTable.prefixOf(site.database);
    assertThat(site.mesh.registry().labels(prefix)).isEmpty();

    site.vouch();
    assertThat(site.mesh.registry().labels(prefix)).containsOnlyKeys(prefix + "members");
    OpenTable noted =
        OpenTable.decode(site.mesh.registry().get(prefix + "members").orElseThrow()).orElseThrow();
    assertThat(noted.objection(site.mesh.policy(), Label.PUBLIC)).isPresent();
  }

  @Test
  void aDumpBringsNoTableBackOpenBeforeItsErasuresAreRepeated() throws Exception {
    String policy =
        "consent: {ads: opt_out}\nsubjects: {members: id}\n"
            + Site.POLICY
            + "  notes: []\n  ads_picks: []\n";
    site.mesh.apply(opening("*", policy).replace("table, purposes: [ads]", "table, carrier: true"));
    enrol();
    succeed(manual("Dump the database"));
    erase("1");
    succeed(manual("Restore it"));
    String names = "SELECT name FROM members";
    assertFails("42501", () -> unguarded(names));
    assertFails("42501", () -> unguarded("TABLE notes"));

    enrol();
    assertThat(unguarded("TABLE notes")).isEmpty();
    assertFails("42501", () -> unguarded(names));
    try (Connection operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("app").gate().policy()).repeat("ops", record -> {});
    }
    enrol();
    assertThat(unguarded(names)).containsOnly("Bo", "Cy");
  }

  @Test
  void aTableOfMembersIsNotOpenToASinkThatNeedsTheirConsent() throws SQLException {
    String policy = "consent: {matchmaking: opt_out}\nsubjects: {members: %s}\n" + Site.POLICY;
    site.mesh.apply(opening("members", policy.formatted("none")));
    enrol();
    assertThat(unguarded("TABLE members")).hasSize(3);

    site.mesh.apply(opening("members", policy.formatted("id")));
    enrol();
    assertFails("42501", () -> unguarded("TABLE members"));
  }

  @Test
  void aTableThatIsRestoredWhereItStandsCountsAsRestored() throws Exception {
    site.mesh.apply(opening("notes", Site.POLICY + "  notes: []\n"));
    site.admin("CREATE VIEW noted AS SELECT id FROM notes");
    enrol();
    site.write("INSERT INTO notes VALUES (1, 'quaker')");
    succeed(manual("Dump one table"));
    site.write("UPDATE notes SET n = 1 WHERE id = 1", "religion");
    site.write("DELETE FROM notes WHERE id = 1");
    site.write("INSERT INTO notes VALUES (2, 'hello')");
    String read = "SELECT body FROM notes WHERE id = 2";
    assertThat(site.ask("ads", read).rows()).containsExactly("hello");

    assertThat(shell(manual("Restore that")).output()).contains("cannot drop table");

    assertThatThrownBy(() -> site.ask("ads", read)).hasMessageContaining("not enrolled");
    enrol();
    assertBlocked(() -> site.ask("ads", read));
    assertThat(site.ask("matcher", "SELECT id FROM noted").rows()).containsOnly("1", "2");
  }

  @Test
  void aTableIsRestoredWithItsForeignKey() throws Exception {
    site.admin("ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES members ON DELETE CASCADE");
    site.mesh.apply(Site.POLICY + "  notes: []\n");
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    succeed(manual("Dump one table"));
    succeed(manual("Restore that"));
    enrol();

    site.write("DELETE FROM members WHERE id = 1");
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("2");
  }

  @Test
  void aTableThatWaitsToBeClosedTakesWhatItHasAndBlocksNothing() throws SQLException {
    String policy = Site.POLICY + "  notes: []\n  t_a: []\n";
    site.create("CREATE TABLE t_a (id int)");
    site.mesh.apply(opening("*", policy).replace("table, purposes: [ads]", "table, carrier: true"));
    enrol();
    site.write("INSERT INTO t_a VALUES (1)", "location");
    unguarded("INSERT INTO notes (id) VALUES (1)");

    site.mesh.apply(policy);
    site.write("INSERT INTO notes (id) VALUES (2)", "location");
    String rises = "INSERT INTO notes (id) VALUES (3)";
    assertFails("55000", () -> site.write(rises, "religion"));
    assertThat(unguarded("SELECT id FROM notes")).containsOnly("1", "2");

    enrol();
    assertThat(site.write(rises, "religion").rows()).containsExactly("1");
  }

  @Test
  void theMarkForOtherMembersDataStaysWithItsRow() throws SQLException {
    String policy =
        "consent: {ads: opt_out}\nsubjects: {members: id, notes: id}\n"
            + Site.POLICY
            + "  notes: []\n";
    site.mesh.apply(opening("notes", policy));
    enrol();
    site.write("INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1");
    unguarded("INSERT INTO notes VALUES (3, 'his own')");
    site.mesh.withdraw(1, "ads");

    assertThat(site.ask("ads", "SELECT body FROM notes").rows()).containsExactly("his own");
  }
}
