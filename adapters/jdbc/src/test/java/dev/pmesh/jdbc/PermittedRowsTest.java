package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PermittedRowsTest extends OnDatabase {
  private static final String SUM = "SELECT sum(body::int) FROM notes";
  private GuardedConnection connection;

  @BeforeEach
  void fill() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, '1'), (2, '2')", "clicks");
    site.write("INSERT INTO notes (id, body) VALUES (3, 'secret'), (4, '4')", "clicks", "no_ads");
    connection = site.connection("app").unwrap(GuardedConnection.class);
    connection.setReader("ads");
  }

  @Test
  void lockingReadOfOneTableLocksOnlyItsResult() throws SQLException {
    site.create("CREATE TABLE t_jobs (id int PRIMARY KEY, n int)");
    site.write("INSERT INTO t_jobs VALUES (1, 0)", "religion");
    site.write("INSERT INTO t_jobs VALUES (2, 1), (3, 2)");
    Connection ads = site.connection("ads");
    ads.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    ads.setAutoCommit(false);
    for (String rest :
        List.of(
            "WHERE 1 / n = 1 FOR UPDATE",
            "j WHERE id IN (1, 2, 3) AND 1 / j.n = 1 OR false FOR NO KEY UPDATE OF j NOWAIT",
            "WHERE id BETWEEN 1 AND 3 AND n < 2 FOR SHARE LIMIT 5",
            "ORDER BY 1 / n DESC LIMIT 1 FOR UPDATE")) {
      assertThat(site.ask("ads", "SELECT id FROM t_jobs " + rest).rows()).containsExactly("2");
      assertThat(site.admin("SELECT id FROM t_jobs FOR UPDATE SKIP LOCKED"))
          .as(rest)
          .containsExactlyInAnyOrder("1", "3");
      ads.rollback();
    }
  }

  @Test
  void secretRollbackAtTheKeyOfAHiddenRowBlocksNothing() throws SQLException {
    connection.setReader(null);
    site.write("DELETE FROM notes WHERE id = 3", "no_ads");
    try (Scope zone = site.enter("app")) {
      for (String sql :
          List.of(
              "BEGIN",
              "INSERT INTO notes (id) VALUES (3), (4) ON CONFLICT (id) DO UPDATE SET n = 1",
              "SELECT faith FROM members",
              "ROLLBACK")) {
        Site.run(site.connection("app"), sql);
      }
    }
    assertThat(site.labelOf("notes", 3)).contains("religion");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.ask("ads", SUM).rows()).containsExactly("3");
  }

  @Test
  void secretRowUnderAnOpenlyDeletedKeyIsLeftOut() throws SQLException {
    connection.setReader(null);
    site.create("CREATE TABLE t_a (id int PRIMARY KEY)");
    site.write("INSERT INTO t_a VALUES (1), (2)");
    site.write("DELETE FROM t_a WHERE id = 2");
    site.write("INSERT INTO t_a VALUES (2)", "religion");
    site.write("DELETE FROM t_a WHERE id = 2", "religion");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.ask("ads", "SELECT id FROM t_a").rows()).containsExactly("1");
    site.write("DELETE FROM t_a WHERE id = 1");
    site.write("INSERT INTO t_a VALUES (1)");
    site.write("DELETE FROM t_a WHERE id = 1", "religion");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM t_a"));
  }

  @Test
  void oneOptOutClosesTheTableUnlessTheModeIsOn() throws SQLException {
    assertBlocked(() -> site.ask("app", "SELECT count(*) FROM notes"));
    connection.setPermittedRowsOnly(true);
    assertThat(site.ask("app", SUM)).isEqualTo(new Answer(List.of("3"), List.of("clicks")));
    assertThat(site.mesh.audit())
        .filteredOn(event -> event.kind() == AuditEvent.Kind.OMISSION)
        .extracting(
            AuditEvent::source, AuditEvent::destination, AuditEvent::count, AuditEvent::label)
        .containsExactly(tuple("notes", "ads", 2L, site.mesh.label("clicks", "no_ads")));
    connection.setReader(null);
    assertThat(site.ask("app", "SELECT count(*) FROM notes").rows()).containsExactly("4");
  }

  @Test
  void warningTellsNoMoreThanABlockWould() throws SQLException {
    site.ask("matcher", "DELETE FROM notes WHERE id = 4");
    connection.setPermittedRowsOnly(true);
    try (Scope zone = site.enter("app");
        Statement statement = connection.createStatement()) {
      for (String rows : List.of("", " WHERE id = 3", " WHERE id = 4")) {
        assertThat((Throwable) statement.executeQuery(SUM + rows).getWarnings())
            .isSameAs(statement.getWarnings())
            .hasMessage("permitted rows only: the result may lack rows of notes");
      }
      statement.executeQuery(SUM + " WHERE id IN (1, 2, 9)");
      assertThat((Throwable) statement.getWarnings()).isNull();
    }
  }

  @Test
  void rowsAreLeftOutOfJoinsAndViewsButColumnsStillBlock() throws SQLException {
    site.admin("CREATE VIEW v AS SELECT id FROM notes");
    connection.setPermittedRowsOnly(true);
    assertThat(
            site.ask("app", "SELECT name, v.id FROM members JOIN v USING (id) ORDER BY 1").rows())
        .containsExactly("Ann|1", "Bo|2");
    assertBlocked(() -> site.ask("app", "SELECT faith FROM members"));
  }

  @Test
  void partialResultNeedsItsAuditRecord() throws SQLException {
    connection.setPermittedRowsOnly(true);
    site.mesh.failAudit();
    assertThatThrownBy(() -> site.ask("app", SUM)).isInstanceOf(RefusedException.class);
    assertThat(site.ask("app", SUM + " WHERE id IN (1, 2)").rows()).containsExactly("3");
  }

  @Test
  void permittedRowThatGainsALabelDuringTheQueryIsNotLeftOut() throws Exception {
    String query = "SELECT count(*) FROM notes LEFT JOIN ads_picks USING (id)";
    connection.setPermittedRowsOnly(true);
    connection.setAutoCommit(false);
    FutureTask<Answer> answer = new FutureTask<>(() -> site.ask("app", query));
    try (Connection holder = site.operator()) {
      // Holds the query between counting the first table's labels and reading its rows.
      holder.setAutoCommit(false);
      Site.run(holder, "LOCK TABLE ads_picks");
      new Thread(answer).start();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !site.admin("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      try (Scope scope = site.enter("matcher", "location")) {
        Site.run(site.connection("matcher"), "UPDATE notes SET n = 1 WHERE id = 1");
      }
    }
    assertThat(answer.get()).isEqualTo(new Answer(List.of("2"), List.of("clicks", "location")));
  }

  @Test
  void lockingReadComputesNothingFromForbiddenRowsAndLeavesThemFree() throws SQLException {
    site.create("CREATE TABLE t_jobs (id int PRIMARY KEY, owner varchar(9), n int)");
    site.write("INSERT INTO t_jobs VALUES (1, 'mine', 1), (2, 'other', 1)");
    site.write("INSERT INTO t_jobs VALUES (3, 'mine', 1), (4, 'mine', 0)", "religion");
    Connection ads = site.connection("ads");
    ads.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    ads.setAutoCommit(false);
    for (String sql :
        List.of(
            "SELECT id, owner FROM t_jobs WHERE 1 / coalesce(n, 0) = 1 AND owner = 'mine' FOR UPDATE",
            "SELECT id, owner FROM t_jobs WHERE id BETWEEN 1 AND 4 ORDER BY owner LIMIT 1 FOR SHARE")) {
      try (Scope zone = site.enter("ads");
          Statement statement = ads.createStatement();
          ResultSet rows = statement.executeQuery(sql)) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString("owner")).isEqualTo("mine");
        assertThat(rows.getMetaData().getPrecision(2)).isEqualTo(9);
        assertThat(rows.next()).isFalse();
      }
      assertThat(site.admin("SELECT id FROM t_jobs FOR UPDATE SKIP LOCKED"))
          .as(sql)
          .contains("3", "4")
          .doesNotContain("1");
      ads.rollback();
    }
  }

  @Test
  void rowThatGainsALabelDuringTheWaitForItsLockIsNotDropped() throws Exception {
    site.create("CREATE TABLE t_counts (id int PRIMARY KEY, n int)");
    site.write("INSERT INTO t_counts VALUES (1, 100), (2, 100)");
    assertThat(lockBehindAWriter(1, "clicks").get().rows()).containsExactly("101");
    Future<Answer> secret = lockBehindAWriter(2, "religion");
    assertThatThrownBy(secret::get).hasCauseInstanceOf(BlockedException.class);
  }

  private Future<Answer> lockBehindAWriter(int id, String category) throws Exception {
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    Connection writer = site.connection("matcher");
    writer.setAutoCommit(false);
    try (Scope scope = site.enter("matcher", category)) {
      Site.run(writer, "UPDATE t_counts SET n = n + 1 WHERE id = " + id);
    }
    Future<Answer> answer =
        site.waiting(
            () -> site.ask("ads", "SELECT n FROM t_counts WHERE id = " + id + " FOR UPDATE"));
    try (Scope scope = site.enter("matcher", category)) {
      writer.commit();
    }
    return answer;
  }
}
