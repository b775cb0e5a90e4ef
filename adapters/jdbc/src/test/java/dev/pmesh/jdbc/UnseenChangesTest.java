package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations for which no event trigger fires. */
@Tag("postgres18")
class UnseenChangesTest extends OnDatabase {
  private static final String SOURCES = Site.POLICY + "  members.belief: []\n  members.city: []\n";
  private static final String OPEN = "SELECT id FROM ads_picks WHERE id = 1";
  private static final String NAME = "SELECT name FROM members WHERE id = 1";

  @BeforeEach
  void fill() throws SQLException {
    site.mesh.apply(SOURCES);
    site.write("INSERT INTO ads_picks (id) VALUES (1)");
    site.write("INSERT INTO notes (id, n) VALUES (1, 7), (2, 9)");
  }

  @Test
  void aMigrationThatSkipsTriggersIsNoticed() throws Exception {
    site.admin(
        """
        SET session_replication_role = replica; ALTER TABLE notes DISABLE TRIGGER ALL;
        ALTER TABLE members DROP city; ALTER TABLE members RENAME faith TO city""");
    assertBlocked(() -> site.ask("ads", "SELECT city FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
    assertThat(site.problems()).noneMatch(problem -> problem.contains("pmesh_bypass"));
  }

  @Test
  void eventTriggersThatWereSwitchedOffAndOnAreNoticedAndCatchUp() throws Exception {
    site.admin(
        """
        ALTER EVENT TRIGGER pmesh_ddl ENABLE; ALTER EVENT TRIGGER pmesh_drop ENABLE;
        SET session_replication_role = replica;
        ALTER TABLE members DROP city; ALTER TABLE members RENAME faith TO city""");
    assertThat(site.problems()).anyMatch(problem -> problem.contains("session_replication_role"));
    site.create("SELECT");
    assertBlocked(() -> site.ask("ads", "SELECT city FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 2").rows()).hasSize(1);
    assertThat(site.problems()).noneMatch(problem -> problem.contains("session_replication_role"));
  }

  @Test
  void aColumnThatWasRenamedUnseenKeepsItsSources() throws Exception {
    site.unseen("ALTER TABLE members RENAME faith TO belief");
    assertCatchesUp("SELECT belief FROM members WHERE id = 1");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void soIsATable() throws Exception {
    site.mesh.apply(SOURCES + "  t_notes.body: [religion]\n");
    site.unseen("ALTER TABLE notes RENAME TO t_notes");
    assertCatchesUp("SELECT body FROM t_notes WHERE id = 1");
    assertThat(site.ask("ads", "SELECT n FROM t_notes WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aLaterMigrationDoesNotHideAnUnseenRenaming() throws Exception {
    site.unseen("ALTER TABLE members RENAME faith TO belief");
    site.admin("ALTER TABLE members ALTER name SET DEFAULT ''");
    assertBlocked(() -> site.ask("ads", "SELECT belief FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void columnsThatSwappedNamesUnseenKeepTheirSources() throws Exception {
    site.unseen(
        """
        ALTER TABLE members RENAME faith TO x; ALTER TABLE members RENAME city TO faith;
        ALTER TABLE members RENAME x TO city""");

    assertCatchesUp("SELECT city FROM members WHERE id = 1");
    assertThat(site.ask("ads", NAME).rows()).containsExactly("Ann");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER city TYPE text USING faith",
        "ALTER city TYPE text USING faith; ALTER TABLE members DROP faith",
        "ALTER city TYPE text USING query_to_xml('TABLE notes', false, true, '')",
        "DROP city, ADD city text; ALTER TABLE members ALTER city TYPE text USING faith",
        "DROP city, ADD city text DEFAULT 'x'; ALTER TABLE members ALTER city DROP DEFAULT"
      })
  void aColumnThatWasFilledUnseenIsRefusedUntilAnOperatorVouches(String change) throws Exception {
    String city = "SELECT city FROM members WHERE id = 1";
    site.unseen("ALTER TABLE members " + change);

    assertUntraced(city);
    site.create("SELECT");
    assertUntraced(city);
    assertThat(site.ask("ads", NAME).rows()).containsExactly("Ann");
    assertThat(site.problems()).anyMatch(problem -> problem.contains("--column members.city"));

    site.mesh.apply(SOURCES.replace("city: []", "city: [religion]"));
    List<AuditEvent> records = new ArrayList<>();
    try (Connection operator = site.operator()) {
      Vouching.vouchForColumn(operator, "members.city", site.mesh.policy(), "ops", records::add);
    }
    assertThat(records).singleElement().asString().contains("members.city");
    assertBlocked(() -> site.ask("ads", city));
    assertThat(site.ask("app", city).rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER city SET DEFAULT ''", "ADD r float DEFAULT random()"})
  void aLaterMigrationDoesNotHideAnUnseenRefill(String later) throws Exception {
    site.unseen("ALTER TABLE members ALTER city TYPE text USING faith");
    site.admin("ALTER TABLE members " + later);

    assertUntraced("SELECT city FROM members WHERE id = 1");
    assertThat(site.ask("ads", NAME).rows()).containsExactly("Ann");
  }

  @Test
  void aRefillIsAlsoNoticedInATableOfNumbers() throws Exception {
    site.create("CREATE TABLE t_a (id int, a int, b int)");
    site.mesh.apply(SOURCES + "  t_a.a: []\n  t_a.b: [religion]\n");
    site.write("INSERT INTO t_a (id) VALUES (1)");
    site.unseen("ALTER TABLE t_a ALTER a TYPE int USING b");
    assertUntraced("SELECT a FROM t_a");
    assertThat(site.ask("ads", "SELECT id FROM t_a").rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GRANT SELECT (a) ON t_a TO pg_monitor", "SELECT"})
  void andInOneThatHasNoToastTable(String later) throws Exception {
    site.create("CREATE TABLE t_a (id int, b int)");
    site.mesh.apply(SOURCES + "  t_a.a: []\n  t_a.b: [religion]\n");
    site.admin("ALTER TABLE t_a ALTER pmesh_label SET STORAGE PLAIN");
    site.admin("VACUUM FULL t_a");
    site.write("INSERT INTO t_a (id) VALUES (1)");
    site.create("ALTER TABLE t_a ADD a int DEFAULT 0");
    site.create("ALTER TABLE t_a ALTER a DROP DEFAULT");
    assertThat(site.ask("ads", "SELECT a FROM t_a").rows()).containsExactly("0");

    site.unseen("ALTER TABLE t_a ALTER a TYPE int USING b; " + later);
    assertUntraced("SELECT a FROM t_a");
    assertThat(site.ask("ads", "SELECT id FROM t_a").rows()).hasSize(1);
  }

  @Test
  void tombstonesOutliveAKeyThatChangedUnseen() throws Exception {
    site.write("DELETE FROM notes WHERE id = 1", "religion");
    site.closeGuard("app");
    site.unseen("ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (n)");
    assertCatchesUp("SELECT id FROM notes WHERE n = 7");
  }

  @Test
  void aChangeIsNotFollowedInTheMiddleOfTheNext() throws Exception {
    site.unseen("ALTER TABLE members RENAME faith TO belief");
    Future<List<String>> following;
    try (Connection migration = site.lock("LOCK members")) {
      following = site.waiting(() -> site.admin("SELECT pmesh.catch_up('{members}')"));
      assertThat(
              site.admin("SELECT backend_xid FROM pg_stat_activity WHERE wait_event = 'relation'"))
          .containsExactly("null");
    }
    following.get();
    assertCatchesUp("SELECT belief FROM members WHERE id = 1");
  }

  @Test
  void upkeepIsNoChange() throws Exception {
    site.create("CREATE TABLE t_a (id int PRIMARY KEY, a int); CREATE TYPE mood AS ENUM ('calm')");
    for (String table : List.of("t_a", "members")) {
      for (String step :
          List.of(
              "ALTER TABLE %s ADD b int DEFAULT 1, ADD c mood",
              "GRANT SELECT (id) ON %s TO pg_monitor",
              "VACUUM FULL %s",
              "REINDEX TABLE %s",
              "CLUSTER %1$s USING %1$s_pkey",
              "ALTER TABLE %s ALTER b SET NOT NULL",
              "TRUNCATE %s",
              "ALTER TABLE %s ALTER id SET DEFAULT 0")) {
        site.admin(step.formatted(table));
        assertThat(site.admin("SELECT pmesh.changed_unseen('" + table + "')"))
            .as(step)
            .containsExactly("f");
      }
    }
    site.admin("DROP TYPE mood CASCADE");
    assertThat(site.ask("ads", "SELECT id, a FROM t_a").rows()).isEmpty();
    assertThat(site.ask("ads", NAME).rows()).isEmpty();
  }

  private void assertCatchesUp(String forbidden) throws Exception {
    assertBlocked(() -> site.ask("ads", forbidden));
    assertThat(site.ask("ads", OPEN).rows()).hasSize(1);
  }

  private void assertUntraced(String query) {
    assertThatThrownBy(() -> site.ask("app", query))
        .hasMessageContaining("pmesh sql vouch --column");
  }
}
