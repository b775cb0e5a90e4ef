package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A client with no guard writes DEFAULT for a column that was added after the label's. */
@Tag("owner")
@Tag("postgres18")
class PositionalDefaultsTest extends OnDatabase {
  private static final String SHIFTED = "INSERT INTO t_open VALUES (1, DEFAULT, 'b')";
  private static final String NAMED = "INSERT INTO t_open (id, a, b) VALUES (1, DEFAULT, 'b')";
  private static final String FUNCTION = "CREATE OR REPLACE FUNCTION \"Add one\"() RETURNS void ";
  private static final String CALL = "SELECT \"Add one\"()";
  private static final String RULE = "CREATE OR REPLACE RULE r AS ON INSERT TO door DO INSTEAD %s";

  private Connection old;

  /** Keeps an insert in the server, and then runs it. */
  private record Way(String keep, String run) {}

  @BeforeEach
  void openATableAndAddColumns() throws SQLException {
    site.admin("CREATE TABLE t_open (id serial)");
    site.mesh.apply(policy());
    old = site.operator();
    enrol();
    site.admin("ALTER TABLE t_open ADD a text, ADD b text");
  }

  private String policy() {
    String sink = "  'unguarded:%s.*': {kind: sink, purposes: [matchmaking]}\n";
    return Site.POLICY.replace("sources:", sink.formatted(site.database) + "sources:")
        + "  t_open: []\n";
  }

  private void enrol() throws SQLException {
    Enrolment.enrol(
        old, site.database, site::operator, site.mesh.registry(), site.mesh.policy(), Set.of());
  }

  @AfterEach
  void disconnect() throws SQLException {
    old.close();
  }

  @Test
  void itIsRefusedWhereverTheServerKeepsTheStatement() throws SQLException {
    Site.run(old, "CREATE VIEW door AS SELECT 1 AS id; CREATE VIEW porch AS TABLE door");
    List<Way> ways =
        List.of(
            new Way(FUNCTION + "LANGUAGE sql AS $$ %s $$", CALL),
            new Way(FUNCTION + "LANGUAGE sql BEGIN ATOMIC %s; END", CALL),
            new Way("CREATE OR REPLACE PROCEDURE p() LANGUAGE sql AS $$ %s $$", "CALL p()"),
            new Way(loop("%s RETURNING id"), CALL),
            new Way(loop("EXECUTE $q$%s$q$ || ' RETURNING id'"), CALL),
            new Way("DEALLOCATE ALL; PREPARE Kept AS %s", "EXECUTE KEPT"),
            new Way(RULE, "INSERT INTO door VALUES (1)"),
            new Way(RULE, "INSERT INTO porch VALUES (1)"));
    List<Way> passed = new ArrayList<>();
    for (Way way : ways) {
      Site.run(old, way.keep.formatted(SHIFTED));
      if (!isRefused(way.run)) {
        passed.add(way);
      }
      // It holds up no other insert while it is not run.
      Site.run(old, NAMED);
      Site.run(old, way.keep.formatted(NAMED));
      Site.run(old, way.run);
    }

    assertThat(passed).isEmpty();
    assertThat(site.admin("SELECT a, b FROM t_open"))
        .hasSize(2 * ways.size())
        .containsOnly("null|b");
  }

  @Test
  void andHoweverItIsSpelt() throws SQLException {
    Site.run(old, "SET standard_conforming_strings = off");
    assertThat(
            List.of(
                "VALUES (1, /* a */ DEFAULT, 'b')",
                "VALUES (1, -- the id\n DEFAULT -- a\n, 'b')",
                "VALUES (1, DEFAULT /* a /* or */ so */, 'b')",
                "/* (id, a, b); */ VALUES /* one */ (1, DEFAULT, 'b')",
                "VALUES (1, (DEFAULT), 'b')",
                "(VALUES (1, DEFAULT, 'b'))",
                "AS \"t (new)\" VALUES (1, DEFAULT, 'b')"))
        .allMatch(rows -> isRefused("INSERT INTO t_open " + rows));

    for (String rows :
        List.of(
            "/* all */ (\"id\", \"a\", \"b\") VALUES (1, /* a */ DEFAULT, 'b')",
            "VALUES ('1'), (DEFAULT), (DEFAULT)",
            "VALUES (1 /* no default */)")) {
      Site.run(old, "INSERT INTO \"t_open\" " + rows);
    }
    assertThat(site.admin("SELECT count(*), count(a) FROM t_open")).containsExactly("5|0");
  }

  @Test
  void andIfNoColumnIsLeftBeforeTheLabel() throws SQLException {
    site.admin("ALTER TABLE t_open DROP id");

    assertThat(isRefused("INSERT INTO t_open VALUES (DEFAULT, 'b')")).isTrue();

    Site.run(old, "INSERT INTO t_open (a, b) VALUES (DEFAULT, 'b')");
    assertThat(site.admin("SELECT a, b FROM t_open")).containsExactly("null|b");
  }

  @Test
  void andAfterASoundInsertFromTheSameLine() throws SQLException {
    Site.run(old, "CREATE TEMP TABLE steps (n int, step text)");
    Site.run(old, "INSERT INTO steps VALUES (1, ?)", NAMED);
    String all =
        """
        DO $$ DECLARE s text; id int; BEGIN FOR s IN SELECT step FROM steps ORDER BY n LOOP
          FOR id IN EXECUTE s || ' RETURNING id' LOOP END LOOP; END LOOP; END $$""";
    assertThat(isRefused(all)).isFalse();

    Site.run(old, "INSERT INTO steps VALUES (2, ?)", SHIFTED);

    assertThat(isRefused(all)).isTrue();
  }

  @Test
  void andAfterASoundInsertIntoAnotherOpenTable() throws SQLException {
    site.admin("CREATE TABLE t_more (id serial)");
    site.mesh.apply(policy() + "  t_more: []\n");
    enrol();
    site.admin("ALTER TABLE t_more ADD a text");
    String both =
        "WITH o AS (INSERT INTO t_more (id) VALUES (1) RETURNING id) %s RETURNING (TABLE o)";
    String second = "INSERT INTO t_open %s VALUES ((TABLE o), DEFAULT, 'b')";

    assertThat(isRefused(both.formatted(second.formatted("")))).isTrue();
    assertThat(isRefused(both.formatted(second.formatted("(id, a, b)")))).isFalse();
    assertThat(site.admin("SELECT a, b FROM t_open")).containsExactly("null|b");
  }

  @Test
  void butNotForAnInsertIntoAnotherTableFromTheSameText() throws SQLException {
    Site.run(old, "CREATE TEMP TABLE other (id int, a text, b text)");
    Site.run(old, "CREATE VIEW door AS TABLE t_open");
    String both = "DO $$ BEGIN %s; %s; END $$";
    for (String name : List.of("other", "OTHER", "pg_temp.\"other\"")) {
      String elsewhere = SHIFTED.replace("t_open", name);
      assertThat(isRefused(both.formatted(elsewhere, NAMED))).as(name).isFalse();
      assertThat(isRefused(both.formatted(elsewhere, SHIFTED))).as(name).isTrue();
    }

    // Each of these names may lead to the open table.
    Site.run(old, "CREATE TEMP TABLE t_open (id int); CREATE TEMP TABLE door (id int)");
    Site.run(old, "CREATE TEMP TABLE \"T_OPEN\" (id int)");
    for (String name : List.of("public.t_open", "public.T_OPEN", "public.door")) {
      assertThat(isRefused(SHIFTED.replace("t_open", name))).as(name).isTrue();
    }
    assertThat(site.admin("SELECT a, b FROM t_open")).hasSize(3).containsOnly("null|b");
  }

  private static String loop(String query) {
    return FUNCTION
        + "LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FOR n IN "
        + query
        + " LOOP END LOOP; END $$";
  }

  private boolean isRefused(String statement) {
    Throwable failure = catchThrowable(() -> Site.run(old, statement));
    if (failure != null) {
      assertThat(failure).hasMessageContaining("name the columns");
    }
    return failure != null;
  }
}
