package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Open bugs by which a statement fails, waits or is blocked where it should not. */
class OpenFaultsTest extends OnDatabase {

  @Test
  void wholeRowCanBeCastToItsTablesType() throws SQLException {
    site.create("CREATE TABLE t_pairs (a int, b int)");
    site.write("INSERT INTO t_pairs VALUES (1, 2)");
    ExpectedFailure.of(
        "whole-row-cast-refused",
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
    ExpectedFailure.of("transaction-rows-share-labels", () -> assertThat(label).isEmpty());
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
    ExpectedFailure.of("unique-miss-labels-table", () -> assertThat(label).isEmpty());
  }

  @Test
  void keyThatIsSetToItselfInAnotherSpellingLabelsNoOtherRow() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    site.write("UPDATE notes SET id = 0 + 1, n = 1 WHERE id = 1 AND n = 0");
    site.write("INSERT INTO notes (id) VALUES (2)");
    List<String> label = site.labelOf("notes", 2);
    ExpectedFailure.of("same-key-update-closes-table", () -> assertThat(label).isEmpty());
  }

  @Test
  void listedKeysLabelNoOthersThoughTheirInsertReadsAnotherTable() throws SQLException {
    site.create(
        "CREATE TABLE t_days (id int, day int, k text UNIQUE, PRIMARY KEY (day, id));"
            + "CREATE TABLE t_names (id int PRIMARY KEY, k text)");
    site.write("INSERT INTO t_days VALUES (1, 1, 'a')", "religion");
    site.write(
        "INSERT INTO t_days VALUES (2, 2, (SELECT k FROM t_names WHERE id = 1)), (3, 3, 'a')"
            + " ON CONFLICT DO NOTHING");
    site.write("INSERT INTO t_days VALUES (7, 3, 'b')");
    List<String> label = site.write("SELECT id FROM t_days WHERE day = 3 AND id = 7").label();
    ExpectedFailure.of("listed-keys-label-whole-table", () -> assertThat(label).isEmpty());
  }

  @Test
  void secretRowUnderAKeyWithALabelledTombstoneIsLeftOut() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    for (String category : List.of("clicks", "religion")) {
      site.write("INSERT INTO notes (id) VALUES (2)", category);
      site.write("DELETE FROM notes WHERE id = 2", category);
    }
    Throwable block = readOfPermittedRows();
    ExpectedFailure.of("tombstone-blocks-permitted-rows", () -> assertThat(block).isNull());
  }

  @Test
  void permittedRowsStayOpenAfterACopyOfRowsWithLabelsOfTheirOwn() throws SQLException {
    site.create("CREATE TABLE t_from (id int PRIMARY KEY)");
    site.write("INSERT INTO t_from VALUES (1)", "religion");
    site.write("INSERT INTO notes (id) SELECT id FROM t_from");
    assertThat(readOfPermittedRows()).isNull();
    site.write("INSERT INTO notes (id) VALUES (10)");
    Throwable block = readOfPermittedRows();
    ExpectedFailure.of("free-keys-close-permitted-rows", () -> assertThat(block).isNull());
  }

  @Test
  void raiseDoesNotWaitForALoadThatBringsAnUndeclaredLabel() throws SQLException {
    String label = StoredLabel.text(site.mesh.label("location"));
    try (Connection load =
        site.lock("INSERT INTO notes (id, pmesh_label) VALUES (900, '" + label + "')")) {
      // A raise must update this row.
      List<String> free =
          site.admin(
              "SELECT 1 FROM pmesh.tables WHERE rel = 'notes'::regclass FOR NO KEY UPDATE SKIP LOCKED");
      ExpectedFailure.of("raise-waits-for-operators-load", () -> assertThat(free).hasSize(1));
    }
  }

  private @Nullable BlockedException readOfPermittedRows() throws SQLException {
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    return catchThrowableOfType(
        BlockedException.class, () -> site.ask("ads", "SELECT id FROM notes"));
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
