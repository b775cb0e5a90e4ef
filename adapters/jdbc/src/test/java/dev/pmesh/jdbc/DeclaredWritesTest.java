package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Nothing writes past the guard without a declared label. */
class DeclaredWritesTest extends OnDatabase {
  private static final String COPY = "INSERT INTO notes SELECT id + 10, faith, 0, '-' FROM members";

  private Connection operator;
  private Loader loader;

  @BeforeEach
  void connect() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    operator = site.operator();
    loader = new Loader(operator, site.mesh.enforcer("app"));
  }

  @AfterEach
  void disconnect() throws SQLException {
    operator.close();
  }

  @Test
  void aLoadedRowCostsTheSameHoweverManyTablesWereLoadedBefore() throws SQLException {
    loader.raise(Map.of("notes", Label.PUBLIC));
    String load =
        "INSERT INTO notes (id, pmesh_label) SELECT n, '-' FROM generate_series(%d, %d) n";
    operator.setAutoCommit(false);
    Site.run(operator, "INSERT INTO pmesh.arrivals (tbl) SELECT generate_series(1000, 2999)");

    Site.run(operator, load.formatted(100, 199));

    String read =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_all_tables WHERE relid = 'pmesh.arrivals'::regclass";
    assertThat(Long.parseLong(Site.run(operator, read).get(0))).isLessThan(1000);
    assertThat(
            Site.run(
                operator,
                "SELECT 1 FROM pmesh.arrivals JOIN pmesh.tables t ON t.id = tbl WHERE key = 'notes'"))
        .hasSize(1);
  }

  @Test
  void everyWriteIsRefusedUntilItsTableHasADeclaration() throws Exception {
    List<String> writes =
        List.of(
            COPY,
            "INSERT INTO notes (id) VALUES (3)",
            "UPDATE notes SET body = faith FROM members WHERE members.id = notes.id",
            "DELETE FROM notes WHERE id IN (SELECT id FROM members WHERE faith = 'sikh')",
            "CREATE TEMP VIEW v AS TABLE notes; UPDATE v SET n = 1",
            "SET session_replication_role = replica; UPDATE notes SET n = 2",
            "ALTER TABLE notes DISABLE TRIGGER ALL; UPDATE notes SET n = 3");
    loader.declare(Map.of("ads_picks", Label.PUBLIC));
    for (String write : writes) {
      assertRefused(operator, write);
    }
    assertFails("42501", this::copyIn);
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).hasSize(2);

    loader.declare(religionIn("notes"));
    for (String write : writes) {
      Site.run(operator, write);
    }
    copyIn();
    assertThat(site.ask("matcher", "SELECT body FROM notes").rows()).contains("quaker", "jain");
    // Rows that are gone, or never came, tell as much as the others.
    for (int key : List.of(1, 2, 11, 20, 99)) {
      assertThat(site.labelOf("notes", key)).containsExactly("religion");
    }
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).contains("Ann");
  }

  @Test
  void aCopyBetweenColumnsOrThroughAnotherTransactionIsRefused() throws SQLException {
    assertRefused(operator, "UPDATE members SET city = faith");
    Site.run(operator, "CREATE TEMP TABLE x AS TABLE members");
    assertRefused(operator, COPY.replace("members", "x"));
    assertThat(site.ask("ads", "SELECT city FROM members").rows()).contains("Oslo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE members", "ALTER TABLE members RENAME TO t_old"})
  void aTableThatIsRebuiltBeforeItsEnrolmentNeedsSourcesForItsNewColumns(String retirement)
      throws SQLException {
    Site.run(operator, "CREATE TABLE t_new AS SELECT name, faith AS belief FROM members");
    site.create(retirement + "; ALTER TABLE t_new RENAME TO members");
    assertThatThrownBy(() -> site.ask("ads", "SELECT belief FROM members"))
        .hasMessageContaining("members.belief is new or renamed");
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).contains("Ann");
  }

  @Test
  void aLabelForRowsGoesOnThoseThatAreWrittenAndLowersNone() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (3)", "location");
    loader.declareRows(religionIn("notes"));
    Site.run(operator, "UPDATE notes SET body = 'sikh' WHERE id = 1");
    Site.run(operator, "UPDATE notes SET pmesh_label = '-' WHERE id = 3");
    Site.run(operator, COPY);
    copyIn();
    for (int key : List.of(1, 11, 20)) {
      assertThat(site.labelOf("notes", key)).containsExactly("religion");
    }
    assertThat(site.labelOf("notes", 3)).containsExactly("location", "religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes"));
  }

  @Test
  void newPublicRowsLeaveATableOpenThatHasLostLabelledOnes() throws SQLException {
    site.write("DELETE FROM notes WHERE id = 1", "religion");
    loader.declare(Map.of("notes", Label.PUBLIC));
    Site.run(operator, "INSERT INTO notes (id) VALUES (1), (3); UPDATE notes SET n = 1");
    assertThat(site.ask("ads", "SELECT n FROM notes WHERE id IN (2, 3)").rows()).hasSize(2);
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    site.write("UPDATE notes SET id = 101 WHERE id = 1");
    assertThat(site.labelOf("notes", 101)).containsExactly("religion");
  }

  @Test
  void aDeclarationNeedsTheAuditAndATableThatMayHoldTheLabel() throws SQLException {
    assertThatThrownBy(() -> loader.declare(religionIn("ads_picks")))
        .hasMessageContaining("religion");
    assertRefused(operator, "DELETE FROM ads_picks");
    site.mesh.failAudit();
    assertThatThrownBy(() -> loader.declare(religionIn("notes")))
        .isInstanceOf(RefusedException.class);
    assertRefused(operator, COPY);
    assertThat(site.labelOf("notes", 1)).isEmpty();
    site.mesh.restoreAudit();
    loader.declare(religionIn("notes"));
    assertThat(site.mesh.audit())
        .extracting(AuditEvent::rule)
        .contains("declared that tables written past the guard gain: religion in notes");
  }

  @Test
  void anotherSessionWritesOnceAdmittedAndUntilTheDeclaringOneEnds() throws SQLException {
    String update = "UPDATE notes SET n = 1";
    loader.declare(Map.of("notes", Label.PUBLIC));
    try (Connection other = site.operator()) {
      assertRefused(other, update);
      loader.admit(other);
      assertThat(Site.run(other, update)).containsExactly("2");
      operator.close();
      Site.patiently().untilAsserted(() -> assertRefused(other, update));
    }
  }

  @Test
  void aLoadOrACorrectionAllowsNoOtherWrite() throws SQLException {
    loader.raise(religionIn("notes"));
    Site.run(operator, "INSERT INTO notes (id, pmesh_label) VALUES (3, '-')");
    assertRefused(operator, "UPDATE notes SET n = 1");
    new Correction(site.mesh.enforcer("app"), operator, "not_religion").table("notes");
    assertRefused(operator, "UPDATE notes SET n = 1");
  }

  private Map<String, Label> religionIn(String table) {
    return Map.of(table, site.mesh.label("religion"));
  }

  private void copyIn() throws Exception {
    operator
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY notes (id, body) FROM STDIN", new StringReader("20\tjain\n"));
  }

  private static void assertRefused(Connection connection, String write) {
    assertThatThrownBy(() -> Site.run(connection, write), "%s", write)
        .hasMessageContainingAll("needs a declared label", "pmesh sql write");
  }
}
