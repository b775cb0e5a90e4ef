package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

/** The policy's word that a function is pure does not let it read rows. */
class PureFunctionsTest extends OnDatabase {
  private static final String SQL = "LANGUAGE sql IMMUTABLE AS $$ %s $$";
  private static final String PL = "LANGUAGE plpgsql IMMUTABLE AS $$ DECLARE x text; %s END $$";

  /** Each gives a faith, or tells of one by an error. */
  private static final List<String> READERS =
      List.of(
          "RETURN (SELECT faith FROM public.members WHERE id = m)",
          "RETURN public.peek(m)",
          "RETURN query_to_xml('TABLE public.members', false, true, '')::text",
          SQL.formatted("SELECT faith FROM public.members WHERE id = m"),
          SQL.formatted("SELECT max(faith) FROM generate_series(1, 2) g, ONLY (public.members)"),
          SQL.formatted("SELECT max(faith) FROM ((VALUES (1)) v JOIN public.members ON true)"),
          SQL.formatted("SELECT max(faith) FROM (TABLE public.members) t"),
          SQL.formatted("SELECT substring((SELECT max(faith) FROM public.members) FROM 1)"),
          SQL.formatted(
              "WITH members AS (SELECT faith FROM members) SELECT max(faith) FROM members"),
          SQL.formatted("SELECT OPERATOR(public.!!!) m"),
          SQL.formatted("SELECT m::public.checked::text"),
          SQL.formatted("SELECT public.gather(m)"),
          SQL.formatted("SELECT public.by_default()"),
          SQL.formatted("SELECT public.other_name('TABLE public.members', false, true, '')::text"),
          SQL.formatted("SELECT max(most_common_vals::text) FROM pg_stats"),
          PL.formatted(
              "BEGIN FOR i IN 1..1 LOOP SELECT faith INTO x FROM abs(1) loop, public.members; END LOOP; RETURN x;"),
          PL.formatted("BEGIN x := faith FROM public.members WHERE id = m; RETURN x;"),
          PL.formatted("BEGIN EXECUTE 'SELECT max(faith) FROM mem' || 'bers' INTO x; RETURN x;"));

  /** Each gives 2 for 1. */
  private static final List<String> PURE =
      List.of(
          "RETURN (m + 1)::text",
          PL.formatted(
              "y int; BEGIN FOR x, y IN SELECT m + 1, n FROM abs(1) n LOOP RAISE DEBUG 'at %', m; END LOOP; RETURN x;"),
          PL.formatted(
              "BEGIN FOR x IN SELECT * FROM abs(m + 1) LOOP RAISE DEBUG 'at %', m; END LOOP; RETURN x;"),
          "RETURN (SELECT max(g)::text FROM generate_series(m, 2) g)",
          SQL.formatted("SELECT trim(BOTH ' ' FROM substring(' ' || public.twice(m) FROM m))"),
          SQL.formatted(
              "SELECT sum(a)::text FROM (VALUES (m), (m)) v (a), LATERAL unnest(ARRAY[m]) u WHERE a IS DISTINCT FROM m + 1"),
          SQL.formatted(
              "WITH RECURSIVE r (n) AS (SELECT m UNION SELECT 2 FROM r) SELECT max(n)::text FROM r -- FROM members"),
          PL.formatted(
              "BEGIN IF m = 1 THEN RETURN public.f(m + 1); END IF; RETURN left('2 FROM members', 1);"),
          PL.formatted(
              "BEGIN FOR i IN 1..2 LOOP x := i * extract(day FROM date '2020-01-01'); END LOOP; RETURN x;"));

  @BeforeEach
  void declare() throws SQLException {
    site.admin(
        """
        SET search_path = public;
        CREATE FUNCTION peek(m int) RETURNS text RETURN (SELECT faith FROM members WHERE id = m);
        CREATE FUNCTION twice(m int) RETURNS int RETURN 2 * m;
        CREATE OPERATOR !!! (RIGHTARG = int, FUNCTION = peek);
        CREATE DOMAIN checked AS int CHECK (peek(VALUE) <> 'quaker');
        CREATE FUNCTION step(text, int) RETURNS text RETURN peek($2);
        CREATE AGGREGATE gather(int) (SFUNC = step, STYPE = text);
        CREATE FUNCTION by_default(x text DEFAULT peek(1)) RETURNS text RETURN x;
        CREATE FUNCTION other_name(text, bool, bool, text) RETURNS xml LANGUAGE internal AS 'query_to_xml'""");
    site.mesh.apply("pure_functions: [f]\n" + Site.POLICY);
  }

  @Test
  void functionIsUsedOnlyWhileItReadsNoRows() throws SQLException {
    for (int i = 0; i < READERS.size(); i++) {
      define(PURE.get(i % PURE.size()));
      assertThat(site.ask("ads", "SELECT f(1)").rows()).containsExactly("2");
      define(READERS.get(i));
      assertThatThrownBy(() -> site.ask("ads", "SELECT f(1)"), READERS.get(i))
          .hasMessageContaining("function f cannot be traced: pure_functions names it, but")
          .hasFieldOrPropertyWithValue("SQLState", "42000");
    }
  }

  @Test
  void functionInCIsUsedOnlyIfItsExtensionIsKnown() throws SQLException {
    site.admin(
        """
    CREATE EXTENSION intarray;
    CREATE FUNCTION tabulate(text) RETURNS SETOF record LANGUAGE c IMMUTABLE AS '$libdir/tablefunc', 'crosstab';
    CREATE FUNCTION count_of(int[]) RETURNS int LANGUAGE c IMMUTABLE AS '$libdir/_int', 'icount'""");
    site.mesh.apply("pure_functions: [icount, count_of, tabulate]\n" + Site.POLICY);
    assertThat(site.ask("ads", "SELECT icount(ARRAY[7, 8])").rows()).containsExactly("2");
    for (String call :
        List.of(
            "count_of(ARRAY[7, 8])",
            "* FROM tabulate('SELECT 1, 1, faith FROM public.members') AS (n int, faith text)")) {
      assertThatThrownBy(() -> site.ask("ads", "SELECT " + call))
          .hasMessageContaining("written in C");
    }
  }

  @Test
  void aFunctionThatOnlyAParametersTypeCallsIsCounted() throws SQLException {
    site.admin(
        "CREATE FUNCTION even(int) RETURNS bool IMMUTABLE RETURN $1 % 2 = 0;"
            + " CREATE DOMAIN pair AS int CHECK (even(VALUE))");
    site.mesh.apply("pure_functions: [even]\n" + Site.POLICY);
    PGobject two = new PGobject();
    two.setType("pair");
    two.setValue("2");
    assertThat(site.ask("matcher", "SELECT name FROM members WHERE id = ?", two).rows())
        .containsExactly("Bo");
    site.mesh.enforcer("matcher").close();
    assertThat(site.mesh.tallies().stream().flatMap(tally -> tally.flows().stream()))
        .anyMatch(flow -> flow.outcome() == Outcome.CALLED && flow.through().contains("even"));
  }

  private void define(String body) throws SQLException {
    site.admin(
        "SET search_path = public; CREATE OR REPLACE FUNCTION f(m int) RETURNS text "
            + body.replace(" $$", "\n$$"));
  }
}
