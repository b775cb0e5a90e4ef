package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby's transaction sees what the same one on the primary would, however it begins. */
class StandbyReadsTest {
  private static Server server;
  private static PostgresNode standby;
  private static Site site;

  @BeforeAll
  static void start() throws SQLException {
    server = new Server();
    PostgresNode primary = server.node("a");
    standby = server.node("b");
    primary.standbyNames(List.of("b"));
    primary.create();
    server.start(primary);
    standby.cloneFrom(primary.address());
    server.start(standby);
    site = new Site(server, "pmesh", Duration.ofMinutes(1));
    site.write("INSERT INTO notes (id) VALUES (1)");
  }

  @AfterAll
  static void stop() throws SQLException, IOException {
    try (Server closing = server;
        Site open = site) {}
  }

  @Test
  void aReadDoesNotWaitForAnOpenTransactionOnAQuietPrimary() throws Exception {
    // A guard that has written keeps committing tokens.
    site.closeGuard("app");
    try (Connection reader = connect();
        Scope zone = site.enter("app");
        Statement read = reader.createStatement()) {
      Site.run(reader, "SELECT id FROM notes WHERE id = 1");
      try (Connection open =
          site.lock("SELECT pg_logical_emit_message(true, 'test', repeat('x', 30000))")) {
        String midRecord = "SELECT 1 WHERE (pg_current_wal_flush_lsn() - '0/0') % 8192 = 0";
        Site.patiently()
            .until(
                () -> {
                  Site.run(
                      open,
                      "SELECT pg_logical_emit_message(true, 'test', repeat('x', 30000)) WHERE pg_current_wal_flush_lsn() = pg_current_wal_insert_lsn()");
                  return !Site.run(open, midRecord).isEmpty();
                });
        read.setQueryTimeout(3);
        assertThat(Site.rows(read.executeQuery("SELECT id FROM notes WHERE id = 1")))
            .containsExactly("1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"begin", "savepoint", "time zone"})
  void snapshotIsTakenAfterTheWait(String start) throws Exception {
    try (Connection reader = connect();
        Connection replay = standby.admin()) {
      Savepoint savepoint = null;
      try (Scope zone = site.enter("app")) {
        Site.run(reader, "SELECT count(*) FROM notes");
        if (start.equals("begin")) {
          Site.run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        } else {
          reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          reader.setAutoCommit(false);
          savepoint = reader.setSavepoint();
        }
        if (start.equals("time zone")) {
          reader.unwrap(GuardedConnection.class).setTimeZone("Asia/Tokyo");
        }
      }
      Site.run(replay, "SELECT pg_wal_replay_pause()");
      Future<List<String>> read;
      try {
        Site.patiently()
            .until(
                () ->
                    Site.run(replay, "SELECT pg_get_wal_replay_pause_state()").contains("paused"));
        site.write("UPDATE notes SET body = '" + start + "' WHERE id = 1");
        String began = Site.run(replay, "SELECT now()").get(0);
        read = site.inBackground(() -> body(reader));
        String polls =
            "SELECT 1 FROM pg_stat_activity WHERE query LIKE '%replay_lsn%' AND pid <> pg_backend_pid() AND query_start > ?::timestamptz";
        Site.patiently().until(() -> !Site.run(replay, polls, began).isEmpty());
      } finally {
        Site.run(replay, "SELECT pg_wal_replay_resume()");
      }
      assertThat(read.get()).containsExactly(start);
      site.write("UPDATE notes SET body = 'later' WHERE id = 1");
      assertThat(body(reader)).as("the transaction keeps its level").containsExactly(start);
      if (start.equals("time zone")) {
        assertThat(Site.run(reader, "SELECT timestamptz '2020-01-01 00:00Z'::text"))
            .containsExactly("2020-01-01 09:00:00+09");
      }
      if (savepoint != null) {
        reader.rollback(savepoint);
      }
    }
  }

  @Test
  void savepointMayComeFirstAfterAChangeOfTheSchema() throws SQLException {
    try (Connection reader = connect()) {
      List<String> before = body(reader);
      site.admin("CREATE INDEX ON members (city)");
      reader.setAutoCommit(false);
      Savepoint savepoint = reader.setSavepoint();
      assertThat(body(reader)).isEqualTo(before);
      reader.rollback(savepoint);
    }
  }

  @Test
  void anErasureNeitherStopsTheStandbyNorUnlabelsAQueryThere() throws Exception {
    site.create("CREATE TABLE t_hers (id int PRIMARY KEY)");
    site.mesh.apply(
        "consent: {product: opt_out}\nsubjects: {members: none, t_gone: none, t_hers: id}\n"
            + Site.POLICY);
    site.write("INSERT INTO t_hers VALUES (1)");
    site.write("INSERT INTO t_hers VALUES (2)", "religion");
    try (Connection slow = connect();
        Connection other = connect()) {
      Future<Site.Answer> read;
      try (Connection delay = standby.admin();
          Connection operator = site.operator()) {
        Site.run(delay, "SELECT pg_advisory_lock(1)");
        read =
            site.inBackground(
                () -> {
                  try (Scope zone = site.enter("app")) {
                    return new Site.Answer(
                        Site.run(
                            slow,
                            "SELECT id, pg_advisory_xact_lock(1) FROM t_hers WHERE id BETWEEN 1 AND 9"),
                        site.zoneLabel());
                  }
                });
        Site.patiently()
            .until(
                () ->
                    read.isDone()
                        || !Site.run(
                                delay,
                                "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
                            .isEmpty());
        new Erasure(operator, site.mesh.policy()).erase("2", "ops", record -> {});
        assertThat(body(other)).hasSize(1);
      }
      assertThat(read.get()).isEqualTo(new Site.Answer(List.of("1|"), List.of()));
    }
  }

  @Test
  void aQueryEndsThoughTombstonesGoDuringEachOfItsTries() throws SQLException {
    site.create("CREATE TABLE t_gone (id int PRIMARY KEY)");
    site.write("INSERT INTO t_gone VALUES (1)");
    site.write("INSERT INTO t_gone VALUES (2)", "religion");
    site.write("DELETE FROM t_gone WHERE id = 2");
    DataSource driver =
        Postgres.standby(standby.address(), server.credentials(Role.SERVICE, "app"));
    AtomicInteger removals = new AtomicInteger();
    DataSource watched = removingAt(site, "t_gone", driver, removals, List.of(standby));
    try (Connection reader = site.source("app").standby(watched).getConnection();
        Scope zone = site.enter("app")) {
      assertThat(Site.run(reader, "SELECT id FROM t_gone WHERE id BETWEEN 1 AND 9"))
          .containsExactly("1");
      assertThat(site.zoneLabel()).containsExactly("religion");
      assertThat(removals).hasValueGreaterThan(1);

      site.write("INSERT INTO t_gone VALUES (10)");
      assertThat(Site.run(reader, "SELECT id FROM t_gone")).containsExactlyInAnyOrder("1", "10");
    }
  }

  /** Before each statement that names a table, the standbys replay a removal of tombstones. */
  static DataSource removingAt(
      Site site,
      String table,
      DataSource driver,
      AtomicInteger removals,
      List<PostgresNode> standbys) {
    return Reflection.newProxy(
        DataSource.class,
        (source, getConnection, none) ->
            Site.watched(
                driver.getConnection(),
                text -> {
                  if (text.contains(table)) {
                    replayRemoval(site, removals.incrementAndGet(), standbys);
                  }
                }));
  }

  private static void replayRemoval(Site site, int number, List<PostgresNode> standbys) {
    try {
      site.admin("SELECT setval('pmesh.last_removal', " + number + ")");
      site.admin("SELECT pg_logical_emit_message(true, 'test', '')");
      for (PostgresNode each : standbys) {
        try (Connection copy = each.admin()) {
          Site.patiently()
              .until(
                  () -> Site.run(copy, "SELECT pmesh.removal()").contains(String.valueOf(number)));
        }
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<String> body(Connection reader) throws SQLException {
    try (Scope zone = site.enter("app")) {
      return Site.run(reader, "SELECT body FROM notes WHERE id = 1");
    }
  }

  private static Connection connect() throws SQLException {
    return site.source("app")
        .standby(Postgres.standby(standby.address(), server.credentials(Role.SERVICE, "app")))
        .getConnection();
  }
}
