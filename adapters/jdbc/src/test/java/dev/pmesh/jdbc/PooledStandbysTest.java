package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Two standbys in one pool of PgBouncer's, which gives them transactions in turn. */
class PooledStandbysTest {
  private static final String READ = "SELECT body FROM notes WHERE id = 1";
  private static final PGSimpleDataSource POOL = new PGSimpleDataSource();

  private static Server server;
  private static PostgresNode prompt;
  private static PostgresNode lagging;
  private static Site site;
  private static Pooler pooler;

  enum Mode {
    AUTO_COMMIT,
    READ_COMMITTED,
    REPEATABLE_READ,
    BEGIN_AND_SAVEPOINT
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    server = new Server();
    PostgresNode primary = server.node("a");
    primary.create();
    server.start(primary);
    site = new Site(server, "pmesh", Duration.ofMinutes(1));
    site.write("INSERT INTO notes (id) VALUES (1)");
    // A pool's servers have one port.
    int port = Ports.free();
    prompt = standby("b", "127.0.0.1", port, primary);
    lagging = standby("c", "127.0.0.2", port, primary);

    Path keys = server.credentials(Role.SERVICE, "app").dir();
    for (String name : List.of("ca.pem", "cert.pem", "key.pem")) {
      Files.write(dir.resolve(name), Files.readAllBytes(keys.resolve(name)));
    }
    pooler =
        new Pooler(
            dir,
            port,
            "service:app",
            "",
            """
            auth_type = trust
            default_pool_size = 2
            server_tls_sslmode = verify-ca
            server_tls_ca_file = ca.pem
            server_tls_cert_file = cert.pem
            server_tls_key_file = key.pem
            [databases]
            pmesh = host=127.0.0.1,127.0.0.2 port=%d"""
                .formatted(port));
    POOL.setUrl(
        "jdbc:postgresql://127.0.0.1:%d/pmesh?user=service:app&sslmode=disable&prepareThreshold=0"
            .formatted(pooler.port));
    try (Connection one = POOL.getConnection();
        Connection two = POOL.getConnection()) {
      String begin = "BEGIN; SHOW cluster_name";
      assertThat(Queries.run(one, begin)).isNotEqualTo(Queries.run(two, begin));
      Site.run(one, "ROLLBACK");
      Site.run(two, "ROLLBACK");
    }
  }

  private static PostgresNode standby(String name, String host, int port, PostgresNode primary) {
    PostgresNode node =
        PostgresNode.of(
                name, server.dir.resolve(name), host, port, server.credentials(Role.STORE, name))
            .set("shared_buffers", "32MB");
    node.cloneFrom(primary.address());
    server.start(node);
    return node;
  }

  @AfterAll
  static void stop() throws Exception {
    try (Server closing = server;
        Site open = site;
        Pooler running = pooler) {}
  }

  @ParameterizedTest
  @EnumSource
  void aQueryRunsOnTheStandbyThatWasWaitedFor(Mode mode) throws Exception {
    try (Connection reader = site.source("app").standby(POOL).getConnection();
        Connection replay = lagging.admin()) {
      reader.setTransactionIsolation(
          mode == Mode.REPEATABLE_READ
              ? Connection.TRANSACTION_REPEATABLE_READ
              : Connection.TRANSACTION_READ_COMMITTED);
      reader.setAutoCommit(mode == Mode.AUTO_COMMIT || mode == Mode.BEGIN_AND_SAVEPOINT);
      site.write("UPDATE notes SET body = 'old' WHERE id = 1");
      for (int i = 0; i < 2; i++) {
        assertThat(read(reader, mode, 0)).isEqualTo("old");
      }

      Site.run(replay, "SELECT pg_wal_replay_pause()");
      try {
        Site.patiently()
            .until(
                () ->
                    Site.run(replay, "SELECT pg_get_wal_replay_pause_state()").contains("paused"));
        site.write("UPDATE notes SET body = 'sikh' WHERE id = 1", "religion");
        List<String> answers = new ArrayList<>();
        Site.patiently()
            .until(
                () -> {
                  moveTheTurnOn(answers.size());
                  answers.add(read(reader, mode, 2));
                  assertThat(answers).doesNotContain("old");
                  return answers.size() >= 4 && answers.containsAll(List.of("sikh", "57P03"));
                });
      } finally {
        Site.run(replay, "SELECT pg_wal_replay_resume()");
      }
      for (int i = 0; i < 2; i++) {
        assertThat(read(reader, mode, 0)).isEqualTo("sikh");
      }
    }
  }

  /** Replay waits for the end of any transaction that had a snapshot when it met a conflict. */
  @Test
  void theWaitStaysInNoOneTransaction() throws Exception {
    try (Connection reader = site.source("app").standby(POOL).getConnection();
        Connection replay = lagging.admin()) {
      String waits =
          "SELECT virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)"
              + " WHERE locktype = 'virtualxid' AND usename = 'service:app'";
      Site.run(replay, "SELECT pg_wal_replay_pause()");
      Future<?> reads;
      AtomicBoolean over = new AtomicBoolean();
      try {
        Site.patiently()
            .until(
                () ->
                    Site.run(replay, "SELECT pg_get_wal_replay_pause_state()").contains("paused"));
        site.write("UPDATE notes SET n = n + 1 WHERE id = 1");
        Set<String> seen = ConcurrentHashMap.newKeySet();
        reads =
            site.inBackground(
                () -> {
                  for (int i = 0; !over.get(); i++) {
                    moveTheTurnOn(i % 2);
                    seen.clear();
                    read(reader, Mode.AUTO_COMMIT, 0);
                  }
                  return null;
                });
        Site.patiently().until(() -> seen.addAll(Site.run(replay, waits)) && seen.size() > 5);
      } finally {
        over.set(true);
        Site.run(replay, "SELECT pg_wal_replay_resume()");
      }
      reads.get();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REPEATABLE_READ", "BEGIN_AND_SAVEPOINT"})
  void aTransactionKeepsItsLevel(Mode mode) throws SQLException {
    site.write("UPDATE notes SET body = 'first' WHERE id = 1");
    try (Connection reader = site.source("app").standby(POOL).getConnection()) {
      if (mode == Mode.REPEATABLE_READ) {
        reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        reader.setAutoCommit(false);
      }
      try (Scope zone = site.enter("app")) {
        begin(reader, mode);
        assertThat(Site.run(reader, READ)).containsExactly("first");
        site.write("UPDATE notes SET body = 'second' WHERE id = 1");
        assertThat(Site.run(reader, READ)).containsExactly("first");
        Site.run(reader, "COMMIT");
        assertThat(Site.run(reader, READ)).containsExactly("second");
      }
    }
  }

  @Test
  void aQueryEndsThoughTombstonesGoDuringEachOfItsTries() throws SQLException {
    site.create("CREATE TABLE t_gone (id int PRIMARY KEY)");
    site.write("INSERT INTO t_gone VALUES (1)");
    site.write("INSERT INTO t_gone VALUES (2)", "religion");
    site.write("DELETE FROM t_gone WHERE id = 2");
    AtomicInteger removals = new AtomicInteger();
    DataSource watched =
        StandbyReadsTest.removingAt(site, "t_gone", POOL, removals, List.of(prompt, lagging));
    try (Connection reader = site.source("app").standby(watched).getConnection();
        Scope zone = site.enter("app")) {
      assertThat(Site.run(reader, "SELECT id FROM t_gone WHERE id BETWEEN 1 AND 9"))
          .containsExactly("1");
      assertThat(site.zoneLabel()).containsExactly("religion");
      assertThat(removals).hasValueGreaterThan(1);
    }
  }

  /** With another client's transactions, so that each standby comes up. */
  private static void moveTheTurnOn(int times) throws SQLException {
    try (Connection other = POOL.getConnection()) {
      for (int i = 0; i < times; i++) {
        Site.run(other, "SELECT 1");
      }
    }
  }

  private static void begin(Connection reader, Mode mode) throws SQLException {
    if (mode == Mode.BEGIN_AND_SAVEPOINT) {
      Site.run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      Site.run(reader, "SAVEPOINT p");
    }
  }

  /** Gives the row's value, or the code of the error. */
  private static String read(Connection reader, Mode mode, int seconds) throws SQLException {
    try (Scope zone = site.enter("app");
        Statement query = reader.createStatement()) {
      begin(reader, mode);
      query.setQueryTimeout(seconds);
      query.setFetchSize(1);
      List<String> rows = new ArrayList<>();
      SQLException failure =
          catchThrowableOfType(
              SQLException.class, () -> rows.addAll(Site.rows(query.executeQuery(READ))));
      if (mode == Mode.BEGIN_AND_SAVEPOINT) {
        Site.run(reader, "ROLLBACK TO p");
      }
      if (mode != Mode.AUTO_COMMIT) {
        Site.run(reader, "ROLLBACK");
      }
      return failure == null ? rows.get(0) : failure.getSQLState();
    }
  }
}
