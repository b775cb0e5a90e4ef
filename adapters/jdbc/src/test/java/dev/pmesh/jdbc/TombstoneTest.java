package dev.pmesh.jdbc;

import static java.sql.Connection.TRANSACTION_READ_COMMITTED;
import static java.sql.Connection.TRANSACTION_REPEATABLE_READ;
import static java.sql.Connection.TRANSACTION_SERIALIZABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tombstones tie together only statements about the same row. */
class TombstoneTest extends OnDatabase {
  private static final String LIKES =
      "CREATE TABLE t_likes (member bigint, other int, PRIMARY KEY (member, other))";

  /** Both transactions run on one thread, so a wait for a lock would end in a timeout. */
  @ParameterizedTest
  @ValueSource(
      ints = {TRANSACTION_READ_COMMITTED, TRANSACTION_REPEATABLE_READ, TRANSACTION_SERIALIZABLE})
  void insertsOfDifferentRowsNeverMeet(int isolation) throws SQLException {
    site.create(LIKES);
    site.write("INSERT INTO t_likes VALUES (1, 9)");
    site.write("DELETE FROM t_likes WHERE member = 1 AND other = 9");
    crosswise(isolation, "INSERT INTO t_likes VALUES (%d, %d)");
    assertThat(site.admin("SELECT count(*) FROM t_likes")).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(ints = {TRANSACTION_READ_COMMITTED, TRANSACTION_REPEATABLE_READ})
  void deletesOfDifferentRowsNeverMeet(int isolation) throws SQLException {
    site.create(
        LIKES
            + "; CREATE TABLE t_days (id numeric PRIMARY KEY); CREATE TABLE t_heap (a int, b int)"
            + "; CREATE TABLE t_odd (a money, b int, PRIMARY KEY (a, b))");
    for (String table : List.of("t_likes", "t_heap", "t_odd")) {
      site.write("INSERT INTO " + table + " VALUES ('1', 1), ('1', 2), ('2', 1), ('2', 2)");
    }
    site.write("INSERT INTO t_days VALUES (1.1), (1.2), (2.1), (2.2)");
    crosswise(isolation, "DELETE FROM t_likes WHERE member = %d AND other = %d");
    crosswise(isolation, "DELETE FROM t_days WHERE id = %d.%d");
    crosswise(isolation, "DELETE FROM t_heap WHERE a = %d AND b = %d");
    crosswise(isolation, "DELETE FROM t_odd WHERE a = '%d' AND b = %d");
  }

  @Test
  void childAndParentCanReturnInOneStatement() throws SQLException {
    site.create("CREATE TABLE t_tree (id int PRIMARY KEY, parent int REFERENCES t_tree)");
    String insert = "INSERT INTO t_tree VALUES (2, 1), (1, NULL)";
    site.write(insert);
    site.write("DELETE FROM t_tree", "clicks");
    assertFails("23503", () -> site.write("INSERT INTO t_tree VALUES (2, 1)"));
    site.write(insert);
    assertThat(site.admin("SELECT id FROM t_tree ORDER BY id")).containsExactly("1", "2");
    assertThat(site.labelOf("t_tree", 1)).contains("clicks");
    assertThat(site.labelOf("t_tree", 2)).contains("clicks");
    site.write("UPDATE t_tree SET id = 3 WHERE id = 2");
    assertThat(site.labelOf("t_tree", 3)).contains("clicks");
  }

  @Test
  void eachKeyHasItsOwnTombstoneHoweverItIsWritten() throws SQLException {
    site.create(
        """
        CREATE TYPE mood AS ENUM ('calm', 'busy');
        CREATE TABLE t_k (id int, n numeric, c char(3), m mood, at timestamptz(0),
          PRIMARY KEY (id, n, c, m, at))""");
    site.write("INSERT INTO t_k VALUES (1, 1.0, 'a', 'calm', '2020-01-01 01:00+01')", "religion");
    site.write("DELETE FROM t_k WHERE id = 1");
    site.admin("ALTER TYPE mood RENAME VALUE 'calm' TO 'still'");
    String lookup =
        "SELECT id FROM t_k WHERE id = 1 AND c = 'a ' AND m = 'still'"
            + " AND at = '2020-01-01 00:00Z' AND n = ";
    assertThat(site.ask("app", lookup + "1.00").label()).containsExactly("religion");
    assertThat(site.ask("app", lookup + "2").label()).isEmpty();
    assertThat(site.labelOf("t_k", 1)).containsExactly("religion");
    assertThat(site.labelOf("t_k", 2)).isEmpty();
    site.write(
        "INSERT INTO t_k SELECT 1, n, 'a ', 'still', '2020-01-01 00:00Z' FROM (VALUES (1), (2)) v (n)");
    assertThat(site.ask("app", lookup + "1"))
        .isEqualTo(new Site.Answer(List.of("1"), List.of("religion")));
    assertThat(site.ask("ads", lookup + "2").rows()).containsExactly("1");
  }

  @Test
  void anInsertLooksForTombstonesOnlyOnceItsTableHasHadADelete() throws SQLException {
    site.write("INSERT INTO ads_picks (id) VALUES (1)");
    site.write("DELETE FROM ads_picks");
    try (Connection holder = site.operator()) {
      holder.setAutoCommit(false);
      Site.run(holder, "LOCK TABLE pmesh.tombstones");
      promptly(site.connection("app"), "INSERT INTO notes (id) VALUES (1)");
      // The timeout's label is behind the same lock.
      assertThatThrownBy(
              () -> promptly(site.connection("app"), "INSERT INTO ads_picks VALUES (1)", 1))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("57014");
    }
  }

  @Test
  void anInsertThatWaitsForATablesFirstDeleteTakesItsTombstone() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)");
    Connection deleter = site.connection("matcher");
    deleter.setAutoCommit(false);
    FutureTask<Site.Answer> upsert =
        new FutureTask<>(
            () -> site.write("INSERT INTO notes VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1"));
    try (Scope scope = site.enter("matcher", "religion")) {
      Site.run(deleter, "UPDATE notes SET n = 2 WHERE id = 1");
    }
    new Thread(upsert).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !site.admin("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    try (Scope scope = site.enter("matcher", "religion")) {
      Site.run(deleter, "DELETE FROM notes WHERE id = 1");
      deleter.commit();
    }
    upsert.get();
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
  }

  @Test
  void anInsertOnAnOldSnapshotCannotMissTheDeleteOfItsKey() throws SQLException {
    site.create(LIKES);
    site.write("INSERT INTO t_likes VALUES (1, 1), (1, 2)", "religion");
    site.write("DELETE FROM t_likes WHERE member = 1 AND other = 2");
    try (Connection old = begin(TRANSACTION_REPEATABLE_READ)) {
      promptly(old, "INSERT INTO t_likes VALUES (1, 2), (1, 3)");
      site.write("DELETE FROM t_likes WHERE member = 1 AND other = 1");
      promptly(old, "INSERT INTO t_likes VALUES (1, 4)");
      String read = "SELECT other FROM t_likes WHERE member = 1 AND other = ";
      assertThat(promptly(old, read + 2)).containsExactly("religion");
      assertThat(promptly(old, read + 3)).isEmpty();
      assertFails("40001", () -> promptly(old, "INSERT INTO t_likes VALUES (1, 1)"));
    }
  }

  /** Two transactions each take a row of both members, in opposite orders. */
  private void crosswise(int isolation, String sql) throws SQLException {
    try (Connection one = begin(isolation);
        Connection two = begin(isolation)) {
      promptly(one, sql.formatted(1, 1));
      promptly(two, sql.formatted(2, 2));
      promptly(one, sql.formatted(2, 1));
      promptly(two, sql.formatted(1, 2));
      try (Scope scope = site.enter("app")) {
        one.commit();
        two.commit();
      }
    }
  }

  private Connection begin(int isolation) throws SQLException {
    Connection connection = site.source("app").getConnection();
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(isolation);
    return connection;
  }

  private List<String> promptly(Connection connection, String sql) throws SQLException {
    return promptly(connection, sql, 30);
  }

  /** Gives the label of a public zone after the statement. */
  private List<String> promptly(Connection connection, String sql, int seconds)
      throws SQLException {
    try (Scope scope = site.enter("app");
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setQueryTimeout(seconds);
      statement.execute();
      return site.zoneLabel();
    }
  }
}
