package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs by which a statement fails, waits or is blocked where it should not. */
class OpenFaultsTest extends OnDatabase {

  @Test
  void wholeRowCanBeCastToItsTablesType() throws SQLException {
    site.create("CREATE TABLE t_pairs (a int, b int)");
    site.write("INSERT INTO t_pairs VALUES (1, 2)");
    ExpectedFailure.of(
        "K32",
        () -> assertNoError("42000", () -> site.write("SELECT (p::t_pairs).a FROM t_pairs p")));
  }

  @Test
  void rowsThatOneTransactionUpdatesKeepTheirOwnLabels() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    try (Scope zone = site.enter("app")) {
      for (String sql :
          List.of(
              "BEGIN",
              "UPDATE notes SET n = 1 WHERE id = 1",
              "UPDATE notes SET n = 1 WHERE id = 2",
              "COMMIT")) {
        Site.run(site.connection("app"), sql);
      }
    }
    List<String> label = site.labelOf("notes", 1);
    ExpectedFailure.of("K64", () -> assertThat(label).isEmpty());
  }

  @Test
  void lookupByAUniqueColumnHasOnlyItsRowsLabel() throws SQLException {
    site.admin("ALTER TABLE notes ADD UNIQUE (body)");
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a')");
    site.write("INSERT INTO notes (id, body) VALUES (2, 'b')", "religion");
    List<String> label = site.write("SELECT id FROM notes WHERE body = 'a'").label();
    assertThat(label).isEmpty();
  }

  @Test
  void alsoIfItFindsNothing() throws SQLException {
    site.admin("ALTER TABLE notes ADD UNIQUE (body)");
    site.write("INSERT INTO notes (id, body) VALUES (2, 'b')", "religion");
    List<String> label = site.write("SELECT id FROM notes WHERE body = 'a'").label();
    ExpectedFailure.of("K71", () -> assertThat(label).isEmpty());
  }

  @Test
  void keyThatIsSetToItselfInAnotherSpellingLabelsNoOtherRow() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    site.write("UPDATE notes SET id = 0 + 1, n = 1 WHERE id = 1 AND n = 0");
    site.write("INSERT INTO notes (id) VALUES (2)");
    List<String> label = site.labelOf("notes", 2);
    ExpectedFailure.of("same-key-update-closes-table", () -> assertThat(label).isEmpty());
  }

  private interface Statements {
    void run() throws SQLException;
  }

  /** Any other error is not that of the open bug, and is thrown. */
  private static void assertNoError(String state, Statements statements) throws SQLException {
    try {
      statements.run();
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isNotEqualTo(state);
      throw e;
    }
  }
}
