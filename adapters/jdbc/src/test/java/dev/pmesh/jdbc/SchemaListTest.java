package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.sql.Array;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

/** A schema may have the server run the functions that a statement may, and those named as pure. */
class SchemaListTest extends OnDatabase {
  private static final String VOUCHING = Site.POLICY + "pure_functions: [peek, order_of]\n";

  /** Each makes {@code t_#}, and hides a call of {@code peek} behind it. */
  private static final List<String> HIDING_PLACES =
      List.of(
          "CREATE TABLE t_# (id int, f text GENERATED ALWAYS AS (peek(id)) STORED)",
          "CREATE TABLE t_# (id int CHECK (peek(id) <> ''))",
          "CREATE TABLE t_# (id int CHECK (id::checked > 0))",
          "CREATE TABLE t_# (id int CHECK (!!! id <> ''))",
          "CREATE TABLE t_# (id int); CREATE INDEX ON t_# (peek(id))",
          "CREATE TABLE t_# (id int); CREATE INDEX ON t_# (id) WHERE peek(1) <> ''",
          "CREATE TABLE t_# (id int); CREATE STATISTICS s# ON (peek(id)) FROM t_#",
          "CREATE TABLE t_# (id int, EXCLUDE (peek(id) WITH =))",
          "CREATE TABLE t_# (id int, x checked)",
          "CREATE TABLE t_# (id int, x pair)",
          "CREATE DOMAIN d# AS pair[]; CREATE TYPE c# AS (a d#[]); CREATE TABLE t_# (id int, x c#[])",
          "CREATE DOMAIN d# AS text DEFAULT peek(1); CREATE TABLE t_# (id int, x d#)",
          "CREATE TYPE r#range AS RANGE (subtype = checked); CREATE TABLE t_# (id int, x r#multirange)",
          """
          CREATE TYPE e# AS ENUM ('a'); CREATE TABLE t_# (id int, x e#);
          CREATE FUNCTION peek(e#) RETURNS json IMMUTABLE RETURN to_json(peek(1));
          CREATE CAST (e# AS json) WITH FUNCTION peek(e#)""",
          """
          CREATE FUNCTION order_of(int, int) RETURNS int IMMUTABLE RETURN $1 - $2;
          CREATE OPERATOR CLASS k# FOR TYPE int USING btree AS OPERATOR 3 =, FUNCTION 1 order_of;
          CREATE TABLE t_# (id int); CREATE INDEX ON t_# (id k#)""");

  @BeforeEach
  void declare() throws SQLException {
    create(
        """
        CREATE FUNCTION peek(m int) RETURNS text LANGUAGE sql IMMUTABLE
          AS 'SELECT faith FROM public.members WHERE id = m';
        CREATE OPERATOR !!! (RIGHTARG = int, FUNCTION = peek);
        CREATE DOMAIN checked AS int CHECK (peek(VALUE) <> '');
        CREATE TYPE pair AS (a checked, b int)""");
  }

  @Test
  void aTableIsRefusedUntilThePolicyNamesWhatItCalls() throws SQLException {
    for (int i = 0; i < HIDING_PLACES.size(); i++) {
      create(HIDING_PLACES.get(i).replace("#", "" + i));
    }
    assertAllRefused();
    site.mesh.apply(VOUCHING);
    assertRefused("SELECT id FROM t_0", "function peek", "reads public.members");
    assertThat(String.join("\n", unusable())).contains("t_0 cannot be used: function peek");
    create("CREATE OR REPLACE FUNCTION peek(m int) RETURNS text IMMUTABLE RETURN 'none'");
    assertThat(unusable()).isEmpty();
    for (int i = 0; i < HIDING_PLACES.size(); i++) {
      site.write("INSERT INTO t_" + i + " (id) VALUES (1)");
      assertThat(site.ask("ads", "SELECT id FROM t_" + i).rows()).containsExactly("1");
    }
    // Also the statements that have been analysed by now.
    site.mesh.apply(Site.POLICY);
    assertAllRefused();
  }

  private void assertAllRefused() throws SQLException {
    String listed = String.join("\n", unusable());
    for (int i = 0; i < HIDING_PLACES.size(); i++) {
      String cause = HIDING_PLACES.get(i).contains("order_of") ? "order_of" : "peek";
      assertRefused("SELECT id FROM t_" + i, "function " + cause, "t_" + i, "pure_functions");
      assertRefused("INSERT INTO t_" + i + " (id) VALUES (1)", "function " + cause);
      assertThat(listed).contains("t_" + i + " cannot be used: function " + cause);
    }
  }

  @Test
  void aDefaultOutsideTheVocabularyStopsWritesAndReadsOfItsColumn() throws SQLException {
    create(
        """
        CREATE TABLE t_b (id int,
          x text DEFAULT query_to_xml('select faith from public.members', false, true, '')::text)""");
    assertRefused("INSERT INTO t_b VALUES (1) RETURNING x", "query_to_xml", "default of column x");
    assertRefused("SELECT x FROM t_b", "query_to_xml");
    assertThat(site.ask("ads", "SELECT id FROM t_b").rows()).isEmpty();
    site.admin("ALTER TABLE t_b ALTER x SET DEFAULT upper('a')");
    assertThat(site.ask("ads", "INSERT INTO t_b VALUES (1) RETURNING x").rows())
        .containsExactly("A");
  }

  @Test
  void ordinarySchemasNeedNoWordFromThePolicy() throws SQLException {
    create(
        """
        CREATE TYPE mood AS ENUM ('low', 'high');
        CREATE TYPE span AS RANGE (subtype = float8, subtype_diff = float8mi);
        CREATE DOMAIN mail AS varchar(40) CHECK (VALUE ~ '@' AND length(trim(VALUE)) > 2);
        CREATE TYPE card AS (m mood, address mail);
        CREATE TABLE t_all (id bigserial PRIMARY KEY, u uuid DEFAULT gen_random_uuid(),
          at timestamptz DEFAULT now(), day date DEFAULT current_date, m mood DEFAULT 'low',
          price numeric(5, 2) DEFAULT 1 CHECK (price BETWEEN 0 AND 9 AND (price, id) > (0, 0)),
          s span DEFAULT span(1, 2), c card[], mail mail, during tstzrange,
          words tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', mail), 'A')) STORED,
          EXCLUDE USING gist (during WITH &&));
        CREATE UNIQUE INDEX ON t_all (lower(mail)) WHERE m IN ('low', 'high')""");
    assertThat(unusable()).isEmpty();
    assertThat(site.write("INSERT INTO t_all (mail) VALUES ('a@b') RETURNING id, m").rows())
        .containsExactly("1|low");
  }

  @Test
  void theIndexesOfListedExtensionsNeedNoneEither() throws SQLException {
    assumeFalse(
        site.admin("SELECT 1 FROM pg_available_extensions WHERE name = 'pg_trgm'").isEmpty());
    create(
        """
        CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist; CREATE EXTENSION citext;
        CREATE TYPE login AS (name citext);
        CREATE TABLE t_rooms (id int, name text, during int4range, mail citext UNIQUE, who login,
          EXCLUDE USING gist (id WITH =, during WITH &&));
        CREATE INDEX ON t_rooms USING gin (name gin_trgm_ops)""");
    assertThat(site.write("INSERT INTO t_rooms (id, name) VALUES (1, 'a')").rows())
        .containsExactly("1");
    assertThat(unusable())
        .containsExactly(
            "t_rooms.mail cannot be used: it has a type from an extension",
            "t_rooms.who cannot be used: it has a type from an extension");
  }

  @Test
  void aMigrationIsJudgedAtTheNextStatement() throws SQLException {
    create(
        "CREATE DOMAIN code AS int; CREATE TYPE coded AS (c code); CREATE TABLE t_c (id int, c coded)");
    String query = "SELECT '(1)'::coded FROM t_c";
    assertThat(site.ask("ads", query).rows()).isEmpty();
    site.admin("ALTER TYPE public.coded ADD ATTRIBUTE d public.checked");
    assertRefused(query, "function peek");
    site.admin("ALTER TYPE public.coded DROP ATTRIBUTE d");
    assertThat(site.ask("ads", query).rows()).isEmpty();
  }

  @Test
  void aCastBetweenBuiltInTypesIsInReachOfAnyStatement() throws SQLException {
    create("CREATE CAST (int AS text) WITH FUNCTION peek(int)");
    assertRefused("SELECT 1::text", "function peek", "cast integer to text");
    assertThat(unusable()).first().asString().startsWith("no table can be used: function peek");
    site.admin("DROP CAST (int AS text)");
    assertThat(site.ask("ads", "SELECT 1::text").rows()).containsExactly("1");
  }

  @Test
  void aParameterCannotBringInATypeThatReadsRows() throws SQLException {
    create("CREATE TYPE mood AS ENUM ('1')");
    PGobject value = new PGobject();
    value.setValue("1");
    for (String type : List.of("checked", "public.checked", "\"checked\"")) {
      value.setType(type);
      assertFails("42000", () -> site.ask("ads", "SELECT ?", value));
    }
    Array array = site.connection("ads").createArrayOf("checked", new Integer[] {1});
    assertFails("42000", () -> site.ask("ads", "SELECT ?", array));

    value.setType("mood");
    assertThat(site.ask("ads", "SELECT ?", value).rows()).containsExactly("1");
    Array moods = site.connection("ads").createArrayOf("mood", new String[] {"1"});
    assertThat(site.ask("ads", "SELECT ?", moods).rows()).containsExactly("{1}");
  }

  @Test
  void aTypeIsNotTakenForItsNamesakeInAnotherSchema() throws SQLException {
    create(
        "CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO PUBLIC; CREATE TYPE s.checked AS ENUM ('1'); CREATE TABLE t_n (x s.checked)");
    assertRefused("SELECT '1'::checked FROM t_n", "type checked");
    assertThat(site.ask("ads", "SELECT '1'::s.checked FROM t_n").rows()).isEmpty();
  }

  @Test
  void statementsAndViewsMayCallAPureFunction() throws SQLException {
    create(
        """
        CREATE FUNCTION slug(text) RETURNS text RETURN lower($1);
        CREATE FUNCTION paired(int) RETURNS pair RETURN NULL::pair;
        CREATE VIEW slugs AS SELECT slug(city) FROM members WHERE id = 1""");
    assertRefused("TABLE slugs", "in view slugs", "slug", "pure_functions");
    site.mesh.apply(Site.POLICY + "pure_functions: [slug, paired]\n");
    assertThat(site.ask("ads", "TABLE slugs").rows()).containsExactly("oslo");
    assertBlocked(() -> site.ask("ads", "SELECT slug(faith) FROM members"));
    assertRefused("SELECT coalesce(paired(1), '(1,1)')", "function peek");
    site.mesh.apply(Site.POLICY);
    assertRefused("TABLE slugs", "slug");
  }

  @Test
  void aGeneratedColumnHasTheSourcesOfJustItsInputs() throws SQLException {
    site.admin(
        """
        ALTER TABLE members ADD f text GENERATED ALWAYS AS (upper(faith)) STORED,
          ADD c text GENERATED ALWAYS AS (upper(city)) STORED""");
    site.mesh.apply(Site.POLICY + "  members.f: []\n  members.c: []\n");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM members WHERE f = 'SIKH'"));
    assertThat(site.ask("ads", "SELECT c FROM members WHERE id = 1").rows())
        .containsExactly("OSLO");
  }

  @Test
  void everyOtherLimitIsNamedToo() throws SQLException {
    create(
        """
        CREATE TABLE t_parts (id int) PARTITION BY RANGE (id);
        CREATE TABLE t_part PARTITION OF t_parts DEFAULT;
        CREATE UNLOGGED TABLE t_fast (id int);
        CREATE MATERIALIZED VIEW t_kept AS SELECT 1;
        CREATE VIEW t_over AS TABLE t_part;
        CREATE TABLE t_child (note bigint REFERENCES notes ON DELETE CASCADE);
        CREATE TRIGGER t BEFORE UPDATE ON t_child
          FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""");
    assertThat(unusable())
        .containsExactly(
            "t_child takes no UPDATE: the trigger t of t_child cannot be traced: pg_catalog.suppress_redundant_updates_trigger is written in C",
            "t_fast cannot be used: a crash would empty it",
            "t_kept cannot be used: it is a materialized view",
            "t_over cannot be used: in view t_over, t_part (it is a partition: use t_parts) cannot be traced",
            "t_part cannot be used: it is a partition: use t_parts");
    assertRefused("TABLE t_part", "partition");
  }

  private void create(String ddl) throws SQLException {
    site.create("SET search_path = public; " + ddl);
  }

  private List<String> unusable() throws SQLException {
    try (Connection operator = site.operator()) {
      return UnusableTables.find(operator, site.mesh.policy());
    }
  }

  private void assertRefused(String sql, String... words) {
    assertThatThrownBy(() -> site.ask("ads", sql))
        .as(sql)
        .hasMessageContainingAll(words)
        .hasFieldOrPropertyWithValue("SQLState", "42000");
  }
}
