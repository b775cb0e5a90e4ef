package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A guard that has its plans already, and a migration that no event trigger sees. */
@Tag("postgres18")
class UnseenChangeTest extends OnDatabase {
  private static final String FUNCTIONS =
      """
      CREATE FUNCTION peek(int) RETURNS text LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN RETURN (SELECT faith FROM public.members WHERE id = 1); END';
      CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.body := public.peek(1) || pg_backend_pid(); RETURN NEW; END';
      CREATE FUNCTION inside(bigint) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
      CREATE FUNCTION outside(int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN public.inside($1); END';
      CREATE DOMAIN small AS int CHECK (VALUE < 99);
      CREATE TABLE t_small (id int PRIMARY KEY, n small);
      CREATE VIEW towns AS SELECT id, city AS x FROM members""";

  /** Past the point where the driver and the server keep a statement's plan. */
  private static final int OFTEN = 12;

  @BeforeEach
  void create() throws SQLException {
    site.create(FUNCTIONS);
    site.mesh.apply(Site.POLICY.replace("sources:", "pure_functions: [outside]\nsources:"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          notes   | the trigger c | CREATE TRIGGER c BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION copy()
          notes   | function peek | ALTER TABLE notes ALTER body SET DEFAULT peek(1)
          notes   | function peek | CREATE UNIQUE INDEX ON notes (id, peek(n))
          notes   | has a rule    | CREATE RULE r AS ON INSERT TO notes DO ALSO DELETE FROM ads_picks
          t_small | function peek | ALTER DOMAIN small ADD CHECK (peek(VALUE) <> '')
          """)
  void aPreparedWriteNoticesWhatItWouldNowRun(String table, String why, String change)
      throws SQLException {
    String insert = "INSERT INTO " + table + " (id, n) VALUES (?, 1)";
    for (int i = 0; i < OFTEN; i++) {
      site.ask("app", insert, i);
    }

    site.unseen(change);

    assertThatThrownBy(() -> site.ask("app", insert, OFTEN)).hasMessageContaining(why);
    assertThat(site.admin("SELECT id FROM " + table)).hasSize(OFTEN);
    assertThat(site.write("INSERT INTO ads_picks VALUES (1, '')").rows()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bigint", "int"})
  void aPreparedQueryNoticesAFunctionThatIsReplacedOrOverloaded(String type) throws SQLException {
    String query = "SELECT outside(id::int) FROM members WHERE id = ?";
    for (int i = 0; i < OFTEN; i++) {
      assertThat(site.ask("ads", query, 1).rows()).containsExactly("1");
    }
    String inside = "CREATE OR REPLACE FUNCTION inside(" + type + ") RETURNS text RETURN ";

    site.unseen(inside + "peek(1)");
    assertThatThrownBy(() -> site.ask("ads", query, 1)).hasMessageContaining("peek reads");

    site.unseen(inside + "'other'");
    assertThat(site.ask("ads", query, 1).rows()).hasSize(1);
  }

  @Test
  void aPreparedQueryFollowsItsView() throws SQLException {
    String query = "SELECT x FROM towns WHERE id = ?";
    for (int i = 0; i < OFTEN; i++) {
      assertThat(site.ask("ads", query, 1).rows()).containsExactly("Oslo");
    }

    site.unseen("CREATE OR REPLACE VIEW towns AS SELECT id, faith AS x FROM members");
    assertBlocked(() -> site.ask("ads", query, 1));

    site.unseen("CREATE OR REPLACE VIEW towns AS SELECT id, name::text AS x FROM members");
    assertThat(site.ask("ads", query, 1).rows()).containsExactly("Ann");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO notes (id) VALUES (?)     | CREATE TRIGGER c BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION copy()
          SELECT city FROM members WHERE id = ? | ALTER TABLE members RENAME city TO was; ALTER TABLE members RENAME faith TO city
          """)
  void anOldSnapshotDoesNotHideAChange(String statement, String change) throws SQLException {
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    app.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    try (Scope zone = site.enter("app")) {
      assertThat(Site.run(app, statement, 1)).hasSize(1);
      app.commit();
      Site.run(app, "SELECT count(*) FROM ads_picks");

      site.unseen(change);

      assertFails("40001", () -> Site.run(app, statement, 2));
      app.rollback();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void norACastOrAnOverloadThatWasAddedSince(boolean cast, boolean readOnly) throws SQLException {
    site.create("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t_moods (id int, m mood)");
    site.write("INSERT INTO t_moods VALUES (1, 'calm')");
    String query = "SELECT %s FROM t_moods".formatted(cast ? "m::text" : "outside(id)");
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    ads.setReadOnly(readOnly);
    ads.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    try (Scope zone = site.enter("ads")) {
      assertThat(Site.run(ads, query)).hasSize(1);

      site.unseen(
          cast
              ? """
              CREATE FUNCTION told(mood) RETURNS text RETURN peek(1);
              CREATE CAST (mood AS text) WITH FUNCTION told"""
              : "CREATE FUNCTION outside(int8) RETURNS text RETURN peek(1)");

      assertFails("40001", () -> Site.run(ads, query.replace("(id)", "(id::int8)")));
      ads.rollback();
    }
  }

  @ParameterizedTest
  @CsvSource({"RENAME TO places, SELECT x FROM places", "RENAME x TO y, SELECT y FROM towns"})
  void aRenamedViewIsRefusedUntilItIsMadeAnew(String change, String query) throws SQLException {
    site.mesh.apply(Site.POLICY + "  towns.x: [religion]\n");

    site.unseen("ALTER VIEW towns " + change);
    site.create("SELECT");
    assertThatThrownBy(() -> site.ask("ads", query)).hasMessageContaining("was renamed");

    site.unseen(
        """
        DROP VIEW IF EXISTS places, towns; CREATE VIEW places AS SELECT city AS x FROM members;
        CREATE VIEW towns AS SELECT city AS y FROM members""");
    assertThat(site.ask("ads", query).rows()).hasSize(3);
  }

  @Test
  void aRefusalEndsWithItsCause() throws SQLException {
    site.mesh.apply(Site.POLICY + "  notes.more: []\n");
    assertFails("42703", () -> site.ask("ads", "SELECT more FROM notes"));

    site.unseen("ALTER TABLE notes ADD more int");

    assertThat(site.ask("ads", "SELECT more FROM notes").rows()).isEmpty();
  }

  @Test
  void preparedStatementsOfTheChangedTableStop() throws SQLException {
    List<String> statements =
        List.of(
            "SELECT city FROM members WHERE id = 1",
            "SELECT city FROM members",
            "SELECT city FROM members WHERE id < 9",
            "UPDATE members SET name = 'x' WHERE id = 1 RETURNING city");
    for (int i = 0; i < OFTEN; i++) {
      for (String sql : statements) {
        site.ask("ads", sql);
      }
    }

    site.unseen(
        "ALTER TABLE members RENAME city TO was; ALTER TABLE members RENAME faith TO city;"
            + " ALTER TABLE members RENAME was TO faith");

    for (String sql : statements) {
      assertThatThrownBy(() -> site.ask("ads", sql), sql)
          .hasMessageContaining("members.city is new or renamed");
    }
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").rows()).containsExactly("0");

    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 2").rows())
        .containsExactly("Bo");
  }
}
