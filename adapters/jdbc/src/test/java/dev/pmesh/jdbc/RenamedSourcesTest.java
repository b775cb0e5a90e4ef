package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Data gains no source by a renaming until the roots have looked for its earlier copies. */
class RenamedSourcesTest extends OnDatabase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t_later      | ALTER TABLE notes RENAME TO t_later                     | body FROM t_later | notes
          t_later.body | ALTER TABLE notes RENAME TO t_later                     | body FROM t_later | notes.body
          t_known      | DROP TABLE t_known; ALTER TABLE notes RENAME TO t_known | count(*) FROM t_known | notes
          t_known.body | DROP TABLE t_known; ALTER TABLE notes RENAME TO t_known | body FROM t_known | notes.body
          notes.creed  | ALTER TABLE notes RENAME body TO creed                  | creed FROM notes  | notes.body
          """)
  void aNameThatHadItsSourceFirstIsRefusedUntilTheOldNameHasItToo(
      String source, String migration, String read, String former) throws SQLException {
    site.create("CREATE TABLE t_known (id int PRIMARY KEY, body text)");
    enrol();
    site.admin(migration);
    String policy = Site.POLICY + "  " + source + ": {categories: [religion], absent: true}\n";
    site.mesh.apply(policy);

    String cure = "Give " + former + " the source religion too";
    assertThatThrownBy(() -> site.ask("matcher", "SELECT " + read)).hasMessageContaining(cure);
    assertThatThrownBy(this::enrol).hasMessageContaining(cure);
    assertThatThrownBy(() -> site.ask("app", "SELECT " + read)).hasMessageContaining(cure);
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).contains("Ann");

    site.mesh.apply(policy + "  " + former + ": [religion]\n");
    site.ask("matcher", "SELECT " + read);
    assertBlocked(() -> site.ask("ads", "SELECT " + read));
    enrol();
  }

  @Test
  void anEnrolmentThatComesFirstDoesNotHideItFromGuards() throws SQLException {
    enrol();
    site.admin("ALTER TABLE notes RENAME TO t_notes");
    site.mesh.apply(Site.POLICY + "  t_notes.body: [religion]\n");
    assertThatThrownBy(this::enrol).hasMessageContaining("Give notes.body");
    assertThatThrownBy(() -> site.ask("matcher", "SELECT body FROM t_notes"))
        .hasMessageContaining("Give notes.body");
    assertThat(site.ask("ads", "SELECT count(id) FROM t_notes").rows()).hasSize(1);
  }

  @Test
  void aSourceThatComesOnceTheRootsKnowOfTheRenamingNeedsNothingMore() throws SQLException {
    enrol();
    site.admin("ALTER TABLE notes RENAME TO t_notes");
    enrol();
    site.mesh.apply(Site.POLICY + "  t_notes: [religion]\n  t_again: [religion]\n");
    assertBlocked(() -> site.ask("ads", "SELECT body FROM t_notes"));
    site.admin("ALTER TABLE t_notes RENAME TO t_again");
    assertThat(site.ask("matcher", "SELECT count(body) FROM t_again").rows()).hasSize(1);
    enrol();
  }

  @Test
  void norDoesAColumnThatNobodyCouldReadUnderItsOldName() throws SQLException {
    enrol();
    site.admin("ALTER TABLE members ADD draft text");
    site.admin("ALTER TABLE members DROP faith CASCADE; ALTER TABLE members RENAME draft TO faith");
    assertThat(site.ask("matcher", "SELECT count(faith) FROM members").rows()).containsExactly("0");
    enrol();
  }

  private void enrol() throws SQLException {
    try (Connection operator = site.operator()) {
      Enrolment.registerNames(operator, site.mesh.registry(), site.mesh.policy());
    }
  }
}
