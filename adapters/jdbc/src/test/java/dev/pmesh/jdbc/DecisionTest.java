package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.jdbc.internal.guard.RelayedConnection;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The end of a transaction carries what its zone has read by then. */
class DecisionTest extends OnDatabase {
  private static final String FAITH = "SELECT faith FROM members WHERE id = 1";

  private interface Step {
    void on(Connection connection) throws SQLException;
  }

  private static final Map<String, Step> ENDS =
      Map.of(
          "commit", Connection::commit,
          "COMMIT", c -> Site.run(c, "COMMIT"),
          "auto-commit", c -> c.setAutoCommit(true),
          "rollback", Connection::rollback,
          "ROLLBACK", c -> Site.run(c, "ROLLBACK"),
          "close", Connection::close,
          "abort", c -> c.abort(Runnable::run),
          "savepoint",
              c -> {
                Site.run(c, "ROLLBACK TO start");
                c.commit();
              },
          "savepoint, then the rest",
              c -> {
                Site.run(c, "ROLLBACK TO SAVEPOINT start");
                c.rollback();
              },
          "failure",
              c -> {
                assertFails("22012", () -> Site.run(c, "SELECT 1 / 0"));
                c.rollback();
              });

  @Test
  void everyEndLabelsEveryKindOfWriteAndNoOtherRow() throws SQLException {
    int base = 0;
    for (Map.Entry<String, Step> end : ENDS.entrySet()) {
      int id = base += 10;
      site.write("INSERT INTO notes (id) SELECT generate_series(%d, %d)".formatted(id, id + 4));
      Step writes =
          c -> {
            Site.run(c, "SAVEPOINT start");
            Site.run(c, "UPDATE notes SET n = 1 WHERE id = ?", id + 1);
            Site.run(c, "DELETE FROM notes WHERE id BETWEEN ? AND ?", id + 2, id + 3);
            Site.run(c, "UPDATE notes SET id = id + 1 WHERE id = ? RETURNING id", id + 4);
            Site.run(c, "INSERT INTO notes (id) VALUES (?)", id + 6);
            batch(c, "INSERT INTO notes (id) VALUES (?)", id + 7, id + 8);
          };
      decide(writes, end.getValue());
      for (int i = 0; i < 10; i++) {
        assertThat(site.labelOf("notes", id + i).contains("religion"))
            .as("row %d after %s", i, end.getKey())
            .isEqualTo(i != 0 && i != 9);
      }
    }
  }

  @Test
  void writeWhoseKeysHaveNoRoomIsNotCommittedUnderAHigherLabel() throws SQLException {
    for (String rows : List.of("generate_series(10, 11)", "id + 10 FROM members")) {
      String insert = "INSERT INTO notes (id) SELECT " + rows;
      decide(
          c -> withRoomFor(8, c, insert),
          c -> {
            SQLException error = catchThrowableOfType(SQLException.class, c::commit);
            ExpectedFailure.of("engine-large-writes", () -> assertThat((Throwable) error).isNull());
            assertThat(error.getSQLState()).isEqualTo("54000");
          });
      assertThat(site.admin("SELECT id FROM notes")).isEmpty();
      decide(c -> withRoomFor(100, c, insert), Connection::commit);
      assertThat(site.admin("SELECT pmesh_label FROM notes WHERE id = 11"))
          .singleElement()
          .matches(label -> StoredLabel.parse(label).label().covers(site.mesh.label("religion")));
      site.create("DROP TABLE notes; CREATE TABLE notes (id bigint PRIMARY KEY)");
    }
  }

  private static void withRoomFor(long bytes, Connection connection, String sql)
      throws SQLException {
    connection.unwrap(RelayedConnection.class).setMostKeyBytes(bytes);
    Site.run(connection, sql);
  }

  @Test
  void tableWithPurposesTakesNeitherTheCommitNorTheRollbacksLabel() throws SQLException {
    Step pick = c -> Site.run(c, "INSERT INTO ads_picks VALUES (1, 'x')");
    decide(pick, c -> assertBlocked(c::commit));
    decide(pick, Connection::rollback);
    decide(
        c -> Site.run(c, "INSERT INTO notes (id) VALUES (1)"),
        c -> {
          Savepoint before = c.setSavepoint();
          assertBlocked(() -> pick.on(c));
          c.rollback(before);
          c.commit();
        });
    assertThat(site.ask("ads", "SELECT count(*) FROM ads_picks").rows()).containsExactly("0");
    assertBlocked(() -> site.ask("ads", "SELECT count(*) FROM notes"));

    try (Scope zone = site.enter("app");
        Connection c = begin()) {
      pick.on(c);
      Site.run(c, "SELECT name FROM members WHERE id = 1");
      c.commit();
    }
    assertThat(site.ask("ads", "SELECT body FROM ads_picks WHERE id = 1"))
        .isEqualTo(new Site.Answer(List.of("x"), List.of("profile")));
  }

  @Test
  void rowsAreFoundByAnyKeyOrNone() throws SQLException {
    site.create(
        """
        CREATE TABLE t_pairs (who text, day timestamptz, id serial, PRIMARY KEY (who, day));
        CREATE TABLE t_heap (id int)""");
    String odd = "a\"b,[c]\\";
    String pair = "INSERT INTO t_pairs (who, day) VALUES (?, '2020-01-01 00:00:00.5+03')";
    String read = "SELECT id FROM t_pairs WHERE who = ? AND day = '2019-12-31 21:00:00.5Z'";
    site.write("INSERT INTO t_heap VALUES (1), (2), (3)");
    decide(c -> batch(c, pair, odd, "b"), Connection::commit);
    decide(c -> Site.run(c, pair, "c"), Connection::rollback);
    for (String who : List.of(odd, "b", "c")) {
      assertBlocked(() -> site.ask("ads", read, who));
    }
    assertThat(site.ask("ads", read, "d").rows()).isEmpty();
    decide(c -> batch(c, pair, "x".repeat(300), "e"), c -> assertFails("54000", c::commit));

    decide(c -> Site.run(c, "UPDATE t_heap SET id = 4 WHERE id = 1"), Connection::rollback);
    decide(c -> Site.run(c, "UPDATE t_heap SET id = 5 WHERE id = 2"), Connection::commit);
    assertThat(site.admin("SELECT count(*) FROM t_heap GROUP BY pmesh_label ORDER BY min(id)"))
        .containsExactly("2", "1");
  }

  @Test
  void readerOfPermittedRowsCannotTellACommitFromARollback() throws SQLException {
    String ids = "SELECT id FROM notes ORDER BY 1";
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3), (4)");
    decide(c -> Site.run(c, "INSERT INTO notes (id) VALUES (5)"), Connection::commit);
    decide(c -> Site.run(c, "INSERT INTO notes (id) VALUES (6)"), Connection::rollback);
    decide(c -> Site.run(c, "UPDATE notes SET n = 1 WHERE id = 2"), Connection::commit);
    decide(c -> Site.run(c, "UPDATE notes SET n = 1 WHERE id = 3"), Connection::rollback);
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    for (int id : new int[] {2, 3}) {
      assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = ?", id));
    }
    site.mesh.apply(Site.POLICY.replace("opt_outs: [no_ads]", "opt_outs: [religion]"));
    assertThat(site.ask("ads", ids).rows()).containsExactly("1", "4");

    decide(c -> Site.run(c, "DELETE FROM notes WHERE id = 4"), Connection::commit);
    assertBlocked(() -> site.ask("ads", ids));
  }

  @Test
  void publicDeleteThatASecretCommitsIsNotHiddenByTheKeysOtherTombstones() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    site.write("DELETE FROM notes");
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    decide(c -> Site.run(c, "DELETE FROM notes WHERE id = 1"), Connection::commit);
    decide(
        c -> Site.run(c, "DELETE FROM notes WHERE id = 2"),
        c -> {
          Site.run(c, "INSERT INTO notes (id) VALUES (2)");
          Site.run(c, "DELETE FROM notes WHERE id = 2");
          c.commit();
        });
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 2"));
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 3").rows()).isEmpty();
  }

  @Test
  void writersZoneCountsWhoeverEndsTheTransaction() throws SQLException {
    for (int id = 1; id <= 2; id++) {
      try (Connection c = begin()) {
        try (Scope writer = site.enter("app")) {
          Site.run(c, "INSERT INTO notes (id) VALUES (?)", id);
          Site.run(site.connection("app"), FAITH);
        }
        try (Scope other = id == 1 ? site.enter("app") : null) {
          c.commit();
        }
      }
      assertThat(site.labelOf("notes", id)).contains("religion");
    }
  }

  @Test
  void nothingIsWrittenAgainUnlessTheZoneRose() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "location");
    try (Scope zone = site.enter("app");
        Connection c = begin()) {
      Site.run(c, FAITH);
      Site.run(c, "INSERT INTO notes (id) VALUES (2)");
      c.rollback();
      Site.run(c, "UPDATE notes SET n = 1 WHERE id = 1");
      c.commit();
    }
    assertThat(site.labelOf("notes", 2)).isEmpty();
    // The table's first three versions: the two inserts and the update.
    assertThat(site.admin("SELECT ctid FROM notes")).containsExactly("(0,3)");
  }

  @Test
  void errorThatForcesARollbackLeavesNoLabel() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    try (Scope zone = site.enter("app");
        Connection c = begin()) {
      Site.run(c, "INSERT INTO notes (id) VALUES (2)");
      assertFails("23505", () -> Site.run(c, "INSERT INTO notes (id) VALUES (1)"));
      assertThat(site.zoneLabel()).contains("religion");
      c.rollback();
    }
    assertThat(site.labelOf("notes", 2)).isEmpty();
  }

  /** A zone that had the label could as well have left out the write, which no label shows. */
  @Test
  void rollbackLeavesATombstoneExactlyIfTheLabelRoseAfterTheWrite() throws SQLException {
    Label ofTheRead = site.mesh.label("religion", "profile");
    for (int id : List.of(1, 4)) {
      boolean heldBefore = id == 1;
      try (Scope thread =
          Custody.of(heldBefore ? ofTheRead : Label.PUBLIC).resume(Custody.Tenure.CALLBACK)) {
        decide(
            c -> batch(c, "INSERT INTO notes (id) VALUES (?)", id, id + 1), Connection::rollback);
      }
      assertThat(site.labelOf("notes", id + 1).contains("religion")).isEqualTo(!heldBefore);
    }
  }

  /** Writes in a public zone, reads a faith, and only then ends the transaction. */
  private void decide(Step writes, Step end) throws SQLException {
    try (Scope zone = site.enter("app");
        Connection connection = begin()) {
      writes.on(connection);
      Site.run(connection, FAITH);
      end.on(connection);
    }
  }

  private Connection begin() throws SQLException {
    Connection connection = site.source("app").getConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  private static void batch(Connection connection, String sql, Object... values)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (Object value : values) {
        statement.setObject(1, value);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }
}
