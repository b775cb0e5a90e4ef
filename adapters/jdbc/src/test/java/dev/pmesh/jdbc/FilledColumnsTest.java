package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a migration computed a column with is judged even after it has left the schema. */
class FilledColumnsTest extends OnDatabase {
  private static final String POLICY = Site.POLICY + "  t_a.x: []\n  t_a.y: []\n";

  /** Each puts a member's faith into {@code x} or {@code y}, and leaves no call of it behind. */
  private static final List<String> FILLS =
      List.of(
          "ALTER TABLE t_a DROP x, ADD x text DEFAULT peek(1); ALTER TABLE t_a ALTER x DROP DEFAULT",
          """
          CREATE OPERATOR !!! (RIGHTARG = int, FUNCTION = peek);
          ALTER TABLE t_a ADD y text DEFAULT !!! 1 || left(random()::text, 0);
          ALTER TABLE t_a DROP x; ALTER TABLE t_a RENAME y TO x; DROP OPERATOR !!! (NONE, int) CASCADE""",
          """
          CREATE DOMAIN told AS text DEFAULT peek(1); ALTER TABLE t_a DROP x, ADD x told;
          ALTER DOMAIN told DROP DEFAULT""",
          "ALTER TABLE t_a ALTER x TYPE text USING PEEK(x)",
          """
          CREATE OPERATOR * (LEFTARG = int, RIGHTARG = numeric, FUNCTION = peek);
          ALTER TABLE t_a ALTER x TYPE text USING x * 1.0; DROP OPERATOR * (int, numeric)""",
          """
          CREATE CAST (int AS text) WITH FUNCTION peek(int) AS ASSIGNMENT;
          ALTER TABLE t_a ALTER x TYPE text; DROP CAST (int AS text)""",
          """
          CREATE TYPE one AS ENUM ('1'); ALTER TABLE t_a DROP x, ADD x one DEFAULT '1';
          ALTER TABLE t_a ALTER x DROP DEFAULT; CREATE FUNCTION peek(one) RETURNS text RETURN peek(1);
          CREATE CAST (one AS text) WITH FUNCTION peek(one) AS ASSIGNMENT;
          ALTER TABLE t_a ALTER x TYPE text; DROP TYPE one CASCADE""");

  @BeforeEach
  void declare() throws SQLException {
    migrate(
        """
        CREATE FUNCTION peek(m int) RETURNS text LANGUAGE sql STABLE
          AS 'SELECT faith FROM public.members WHERE id = m';
        CREATE FUNCTION peek(m int, numeric) RETURNS text RETURN peek(m)""");
    site.mesh.apply(POLICY);
    renew();
  }

  @Test
  void aColumnIsRefusedUntilThePolicyNamesWhatFilledIt() throws SQLException {
    for (String fill : FILLS) {
      renew();
      migrate(fill);
      assertThat(site.admin("SELECT x FROM t_a")).as(fill).containsExactly("quaker");
      assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_a"))
          .as(fill)
          .hasMessageContainingAll("function peek", "filled column x of t_a", "pure_functions");
      assertThat(site.ask("ads", "SELECT id FROM t_a").rows()).containsExactly("1");
    }
    try (Connection operator = site.operator()) {
      assertThat(UnusableTables.find(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("filled column x of t_a");
    }
    site.mesh.apply(POLICY.replace("sources:", "pure_functions: [peek]\nsources:"));
    assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_a"))
        .hasMessageContaining("peek reads public.members");
    migrate("CREATE FUNCTION plain(m int) RETURNS text RETURN 'n' || m");
    renew();
    migrate("ALTER TABLE t_a ALTER x TYPE text USING plain(x)");
    assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_a")).hasMessageContaining("plain");
    site.mesh.apply(POLICY.replace("sources:", "pure_functions: [plain]\nsources:"));
    assertThat(site.ask("ads", "SELECT x FROM t_a").rows()).containsExactly("n1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN (SELECT faith FROM members WHERE id = m)",
        "LANGUAGE sql AS 'SELECT \"peek\" /* */ (m)'",
        "LANGUAGE sql AS 'SELECT !!! m'",
        "LANGUAGE sql AS 'SELECT m::checked::text'"
      })
  void aFunctionIsJudgedAsItWasWhenItFilledTheColumn(String body) throws SQLException {
    migrate(
        """
        CREATE OPERATOR !!! (RIGHTARG = int, FUNCTION = peek);
        CREATE DOMAIN checked AS int CHECK (peek(VALUE) <> '');
        CREATE FUNCTION helper(m int) RETURNS text %s;
        ALTER TABLE t_a ALTER x TYPE text USING helper(x)"""
            .formatted(body));
    site.mesh.apply(POLICY.replace("sources:", "pure_functions: [helper]\nsources:"));
    for (String change :
        List.of(
            "CREATE OR REPLACE FUNCTION peek(m int) RETURNS text RETURN ''",
            "CREATE OR REPLACE FUNCTION helper(m int) RETURNS text RETURN ''",
            "DROP FUNCTION helper, peek(int) CASCADE")) {
      migrate(change);
      assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_a"))
          .as(change)
          .hasMessageContainingAll("filled column x of t_a", "pure_functions names it");
    }
  }

  @Test
  void aPureFunctionCanBeDroppedOnceItHasFilledTheColumn() throws SQLException {
    migrate(
        """
        CREATE FUNCTION prefix() RETURNS text RETURN 'no peek ';
        CREATE FUNCTION helper(m int) RETURNS text RETURN prefix() || m;
        ALTER TABLE t_a ALTER x TYPE text USING helper(x); DROP FUNCTION helper, prefix""");
    site.mesh.apply(POLICY.replace("sources:", "pure_functions: [helper]\nsources:"));
    assertThat(site.ask("ads", "SELECT x FROM t_a").rows()).containsExactly("no peek 1");

    // As an earlier release noted it.
    migrate(
        "UPDATE pmesh.tables SET columns = columns #- '{x,0,functions}'; SELECT pmesh.new_epoch()");
    assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_a"))
        .hasMessageContaining("was not recorded");
  }

  @Test
  void aFunctionThatFilledAColumnWithNoRecordOfItsTextIsRefused() throws SQLException {
    migrate(
        """
        CREATE FUNCTION helper(m int) RETURNS text RETURN peek(m);
        ALTER TABLE t_a ALTER x TYPE text USING helper(x);
        UPDATE pmesh.tables SET columns = columns #- '{x,0,functions}';
        CREATE OR REPLACE FUNCTION helper(m int) RETURNS text RETURN 'no peek'""");
    site.mesh.apply(POLICY.replace("sources:", "pure_functions: [helper]\nsources:"));
    assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_a"))
        .hasMessageContainingAll("its text was not recorded", "fill anew through the guard");
    assertThat(site.ask("ads", "SELECT id FROM t_a").rows()).hasSize(1);
  }

  @Test
  void aDefaultThatEnrolmentMetCountsUntilTheColumnHasASource() throws SQLException {
    site.create(
        """
        CREATE TABLE t_old (id serial, x text DEFAULT peek(1)); INSERT INTO t_old DEFAULT VALUES""");
    migrate("ALTER TABLE t_old ALTER x DROP DEFAULT");
    site.mesh.apply(POLICY + "  t_old: [profile]\n");
    assertThatThrownBy(() -> site.ask("ads", "SELECT x FROM t_old"))
        .hasMessageContainingAll("function peek", "filled column x of t_old before enrolment");
    assertThat(site.ask("ads", "SELECT id FROM t_old").rows()).containsExactly("1");
    site.mesh.apply(POLICY + "  t_old: [profile]\n  t_old.x: [religion]\n");
    assertThat(site.write("SELECT x FROM t_old").label()).contains("religion");
  }

  @Test
  void aBuiltInFunctionThatReadsRowsIsRememberedUntilTheColumnIsDropped() throws SQLException {
    migrate(
        """
        ALTER TABLE t_a ADD y text DEFAULT query_to_xml('TABLE members', false, true, '')::text;
        ALTER TABLE t_a ALTER y DROP DEFAULT""");
    assertThatThrownBy(() -> site.ask("ads", "TABLE t_a")).hasMessageContaining("query_to_xml");
    migrate("ALTER TABLE t_a DROP y, ADD y text DEFAULT upper('a')");
    assertThat(site.ask("ads", "TABLE t_a").rows()).containsExactly("1|1|A");
  }

  @Test
  void aDefaultCannotComeAndGoInOneCommand() {
    assertThatThrownBy(
            () -> migrate("ALTER TABLE t_a ADD y text DEFAULT peek(1), ALTER y SET DEFAULT ''"))
        .hasMessageContainingAll("would lose", "two commands");
  }

  @Test
  void ordinaryMigrationsLeaveNothingToName() throws SQLException {
    migrate(
        """
        ALTER TABLE t_a ALTER id SET DEFAULT 1, ALTER x SET DEFAULT 1;
        ALTER TABLE t_a ADD y serial, ADD z uuid DEFAULT gen_random_uuid(), ALTER id SET DEFAULT 2,
          ALTER x TYPE numeric USING x * 100;
        ALTER TABLE t_a ALTER id TYPE bigint USING int8(id), ALTER x TYPE float8 USING abs(x)::float8""");
    assertThat(site.ask("ads", "SELECT id, x, y FROM t_a").rows()).containsExactly("1|100|1");
  }

  private void renew() throws SQLException {
    site.create("DROP TABLE IF EXISTS t_a; CREATE TABLE t_a (id int, x int)");
    site.write("INSERT INTO t_a VALUES (1, 1)");
  }

  private void migrate(String ddl) throws SQLException {
    site.admin("SET search_path = public; " + ddl);
  }
}
