package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaChangeTest extends OnDatabase {
  private static final String CITY = "SELECT city FROM members WHERE id = ?";

  /** Past the point where the driver and the server keep the statement's plan. */
  @BeforeEach
  void prepare() throws SQLException {
    for (int i = 0; i < 15; i++) {
      assertThat(site.ask("ads", CITY, 1).rows()).containsExactly("Oslo");
    }
  }

  @Test
  void labelFollowsARenamedColumnIntoAPreparedStatement() throws SQLException {
    site.admin("ALTER TABLE members RENAME city TO town; ALTER TABLE members RENAME faith TO city");
    assertFails("55000", () -> site.ask("ads", CITY, 1));
    site.mesh.apply(Site.POLICY + "  members.city: []\n");
    assertBlocked(() -> site.ask("ads", CITY, 1));
    assertThat(site.ask("matcher", CITY, 1).rows()).containsExactly("quaker");
  }

  @Test
  void addedColumnIsRefusedUntilThePolicyClassifiesIt() throws SQLException {
    site.admin("ALTER TABLE members ADD place text");
    assertFails("55000", () -> site.ask("app", "SELECT place FROM members"));
    assertFails("55000", () -> site.write("UPDATE members SET place = 'x' WHERE id = 1"));
    assertThat(site.ask("ads", CITY, 1).rows()).containsExactly("Oslo");
    site.mesh.apply(Site.POLICY + "  members.place: [location]\n");
    assertThat(site.ask("app", "SELECT place FROM members").label()).contains("location");
  }

  @Test
  void columnThatIsDroppedAndAddedAgainIsNew() throws SQLException {
    site.admin("ALTER TABLE members DROP city, ADD city text");
    assertFails("55000", () -> site.ask("ads", CITY, 1));
    site.admin("ALTER TABLE members DROP city");
    assertFails("42703", () -> site.ask("ads", CITY, 1));
  }

  @Test
  void labelFollowsRetypingRenamingAndCopying() throws SQLException {
    site.admin("ALTER TABLE members ALTER faith TYPE varchar(20)");
    assertBlocked(() -> site.ask("ads", "SELECT faith FROM members"));
    assertThat(site.write("CREATE TABLE t_copy AS SELECT id, faith AS x FROM members").rows())
        .containsExactly("3");
    assertBlocked(() -> site.ask("ads", "SELECT x FROM t_copy"));
    assertThat(site.ask("matcher", "SELECT x FROM t_copy WHERE id = 2").rows())
        .containsExactly("sikh");
    site.admin("ALTER TABLE members RENAME TO t_people");
    assertBlocked(() -> site.ask("ads", "SELECT faith FROM t_people"));
    assertThat(site.labelOf("t_people", 1)).containsExactly("profile");
  }

  @Test
  void viewsSeeNewDefinitionsAndNewSources() throws SQLException {
    site.admin("CREATE VIEW v AS SELECT city AS x, name FROM members");
    assertThat(site.ask("ads", "SELECT x FROM v").rows()).hasSize(3);
    site.admin("CREATE OR REPLACE VIEW v AS SELECT faith AS x, name FROM members");
    assertBlocked(() -> site.ask("ads", "SELECT x FROM v"));
    site.admin("CREATE OR REPLACE VIEW v AS SELECT city AS x, name FROM members");
    site.mesh.apply(Site.POLICY + "  members.city: [location]\n");
    assertThat(site.ask("ads", "SELECT x FROM v").label()).contains("location");
    site.mesh.apply(Site.POLICY + "  members.city: [location, religion]\n");
    assertBlocked(() -> site.ask("ads", "SELECT x FROM v"));
  }

  @Test
  void generatedColumnHasTheLabelsOfItsTable() throws SQLException {
    site.admin("ALTER TABLE members ADD g text GENERATED ALWAYS AS (upper(faith)) STORED");
    site.mesh.apply(Site.POLICY + "  members.g: []\n");
    assertBlocked(() -> site.ask("ads", "SELECT g FROM members"));
  }

  @Test
  void tombstonesOutliveAChangeOfThePrimaryKey() throws SQLException {
    site.write("INSERT INTO notes VALUES (1, '', 7)", "religion");
    site.write("DELETE FROM notes WHERE id = 1");
    site.admin("ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (n)");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE n = 7"));
  }

  @Test
  void tombstonesOutliveAPrimaryKeyThatTakesOverAnIndex() throws SQLException {
    site.write("INSERT INTO notes VALUES (1, '', 7)", "religion");
    site.write("DELETE FROM notes WHERE id = 1");
    site.admin("CREATE UNIQUE INDEX CONCURRENTLY by_n ON notes (n)");
    site.admin("ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY USING INDEX by_n");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE n = 7"));
    assertThat(site.ask("matcher", "SELECT id FROM notes WHERE n = 7").rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER n TYPE bigint",
        "ALTER id TYPE int USING id::int",
        "ADD r float DEFAULT random()"
      })
  void aRewriteThatKeepsTheKeysValuesLeavesOtherRowsOpen(String change) throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    site.write("DELETE FROM notes WHERE id = 2", "religion");
    site.admin("ALTER TABLE notes " + change);
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).containsExactly("1");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 2"));
  }

  @ParameterizedTest
  @CsvSource({"bigint USING id * 100, 200", "text, 2", "bigint USING sign(id), 1"})
  void tombstonesOutliveAChangeOfTheKeysValues(String type, String key) throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (2)");
    site.write("DELETE FROM notes WHERE id = 2", "religion");
    site.admin("ALTER TABLE notes ALTER id TYPE " + type);
    String read = "SELECT id FROM notes WHERE id = '" + key + "'";
    assertBlocked(() -> site.ask("ads", read));
    assertThat(site.ask("matcher", read).rows()).isEmpty();
  }

  @Test
  void aNewKeyTellsOfEarlierUpdatesOfItsColumns() throws SQLException {
    site.write("INSERT INTO notes VALUES (1, '', 7), (2, '', 9)");
    site.write("UPDATE notes SET n = 8 WHERE id = 1", "religion");
    site.admin("ALTER TABLE notes ALTER id TYPE int");
    assertThat(site.labelOf("notes", 2)).isEmpty();
    site.admin("ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (n)");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE n = 7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER VIEW s.v RENAME TO w",
        "ALTER TABLE s.v RENAME TO w",
        "ALTER INDEX s.v RENAME TO w",
        "ALTER VIEW s.v RENAME x TO y",
        "ALTER TABLE s.v RENAME x TO y",
        "ALTER VIEW s.v SET SCHEMA public",
        "ALTER SCHEMA s RENAME TO t",
        "ALTER TABLE members ALTER g DROP EXPRESSION",
        "ALTER TABLE members ALTER name TYPE text USING faith",
        "ALTER TABLE members ALTER name TYPE text USING coalesce(name, faith)",
        "ALTER TABLE members ALTER name TYPE text USING name::text || faith",
        "DO $$BEGIN EXECUTE 'ALTER TABLE members ALTER name TYPE text US' || 'ING faith'; END$$"
      })
  void aChangeThatWouldLoseSourcesIsRefused(String change) throws SQLException {
    site.admin("CREATE SCHEMA s; CREATE VIEW s.v AS SELECT 1 AS x");
    site.admin("ALTER TABLE members ADD g text GENERATED ALWAYS AS (upper(faith)) STORED");
    assertThatThrownBy(() -> site.admin(change)).hasMessageContaining("would lose");
  }

  @Test
  void changesThatLoseNoSourcesGoThrough() throws SQLException {
    site.admin("CREATE VIEW v AS SELECT body FROM notes; ALTER VIEW v OWNER TO CURRENT_USER");
    site.admin("ALTER TABLE notes DROP body CASCADE");
    site.admin("ALTER TABLE notes ALTER COLUMN n TYPE numeric(9, 2) USING n::numeric(9, 2)");
    site.admin("ALTER TABLE members ALTER city TYPE varchar(9) USING upper(city)");
    assertThat(site.ask("ads", CITY, 1).rows()).containsExactly("OSLO");
  }

  @Test
  void copyOfAViewWithoutTablesHasTheSourceOfTheView() throws SQLException {
    site.admin("CREATE VIEW v (id, body) AS VALUES (1, 'sikh')");
    site.mesh.apply(Site.POLICY + "  v: [religion]\n");
    site.write("INSERT INTO notes SELECT * FROM v");
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
  }

  @Test
  void tableThatLostItsLabelsIsRefused() throws SQLException {
    site.admin("ALTER TABLE members DROP pmesh_label CASCADE");
    assertThatThrownBy(() -> site.ask("app", CITY, 1)).hasMessageContaining("lost its label");
  }

  @Test
  void transactionThatSpansAChangeIsToldToRunAgain() throws SQLException {
    Connection connection = site.connection("app");
    connection.setAutoCommit(false);
    try (Scope zone = site.enter("app")) {
      Site.run(connection, "INSERT INTO notes (id) VALUES (1)");
      site.admin("ALTER TABLE members ADD place text");
      assertFails("40001", () -> Site.run(connection, CITY, 1));
      connection.rollback();
      site.admin("ALTER TABLE members DROP place");
      assertThat(Site.run(connection, CITY, 1)).containsExactly("Oslo");
    }
  }

  @Test
  void transactionThatHasOnlyDrawnAnIdGoesOnAfterAChange() throws SQLException {
    site.admin("CREATE SEQUENCE t_ids");
    site.admin("GRANT USAGE ON t_ids TO PUBLIC");
    String draw = "select nextval('t_ids')";
    Connection connection = site.connection("app");
    connection.setAutoCommit(false);
    try (Scope zone = site.enter("app")) {
      Site.run(connection, "INSERT INTO notes (id) VALUES (1)");
      connection.commit();
      Site.run(connection, draw);
      Site.run(connection, draw);
      site.admin("ALTER TABLE notes ALTER body SET DEFAULT 'new'");
      Site.run(connection, "INSERT INTO notes (id) VALUES (2)");
      connection.commit();

      Site.run(connection, "INSERT INTO notes (id) VALUES (3)");
      Site.run(connection, draw);
      site.admin("ALTER TABLE members ADD place text");
      assertFails("40001", () -> Site.run(connection, CITY, 1));
      connection.rollback();
    }
    assertThat(site.admin("SELECT id FROM notes ORDER BY id")).containsExactly("1", "2");
    site.admin("DROP SEQUENCE t_ids");
  }

  @Test
  void firstUseOfAViewDoesNotWaitForAMigrationThatWaitsForIt() throws Exception {
    site.admin("CREATE VIEW public.t_ids AS SELECT id FROM public.notes");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    site.write("SELECT count(*) FROM notes");
    Future<?> migration = site.waiting(() -> site.admin("ALTER TABLE notes ALTER n SET DEFAULT 1"));
    assertThat(site.write("SELECT count(*) FROM t_ids").rows()).containsExactly("0");
    app.rollback();
    migration.get();
  }

  @Test
  void anothersWaitForAViewDoesNotHoldUpTheTransactionThatAMigrationWaitsFor() throws Exception {
    site.admin("CREATE VIEW public.t_ids AS SELECT id FROM public.notes");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    site.write("SELECT count(*) FROM notes");
    Future<?> migration = site.waiting(() -> site.admin("ALTER TABLE notes ALTER n SET DEFAULT 1"));
    Future<List<String>> other =
        site.inBackground(
            () -> {
              try (Scope zone = site.enter("app");
                  Connection second = site.source("app").getConnection()) {
                second.setAutoCommit(false);
                return Site.run(second, "SELECT count(*) FROM t_ids");
              }
            });
    Site.patiently().until(() -> site.admin("SELECT 1 FROM pg_locks WHERE NOT granted").size() > 1);
    assertThat(site.write("SELECT count(*) FROM ads_picks").rows()).containsExactly("0");
    app.rollback();
    migration.get();
    assertThat(other.get()).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE", "DROP VIEW public.t_one; CREATE"})
  void oldSnapshotDoesNotBringBackAViewsFormerDefinition(String change) throws SQLException {
    site.admin("CREATE VIEW public.t_one AS SELECT 1 AS n");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    app.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    site.write("SELECT count(*) FROM notes");
    site.admin(change + " VIEW public.t_one AS SELECT 2 AS n");
    try (Scope zone = site.enter("app");
        Connection other = site.source("app").getConnection()) {
      Site.run(other, "SELECT count(*) FROM notes");
      Site.run(app, "SELECT count(*) FROM members");
      assertFails("40001", () -> Site.run(app, "SELECT n FROM t_one"));
      app.rollback();
      assertThat(Site.run(app, "SELECT n FROM t_one")).containsExactly("2");
    }
  }
}
