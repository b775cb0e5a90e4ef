package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.local.postgres.PostgresNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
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
  void onlyPublishedColumnsCountAndNoMembersRowGoesWhereConsentIsNeeded() throws SQLException {
    boolean listsColumns = Integer.parseInt(site.admin("SHOW server_version_num").get(0)) >= 150000;
    site.admin(
        "CREATE PUBLICATION changes FOR TABLE members" + (listsColumns ? " (id, city)" : ""));
    site.mesh.apply(withSink(listsColumns ? "ads" : "matchmaking"));
    assertThat(site.write(MOVE).rows()).containsExactly("1");

    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + withSink("ads"));

    assertBlocked(() -> site.write(MOVE));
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
