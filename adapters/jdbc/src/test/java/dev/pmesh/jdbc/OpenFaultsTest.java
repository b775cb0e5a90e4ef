package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs by which a statement fails, waits or is blocked where it should not. */
class OpenFaultsTest extends OnDatabase {
  @Test
  void lockingReadOfPermittedRowsLocksOnlyItsResult() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'mine'), (2, 'other')");
    Connection ads = site.connection("ads");
    ads.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    ads.setAutoCommit(false);
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE body = 'mine' FOR UPDATE").rows())
        .containsExactly("1");
    List<String> free = site.admin("SELECT id FROM notes FOR UPDATE SKIP LOCKED");
    ExpectedFailure.of("permitted-locks-all", () -> assertThat(free).containsExactly("2"));
  }

  @Test
  void childAndParentCanReturnInOneStatement() throws SQLException {
    site.create("CREATE TABLE t_tree (id int PRIMARY KEY, parent int REFERENCES t_tree)");
    String insert = "INSERT INTO t_tree VALUES (2, 1), (1, NULL)";
    site.write(insert);
    site.write("DELETE FROM t_tree", "clicks");
    ExpectedFailure.of("reinsert-tree", () -> assertNoError("23503", () -> site.write(insert)));
  }

  @Test
  void wholeRowCanBeCastToItsTablesType() throws SQLException {
    site.create("CREATE TABLE t_pairs (a int, b int)");
    site.write("INSERT INTO t_pairs VALUES (1, 2)");
    ExpectedFailure.of(
        "K32",
        () -> assertNoError("42000", () -> site.write("SELECT (p::t_pairs).a FROM t_pairs p")));
  }

  @Test
  void batchThatGivesWaySkipsNoValueOfASequence() throws SQLException {
    site.create("CREATE TABLE t_tags (tag int PRIMARY KEY, n serial)");
    site.batch(
        "app", "INSERT INTO t_tags (tag) VALUES (?) ON CONFLICT (tag) DO NOTHING", List.of(1, 1));
    List<String> first = site.admin("SELECT n FROM t_tags");
    ExpectedFailure.of("K33", () -> assertThat(first).containsExactly("1"));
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
  void secretRowUnderAnOpenlyDeletedKeyLeavesThePermittedRowsOpen() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    site.write("DELETE FROM notes WHERE id = 2");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("1");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    site.write("DELETE FROM notes WHERE id = 2", "religion");
    ExpectedFailure.of(
        "K65",
        () ->
            assertThatCode(() -> site.ask("ads", "SELECT id FROM notes"))
                .doesNotThrowAnyException());
  }

  @Test
  void lookupByAUniqueColumnHasOnlyItsRowsLabel() throws SQLException {
    site.admin("ALTER TABLE notes ADD UNIQUE (body)");
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a')");
    site.write("INSERT INTO notes (id, body) VALUES (2, 'b')", "religion");
    List<String> label = site.write("SELECT id FROM notes WHERE body = 'a'").label();
    ExpectedFailure.of("K71", () -> assertThat(label).isEmpty());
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
