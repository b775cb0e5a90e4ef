package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** The guard behind PgBouncer in transaction mode, whose clients all share two sessions. */
class PoolerTest extends OnDatabase {
  private static final String STATE =
      "SELECT current_user, current_setting('search_path'), current_setting('lock_timeout'),"
          + " current_setting('transaction_isolation'), (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())";

  private final PGSimpleDataSource pooled = new PGSimpleDataSource();
  private Pooler pooler;
  private GuardedDataSource guarded;

  @BeforeEach
  void startPooler(@TempDir Path dir) throws Exception {

    Path keys = server.credentials(Role.SERVICE, "app").dir();
    for (String name : List.of("ca.pem", "cert.pem", "key.pem")) {
      Files.write(dir.resolve(name), Files.readAllBytes(keys.resolve(name)));
    }
    pooler =
        new Pooler(
            dir,
            site.plain(Role.SERVICE, "app").getPortNumbers()[0],
            "service:app",
            "",
            """
        auth_type = trust
        default_pool_size = 2
        server_tls_sslmode = verify-ca
        server_tls_ca_file = ca.pem
        server_tls_cert_file = cert.pem
        server_tls_key_file = key.pem""");
    pooled.setUrl(
        "jdbc:postgresql://127.0.0.1:%d/%s?user=service:app&sslmode=disable&prepareThreshold=0"
            .formatted(pooler.port, site.database));

    guarded = new GuardedDataSource(site.mesh.enforcer("app"), pooled);
  }

  @AfterEach
  void stopPooler() {
    try {
      guarded.close();
    } finally {
      pooler.close();
    }
  }

  @Test
  void cascadesAndTriggersKeepTheirLabelsAndLeaveNothingBehind() throws SQLException {
    site.create(
        """
        CREATE TABLE t_posts (id bigint PRIMARY KEY REFERENCES members ON DELETE CASCADE);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO notes (id) VALUES (OLD.id); RETURN NULL; END';
        CREATE TRIGGER t AFTER DELETE ON t_posts FOR EACH ROW EXECUTE FUNCTION f()""");
    List<String> before = statesOfSessions();
    try (Connection connection = guarded.getConnection();
        Scope zone = site.enter("app")) {
      Site.run(connection, "WITH w AS (INSERT INTO t_posts VALUES (1), (2)) SELECT 1");
      Site.run(connection, "DELETE FROM members WHERE faith = 'quaker'");
    }
    assertThat(statesOfSessions()).isEqualTo(before);
    assertThat(site.admin("SELECT id FROM notes")).containsExactly("1");
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.labelOf("t_posts", 1)).contains("religion");
  }

  @Test
  void transactionsThatFillThePoolMakeRoomForTheGuard() throws Exception {
    try (Connection one = guarded.getConnection();
        Connection two = guarded.getConnection()) {
      fillThePool(one, two);
      Future<String> first = site.inBackground(() -> insertUnderANewLabel(one, 1));
      Future<String> second = site.inBackground(() -> insertUnderANewLabel(two, 2));
      assertThat(List.of(first.get(), second.get())).containsExactlyInAnyOrder("done", "40001");
    }
    List<String> stored = site.admin("SELECT id FROM notes");
    assertThat(stored).hasSize(1);
    assertThat(site.labelOf("notes", Long.valueOf(stored.get(0)))).contains("religion");
  }

  @Test
  void alsoIfOnlyOneOfThemNeedsIt() throws Exception {
    try (Connection one = guarded.getConnection();
        Connection two = guarded.getConnection()) {
      fillThePool(one, two);
      // The pooler would have the guard's next connection wait for two minutes.
      pooled.setSocketTimeout(1);
      String end = insertUnderANewLabel(one, 1);
      ExpectedFailure.of("pooler-starves-guard", () -> assertThat(end).isEqualTo("done"));
    }
  }

  private void fillThePool(Connection one, Connection two) throws SQLException {
    for (Connection each : List.of(one, two)) {
      each.setAutoCommit(false);
      try (Scope zone = site.enter("app")) {
        Site.run(each, "SELECT body FROM notes WHERE id = 1");
      }
    }
  }

  /** Ends the connection's transaction, and gives the code of its error, if it had one. */
  private String insertUnderANewLabel(Connection open, long id) throws SQLException {
    try (Scope zone = site.enter("app", "religion")) {
      try {
        Site.run(open, "INSERT INTO notes (id) VALUES (?)", id);
        open.commit();
        return "done";
      } catch (SQLException e) {
        open.rollback();
        return e.getSQLState();
      }
    }
  }

  @Test
  void aCommitWithNoTimeoutEndsIfNoStandbyConfirmsIt() throws Exception {
    try (Connection connection = guarded.getConnection()) {
      Callable<List<String>> write =
          () -> {
            try (Scope zone = site.enter("app")) {
              return Site.run(
                  connection,
                  "INSERT INTO notes (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1");
            }
          };
      write.call();
      try {

        Future<?> waiting =
            site.inBackground(
                () -> {
                  while (true) {
                    write.call();
                  }
                });
        site.admin("ALTER SYSTEM SET synchronous_standby_names = 'dead'");
        site.admin("SELECT pg_reload_conf()");
        Site.patiently().atMost(Duration.ofMinutes(2)).until(waiting::isDone);
        assertThatThrownBy(waiting::get).cause().hasFieldOrPropertyWithValue("SQLState", "40003");
      } finally {
        site.admin("ALTER SYSTEM RESET synchronous_standby_names");
        site.admin("SELECT pg_reload_conf()");
      }
    }
  }

  @Test
  void guardLeavesNothingInTheSessions() throws SQLException {
    List<String> before = statesOfSessions();
    try (Connection connection = guarded.getConnection();
        Scope zone = site.enter("app")) {
      assertThat(Site.run(connection, "SELECT faith FROM members WHERE id = ?", 1))
          .containsExactly("quaker");
      assertThat(statesOfSessions()).isEqualTo(before);
      assertFails("22012", () -> Site.run(connection, "SELECT 1 / (id - 1) FROM members"));
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      connection.setAutoCommit(false);
      Site.run(connection, "INSERT INTO notes (id) VALUES (1)");
      connection.commit();
      assertThat(statesOfSessions()).isEqualTo(before);
      try (Connection stranger = pooled.getConnection()) {
        assertFails("42501", () -> Site.run(stranger, "SELECT faith FROM public.members"));
      }
    }
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @Test
  void eachWayToBeginATransactionHasTheRole() throws SQLException {
    try (Connection connection = guarded.getConnection();
        Scope zone = site.enter("app");
        PreparedStatement query = connection.prepareStatement("SELECT id FROM members ORDER BY 1");
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO notes (id) VALUES (?)")) {
      assertThat(query.getMetaData().getColumnTypeName(1)).isEqualTo("int8");
      assertThat(Site.rows(connection.getMetaData().getColumns(null, null, "notes", null)))
          .hasSize(3);
      for (String sql : List.of("BEGIN", "INSERT INTO notes (id) VALUES (9)", "ROLLBACK")) {
        Site.run(connection, sql);
      }

      connection.setAutoCommit(false);
      query.setFetchSize(1);
      assertThat(Site.rows(query.executeQuery())).containsExactly("1", "2", "3");
      connection.commit();

      Savepoint start = connection.setSavepoint();
      Site.run(connection, "INSERT INTO notes (id) VALUES (8)");
      connection.rollback(start);
      Site.run(connection, "INSERT INTO notes (id) VALUES (1)");
      connection.commit();

      for (int id : List.of(2, 3)) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 1);
      connection.commit();
    }
    assertThat(site.admin("SELECT id FROM notes ORDER BY 1")).containsExactly("1", "2", "3");
  }

  @Test
  void rollbackLabelsItsRowsAndPermittedRowsAreRead() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "no_ads");
    try (Connection connection = guarded.getConnection();
        Scope zone = site.enter("app")) {
      connection.unwrap(GuardedConnection.class).setReader("ads");
      connection.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
      assertThat(Site.run(connection, "SELECT id FROM notes")).containsExactly("1");
      connection.endRequest();
      connection.setAutoCommit(false);
      Site.run(connection, "INSERT INTO notes (id) VALUES (3)");
      Site.run(connection, "SELECT faith FROM members");
      connection.rollback();
    }
    assertThat(site.labelOf("notes", 3)).contains("religion");
  }

  @Test
  void levelOfIsolationHoldsInEverySession() throws SQLException {
    try (Connection connection = guarded.getConnection()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      for (int i = 0; i < 3; i++) {
        Site.run(connection, "SELECT 1");
        assertThat(connection.getTransactionIsolation())
            .isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
        connection.commit();
      }
    }
  }

  @Test
  void aWriteThatWaitsForItsTableHoldsUpNoTightening() throws Exception {
    try (Connection writer = guarded.getConnection()) {
      IntFunction<Callable<?>> pick =
          id ->
              () -> {
                try (Scope zone = site.enter("app", "location")) {
                  return Site.run(writer, "INSERT INTO ads_picks VALUES (" + id + ", '')");
                }
              };
      pick.apply(1).call();
      Future<?> write;
      try (Connection migration = site.lock("LOCK ads_picks IN SHARE MODE")) {
        write = site.waiting(pick.apply(2));
        Future<?> fence = site.mesh.applyAsync(Site.TIGHTER);
        Site.patiently().atMost(Duration.ofSeconds(40)).until(fence::isDone);
      }
      assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(site.admin("SELECT id FROM ads_picks")).containsExactly("1");
  }

  private List<String> statesOfSessions() throws SQLException {
    try (Connection one = pooled.getConnection();
        Connection other = pooled.getConnection()) {
      one.setAutoCommit(false);
      List<String> states = List.of(Site.run(one, STATE).get(0), Site.run(other, STATE).get(0));
      one.rollback();
      return states;
    }
  }
}
