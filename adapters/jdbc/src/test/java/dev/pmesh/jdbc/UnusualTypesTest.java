package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the guard cannot answer as PostgreSQL would, it does not answer at all. */
class UnusualTypesTest extends OnDatabase {
  @ParameterizedTest
  @ValueSource(strings = {"mail = 'ANN'", "'ANN' = ANY (others)", "'ANN'::citext = 'ann'"})
  void anExtensionsTypeIsNotComparedAsText(String condition) throws SQLException {
    assumeCitext();
    site.create(
        """
        SET search_path = public; SET pmesh.busy = on; CREATE EXTENSION citext; RESET pmesh.busy;
        CREATE DOMAIN address AS citext;
        CREATE TABLE t_mail (id int, own citext, mail address, others address[])
        """);
    site.write("INSERT INTO t_mail (id) VALUES (1)");

    assertFails("42000", () -> site.ask("app", "SELECT id FROM t_mail WHERE " + condition));
  }

  @Test
  void aColumnCanBeUsedAsSoonAsItHasABuiltInTypeAgain() throws SQLException {
    assumeCitext();
    site.admin("CREATE EXTENSION citext SCHEMA public; ALTER TABLE notes ALTER body TYPE citext");
    assertFails("42000", () -> site.ask("app", "SELECT body FROM notes"));

    site.admin("ALTER TABLE notes ALTER body TYPE text");

    assertThat(site.ask("app", "SELECT body FROM notes").rows()).isEmpty();
  }

  @Test
  void domainsAndArraysOverOtherTypesCanBeUsed() throws SQLException {
    site.create(
        """
        SET search_path = public; CREATE TYPE mood AS ENUM ('low');
        CREATE DOMAIN feeling AS mood; CREATE DOMAIN codes AS text[];
        CREATE TABLE t_moods (a feeling[], b codes[])
        """);
    site.write("INSERT INTO t_moods VALUES ('{low}', NULL)");

    assertThat(site.ask("app", "TABLE t_moods").rows()).containsExactly("{low}|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT faith_of(2)", "CHECK (VALUE <> faith_of(2))"})
  void aDomainCannotReadRowsOnBehalfOfAStatement(String clause) throws SQLException {
    site.create(
        """
        SET search_path = public;
        CREATE FUNCTION faith_of(int) RETURNS text STABLE
          RETURN (SELECT faith FROM members WHERE id = $1);
        CREATE DOMAIN inner_one AS text %s; CREATE DOMAIN belief AS inner_one;
        CREATE TABLE t_guesses (id int, guess belief)
        """
            .formatted(clause));

    assertFails("42000", () -> site.ask("ads", "INSERT INTO t_guesses VALUES (1) RETURNING guess"));
    assertFails("42000", () -> site.ask("ads", "SELECT 'sikh'::belief, count(*) FROM t_guesses"));
    assertFails("42000", () -> site.ask("ads", "SELECT ARRAY[guess] = '{sikh}' FROM t_guesses"));
    site.admin("ALTER TABLE t_guesses ALTER guess TYPE text");
    assertThat(site.ask("ads", "SELECT guess FROM t_guesses").rows()).isEmpty();
  }

  @Test
  void anExtensionCanBeAddedToAnEnrolledDatabaseAndDropped() throws SQLException {
    assumeCitext();
    site.ask("app", "SELECT count(*) FROM notes");
    String stamp = "SELECT pmesh.at(NULL)";
    var before = site.admin(stamp);

    site.admin("CREATE EXTENSION citext SCHEMA public");
    assertThat(site.admin(stamp)).isNotEqualTo(before);
    site.admin("DROP EXTENSION citext");

    assertThat(site.ask("app", "SELECT count(*) FROM notes").rows()).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t_homes, unnest(places)",
        "SELECT zip FROM t_homes, unnest(places)",
        "SELECT * FROM t_homes, unnest(places) u (a)",
        "SELECT u.* FROM t_homes LEFT JOIN LATERAL unnest(places) WITH ORDINALITY AS u (a, b) ON true",
        "SELECT * FROM t_homes, unnest(ARRAY[1], places)",
        "CREATE TABLE t_copy (n, a) AS SELECT u.* FROM t_homes, unnest(ARRAY[1], places) u",
        "SELECT * FROM unnest(to_tsvector('a cat'))",
        "INSERT INTO notes (body) SELECT p::text FROM t_homes, unnest(places) p",
        "SELECT p.*, id FROM t_homes, unnest(places) p ORDER BY id",
        "CREATE TABLE t_copy AS SELECT p.* FROM t_homes, unnest(places) p"
      })
  void theFieldsOfACompositeAreNotCutOff(String sql) throws SQLException {
    site.create(
        """
        CREATE TYPE public.place AS (city text, zip text);
        CREATE TABLE public.t_homes (id int, places public.place[])
        """);
    site.write("INSERT INTO t_homes VALUES (1, '{\"(Oslo,-)\"}')");

    assertThatThrownBy(() -> site.ask("app", sql))
        .hasMessageContainingAll("unnest", "AS u (a, b)")
        .hasFieldOrPropertyWithValue("SQLState", "42000");
    assertThat(site.ask("app", "SELECT u.* FROM t_homes, unnest(places) u (a, b)").rows())
        .containsExactly("Oslo|-");
    assertFails("42703", () -> site.ask("app", "SELECT zip FROM t_homes"));
  }

  @Test
  void aCopyWithMoreColumnsThanNamesKeepsItsLabelApart() throws SQLException {
    site.create(
        """
        CREATE TYPE public.place AS (city text, zip text);
        CREATE TABLE public.t_homes (id int, places public.place[])
        """);
    site.write("INSERT INTO t_homes VALUES (1, '{\"(Oslo,-)\"}')", "religion");

    site.write(
        "CREATE TABLE t_copy (n, a) AS SELECT u.* FROM t_homes, unnest(ARRAY[1], places) u (x, y, z)");

    assertThat(site.ask("app", "SELECT * FROM t_copy").rows()).containsExactly("1|Oslo|-");
    assertThat(site.admin("SELECT pmesh_label FROM t_copy"))
        .containsExactly(StoredLabel.text(site.mesh.label("religion")));
  }

  private void assumeCitext() throws SQLException {
    assumeFalse(
        site.admin("SELECT 1 FROM pg_available_extensions WHERE name = 'citext'").isEmpty());
  }
}
