package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransactionTest extends OnDatabase {
  private final ExecutorService pool = Executors.newCachedThreadPool();

  private Connection holder;

  @AfterEach
  void stopPool() {
    pool.shutdownNow();
  }

  @Test
  void blockedWriteCannotBeCommittedButItsSavepointHolds() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a')", "religion");
    Connection ads = begin("ads");
    try (Scope zone = site.enter("ads")) {
      assertBlocked(() -> Site.run(ads, "DELETE FROM notes WHERE id = 1"));
      assertFails("25P02", ads::commit);
      Site.run(ads, "INSERT INTO notes (id) VALUES (2)");
      Savepoint savepoint = ads.setSavepoint();
      assertBlocked(() -> Site.run(ads, "DELETE FROM notes WHERE id = 1"));
      ads.rollback(savepoint);
      ads.commit();
    }
    assertThat(site.admin("SELECT id FROM notes ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void commitIsCheckedAgainHoweverItIsAskedFor() throws SQLException {
    List<Connection> open = List.of(begin("app"), begin("app"), site.connection("app"));
    try (Scope zone = site.enter("app", "location")) {
      Site.run(open.get(2), "BEGIN");
      for (int i = 0; i < open.size(); i++) {
        Site.run(open.get(i), "INSERT INTO ads_picks VALUES (?, 'x')", i);
      }
      site.mesh.apply(Site.TIGHTER);
      assertBlocked(open.get(0)::commit);
      assertBlocked(() -> open.get(1).setAutoCommit(true));
      assertBlocked(() -> Site.run(open.get(2), "COMMIT"));
    }
    assertThat(site.admin("SELECT count(*) FROM ads_picks")).containsExactly("0");
  }

  @Test
  void tighteningWaitsForAWriteInFlightAndItsRowReachesNobody() throws Exception {
    Future<?> write = heldUpWrite(site);
    CompletableFuture<Void> acknowledged = site.mesh.applyAsync(Site.TIGHTER);
    await().during(Duration.ofMillis(300)).until(() -> !acknowledged.isDone());
    holder.close();
    write.get();
    acknowledged.get();
    assertBlocked(() -> site.ask("matcher", "SELECT body FROM ads_picks WHERE id = 1"));
  }

  @Test
  void databaseRejectsAWriteThatOutlastsItsLease() throws Exception {
    try (Site brief = new Site(server, Site.newDatabase(server), Duration.ofSeconds(4))) {
      Future<?> write = heldUpWrite(brief);
      brief.mesh.dropLeases();
      brief.admin("SELECT pg_sleep(4.1)");
      holder.close();
      assertThatThrownBy(write::get).hasCauseInstanceOf(RefusedException.class);
      assertThat(brief.admin("SELECT count(*) FROM ads_picks")).containsExactly("0");
    }
  }

  @Test
  void deferredConstraintsErrorIsLabelled() throws SQLException {
    site.create("CREATE TABLE t_u (id int PRIMARY KEY, x int UNIQUE INITIALLY DEFERRED)");
    site.write("INSERT INTO t_u VALUES (1, 1)", "religion");
    Connection ads = begin("ads");
    try (Scope zone = site.enter("ads")) {
      Site.run(ads, "INSERT INTO t_u VALUES (2, 1)");
      assertBlocked(ads::commit);
    }
  }

  @Test
  void insertThatWaitedForADeleteTakesItsTombstone() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    Connection deleter = begin("app");
    try (Scope zone = site.enter("app")) {
      Site.run(deleter, "DELETE FROM notes WHERE id = 1");
    }
    Future<?> insert = pool.submit(() -> site.write("INSERT INTO notes (id) VALUES (1)"));
    awaitWaiter(site);
    deleter.commit();
    insert.get();
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
  }

  @Test
  void insertOnAnOldSnapshotDoesNotMissATombstone() throws SQLException {
    Connection late = begin("app");
    late.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    try (Scope zone = site.enter("app")) {
      Site.run(late, "INSERT INTO notes (id) VALUES (2)");
    }
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    site.write("DELETE FROM notes WHERE id = 1");
    try (Scope zone = site.enter("app")) {
      assertFails("40001", () -> Site.run(late, "INSERT INTO notes (id) VALUES (1)"));
    }
  }

  @Test
  void scanOnAnOldSnapshotHasTheLabelsOfItsOwnTransaction() throws SQLException {
    Connection connection = begin("app");
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    try (Scope zone = site.enter("app")) {
      Site.run(connection, "SELECT count(*) FROM notes");
    }
    try (Scope zone = site.enter("app", "religion")) {
      Site.run(connection, "INSERT INTO notes (id, body) VALUES (1, 'sikh')");
    }
    try (Scope zone = site.enter("app")) {
      assertThat(Site.run(connection, "SELECT body FROM notes")).containsExactly("sikh");
      assertThat(site.zoneLabel()).containsExactly("religion");
    }
    try (Scope zone = site.enter("app")) {
      assertBlocked(() -> Site.run(connection, "INSERT INTO ads_picks SELECT id, body FROM notes"));
    }
  }

  @Test
  void lockingReadInPortionsSeesNoRowNewerThanItsLabel() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a'), (2, 'b')");
    try (Statement statement = begin("ads").createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows;
      try (Scope zone = site.enter("ads")) {
        rows = statement.executeQuery("SELECT body FROM notes FOR SHARE");
      }
      for (String free : site.admin("SELECT id FROM notes FOR UPDATE SKIP LOCKED")) {
        site.write("UPDATE notes SET body = 'sikh' WHERE id = " + free, "religion");
      }
      try (Scope zone = site.enter("ads")) {
        assertThat(Site.rows(rows)).containsExactly("a", "b");
      }
    }
  }

  @Test
  void copyWhoseInputRoseMeanwhileGetsTheHigherLabel() throws Exception {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'plain')");
    Connection writer = begin("app");
    try (Scope zone = site.enter("app", "religion")) {
      Site.run(writer, "UPDATE notes SET body = 'sikh' WHERE id = 1");
    }
    String copy = "INSERT INTO ads_picks SELECT id, body FROM notes WHERE id = 1 FOR SHARE";
    Future<?> copier = pool.submit(() -> site.write(copy));
    awaitWaiter(site);
    writer.commit();
    assertThatThrownBy(copier::get).hasCauseInstanceOf(BlockedException.class);
    assertThat(site.admin("SELECT count(*) FROM ads_picks")).containsExactly("0");
  }

  @Test
  void copyInATransactionCatchesUpWithItsInput() throws Exception {
    site.create("CREATE TABLE t_copy (id bigint PRIMARY KEY, body text)");
    site.write("INSERT INTO notes (id, body) VALUES (1, 'plain')");
    Connection writer = begin("matcher");
    try (Scope zone = site.enter("matcher", "religion")) {
      Site.run(writer, "UPDATE notes SET body = 'sikh' WHERE id = 1");
    }
    site.connection("app").setAutoCommit(false);
    String copy = "INSERT INTO t_copy SELECT id, body FROM notes WHERE id = 1 FOR SHARE";
    Future<?> copier =
        pool.submit(
            () -> {
              site.write("INSERT INTO t_copy VALUES (2, 'first')");
              site.write(copy);
              // In an open zone, so that the commit adds no label.
              return site.write("COMMIT");
            });
    awaitWaiter(site);
    writer.commit();
    copier.get();

    Label religion = site.mesh.label("religion");
    assertThat(
            site.admin(
                "(SELECT pmesh_label FROM t_copy ORDER BY id) UNION ALL SELECT high_water FROM pmesh.tables WHERE key = 't_copy'"))
        .map(text -> StoredLabel.parse(text).label())
        .containsExactly(religion, Label.PUBLIC, religion);
  }

  @Test
  void concurrentWritersLoseNoLabel() throws Exception {
    List<String> categories = List.of("clicks", "location", "no_ads", "profile", "religion");
    int rows = 60;
    List<Future<?>> writers = new ArrayList<>();
    for (String category : categories) {
      writers.add(pool.submit(() -> churn(category, rows)));
    }
    for (Future<?> writer : writers) {
      writer.get();
    }
    for (int id = 0; id < rows; id++) {
      assertThat(site.labelOf("notes", id)).as("row " + id).isEqualTo(categories);
    }
  }

  /** Puts its label on each row once, and deletes and inserts rows under the public label. */
  private boolean churn(String category, int rows) throws SQLException {
    String upsert = "INSERT INTO notes (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = 1";
    try (Connection own = site.source("app").getConnection()) {
      for (int id = 0; id < rows; id++) {
        try (Scope zone = site.enter("app", category)) {
          Site.run(own, upsert, id);
        }
        for (String sql : List.of("DELETE FROM notes WHERE id = ?", upsert)) {
          try (Scope zone = site.enter("app")) {
            Site.run(own, sql, id);
          }
        }
      }
    }
    return true;
  }

  private Connection begin(String service) throws SQLException {
    Connection connection = site.source(service).getConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  /** A write of location to an ads table whose commit has passed its check, and is held up. */
  private Future<?> heldUpWrite(Site at) throws SQLException {
    // One row would commit by itself, as in OneStatementTest.
    String insert = "INSERT INTO ads_picks VALUES (1, 'x'), (2, 'x')";
    at.admin(
        """
        ALTER FUNCTION pmesh.before RENAME TO punctual;
        CREATE FUNCTION pmesh.before(deadline float8) RETURNS text LANGUAGE sql
        AS 'SELECT pg_advisory_xact_lock(1); SELECT pmesh.punctual(deadline)'""");
    holder = at.lock("SELECT pg_advisory_xact_lock(1)");
    Future<?> write = pool.submit(() -> at.write(insert, "location"));
    awaitWaiter(at);
    assertThat(at.admin("SELECT query FROM pg_stat_activity WHERE wait_event = 'advisory'"))
        .singleElement()
        .asString()
        .contains("SELECT pmesh.before(");
    return write;
  }

  private static void awaitWaiter(Site at) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !at.admin("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
  }
}
