package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Logical replication gets only what the policy's sink for it admits. */
class ChangeCaptureTest extends OnDatabase {
  private static final String MOVE = "UPDATE members SET city = 'Bern' WHERE id = 1";

  @BeforeAll
  static void decodeTheLog() throws IOException {
    server.close();
    server = new Server(false);
    PostgresNode node = server.node("db").set("wal_level", "logical");
    node.create();
    server.start(node);
  }

  private String withSink(String purpose) {
    String sink = "  'replication:%s.*': {kind: sink, purposes: [%s]}\n";
    return Site.POLICY.replace("sources:", sink.formatted(site.database, purpose) + "sources:");
  }

  @Test
  void aPublishedTableTakesOnlyWhatItsSinkAdmits() throws SQLException {
    site.write(MOVE);
    site.admin("CREATE PUBLICATION changes FOR TABLE members, notes");

    assertFails("55000", () -> site.write(MOVE));
    assertFails("55000", () -> site.write("DELETE FROM members WHERE id = 3"));
    assertFails(
        "55000",
        () -> site.batch("app", "INSERT INTO notes (id) VALUES (?)", List.of(7, 8), "clicks"));
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO ads_picks (id) VALUES (1)", "clicks");

    site.mesh.apply(withSink("ads"));
    site.write("INSERT INTO notes (id) VALUES (2)", "clicks");
    assertBlocked(() -> site.write("INSERT INTO notes (id) VALUES (3)", "religion"));
    // The log would have her faith too.
    assertBlocked(() -> site.write(MOVE));

    site.mesh.apply(withSink("matchmaking"));
    assertThat(site.write(MOVE).rows()).containsExactly("1");
  }

  @Test
  void theDecisionToCommitMustSuitTheSink() throws SQLException {
    site.admin("CREATE PUBLICATION changes FOR TABLE notes");
    site.mesh.apply(withSink("ads"));
    site.write("INSERT INTO notes (id) VALUES (1)");
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    for (String end : List.of("COMMIT", "ROLLBACK")) {
      try (Scope zone = site.enter("app")) {
        Site.run(app, "UPDATE notes SET n = 1 WHERE id = 1");
        Site.run(app, "SELECT faith FROM members WHERE id = 1");
        if (end.equals("COMMIT")) {
          assertBlocked(app::commit);
        } else {
          app.rollback();
        }
      }
      // Raising the row's label would be streamed too.
      assertThat(site.ask("ads", "SELECT n FROM notes WHERE id = 1").rows()).containsExactly("0");
    }
    try (Scope zone = site.enter("app")) {
      Site.run(app, "UPDATE notes SET n = 2 WHERE id = 1");
      zone.zone().join(site.mesh.label("clicks"), "a click");
      app.commit();
    }
    assertThat(site.admin("SELECT n FROM notes")).containsExactly("2");
  }

  @Test
  void aRowThatAnotherGuardHasRaisedIsNotStreamed() throws SQLException {
    site.admin("CREATE PUBLICATION changes FOR TABLE notes");
    site.mesh.apply(withSink("matchmaking"));
    String update = "UPDATE notes SET n = n + 1 WHERE id = 1";
    site.ask("matcher", "INSERT INTO notes (id) VALUES (1)");
    site.ask("matcher", update);
    site.write("UPDATE notes SET body = 'sikh' WHERE id = 1", "religion");
    site.mesh.apply(withSink("ads"));

    assertBlocked(() -> site.ask("matcher", update));
    assertThat(site.admin("SELECT n FROM notes")).containsExactly("1");
  }

  @Test
  void aTighteningBeforeTheCommitStopsItAndOneAfterItsCheckWaits() throws Exception {
    site.admin("CREATE PUBLICATION changes FOR TABLE notes");
    site.mesh.apply(withSink("matchmaking"));
    site.connection("app").setAutoCommit(false);
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    site.mesh.apply(withSink("ads"));
    assertBlocked(() -> site.write("COMMIT"));
    assertThat(site.admin("SELECT id FROM notes")).isEmpty();

    site.mesh.apply(withSink("matchmaking"));
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> write =
        site.frozenAtCommit(
            thaw, () -> site.write("INSERT INTO notes (id) VALUES (2)", "religion"));
    Future<?> acknowledged = site.mesh.applyAsync(withSink("ads"));
    try {
      Site.patiently().during(Duration.ofSeconds(1)).until(() -> !acknowledged.isDone());
    } finally {
      thaw.complete(true);
    }
    write.get();
    acknowledged.get();
    assertThat(site.admin("SELECT id FROM notes")).containsExactly("2");
  }

  @Test
  void onlyPublishedColumnsCountAndNoMembersRowGoesWhereConsentIsNeeded() throws SQLException {
    boolean listsColumns = Integer.parseInt(site.admin("SHOW server_version_num").get(0)) >= 150000;
    site.admin(
        "CREATE PUBLICATION changes FOR TABLE members" + (listsColumns ? " (id, city)" : ""));
    site.mesh.apply(withSink(listsColumns ? "ads" : "matchmaking"));
    site.write("UPDATE members SET faith = NULL WHERE id = 2");
    assertThat(site.write(MOVE).rows()).containsExactly("1");

    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + withSink("ads"));

    assertBlocked(() -> site.write(MOVE));
  }

  @Test
  void aRowFilterCountsAsAllColumns() throws SQLException {
    boolean filters = Integer.parseInt(site.admin("SHOW server_version_num").get(0)) >= 150000;
    site.admin(
        "CREATE PUBLICATION changes FOR TABLE members"
            + (filters ? " (id, city) WHERE (faith = 'quaker') WITH (publish = 'insert')" : ""));
    site.mesh.apply(withSink("ads"));

    assertBlocked(() -> site.write("INSERT INTO members (id, faith) VALUES (7, 'quaker')"));
  }

  @Test
  void aDatabaseThatPublishesAllTablesCanBeEnrolled() throws SQLException {
    site.admin("CREATE PUBLICATION changes FOR ALL TABLES");

    site.create("CREATE TABLE t_new (id bigint PRIMARY KEY)");

    site.write("INSERT INTO t_new VALUES (1)");
    assertFails("55000", () -> site.write("INSERT INTO t_new VALUES (2)", "religion"));
  }

  @Test
  void aSlotThatNeedsNoPublicationGetsNoFaith() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.admin("SELECT pg_create_logical_replication_slot('everything', 'test_decoding')");
    Site.patiently()
        .untilAsserted(
            () -> assertFails("55000", () -> site.write("UPDATE members SET id = 9 WHERE id = 8")));

    assertFails("55000", () -> site.write(MOVE));
    assertFails("55000", () -> site.write("CREATE TABLE t_copy AS TABLE members"));
    site.write("INSERT INTO notes (id, body) VALUES (2, 'hello')");

    assertThat(
            String.join(
                "\n",
                site.admin(
                    "SELECT data FROM pg_logical_slot_get_changes('everything', NULL, NULL)")))
        .contains("hello")
        .doesNotContain("quaker");
    site.admin("SELECT pg_drop_replication_slot('everything')");
    Site.patiently().ignoreExceptions().until(() -> site.write(MOVE) != null);
  }
}
