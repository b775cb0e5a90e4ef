package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.stores.Child;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Servers that crash, restart and fail over with all their data. */
class CrashRecoveryTest extends Recovery {
  @Test
  void crashThatTheStandbyWitnessedKeepsExactLabels() throws Exception {
    start(true);
    int acknowledged = writeUntilKilled(onA);
    server.start(a);
    assertExactLabels(acknowledged);
  }

  @Test
  void crashWithNoWitnessRefusesDoubtfulRowsUntilAnOperatorVouches() throws Exception {
    start(false);
    site.create("CREATE TABLE t_copy (id bigint PRIMARY KEY)");
    int acknowledged = writeUntilKilled(onA);
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 101));
    assertInDoubt(() -> site.ask("ads", "SELECT n FROM notes WHERE id = 1"));
    assertInDoubt(() -> site.write("INSERT INTO t_copy SELECT id FROM notes WHERE id = 1"));
    assertInDoubt(() -> site.write("UPDATE notes SET n = 1 WHERE id = 101"));

    // What the doubt cannot change is decided now.
    site.write("INSERT INTO notes (id) VALUES (4)");
    assertThat(site.ask("app", "SELECT count(*) FROM notes").label()).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
    assertThatThrownBy(() -> site.ask("ads", "SELECT n FROM notes WHERE id = 100"))
        .isInstanceOf(BlockedException.class);
    try (Connection operator = site.operator()) {
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("pmesh sql vouch");
    }
    assertThat(site.vouch().kind()).isEqualTo(AuditEvent.Kind.DECISION);
    assertThat(site.ask("ads", "SELECT n FROM notes WHERE id IN (1, 4)").rows()).hasSize(2);
    assertThat(site.ask("ads", "SELECT id FROM t_copy").rows()).isEmpty();
    assertExactLabels(acknowledged);
  }

  @Test
  void cleanRestartKeepsExactLabels() throws Exception {
    start(false);
    site.write(RAISE, "religion");
    onA.stop();
    server.start(a);
    site.reconnect();
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
  }

  @Test
  void aCrashAfterACorrectionBlocksNoScan() throws Exception {
    start(false);
    site.write(RAISE, "religion");
    try (Connection operator = site.operator()) {
      new Correction(site.mesh.enforcer("app"), operator, "not_religion").table("notes");
    }
    onA.kill();
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.ask("ads", "SELECT count(*) FROM notes"));
    site.vouch();
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").rows()).containsExactly("3");
  }

  @Test
  void aStandbyThatWasRebuiltSinceTheLastWriteKeepsExactLabels() throws Exception {
    start(true);
    site.write(RAISE, "religion");
    site.source("app").close();
    // PostgreSQL gives files' times in seconds, so a folder from this one may be the older.
    long closed = Instant.now().getEpochSecond();
    await().until(() -> Instant.now().getEpochSecond() > closed);
    onB.stop();
    b.cloneFrom(a.address());
    server.start(b);
    await().atMost(PATIENCE).until(() -> !site.admin("TABLE pg_stat_replication").isEmpty());
    onA.kill();
    b.promote();
    List<String> label = site.ask("matcher", "SELECT id FROM notes WHERE id = 2").label();
    ExpectedFailure.of("rebuilt-standby-distrusted", () -> assertThat(label).isEmpty());
  }

  @Test
  void failoverRebuildAndFailbackKeepExactLabels() throws Exception {
    start(true);
    int acknowledged = writeUntilKilled(onA);
    b.promote();
    assertExactLabels(acknowledged);
    a.cloneFrom(b.address());
    server.start(a);
    site.write(RAISE, "religion");
    site.source("app").renewRestoreToken();
    onB.kill();
    a.promote();
    assertExactLabels(acknowledged);
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
  }

  @Test
  void opensASampleTokenOfFormatOneAndRefusesAnotherFormat() throws Exception {
    start(false);
    loseWrites();
    String sample =
        "\n7\n0b1f6c1e-52f4-4c0b-9d57-0d6f0c1f3a42\n16384/16410\nb/1799150300000/00000002"
            + "\nb/1799150300000/00000002@1799150301000\na\n1799150400000\n"
            + "\na/1799150200000/00000001";
    keepToken("2" + sample);
    OnDatabase.assertFails("55000", site.source("app")::renewRestoreToken);
    keepToken("1" + sample);
    site.source("app").renewRestoreToken();
    assertThat(site.labelOf("notes", 2)).contains("religion");
  }

  /** Inserts rows from 100 on, and gives the number acknowledged. */
  private int writeUntilKilled(Child victim) {
    AtomicInteger written = new AtomicInteger();
    CompletableFuture<Void> killer =
        CompletableFuture.runAsync(
            () -> {
              await().atMost(PATIENCE).until(() -> written.get() >= 50);
              victim.kill();
            });
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1_000_000; i = written.incrementAndGet()) {
                site.write("INSERT INTO notes (id) VALUES (" + (100 + i) + ")", category(i));
              }
            })
        .isInstanceOf(SQLException.class);
    killer.join();
    return written.get();
  }

  private void assertExactLabels(int acknowledged) throws SQLException {
    site.reconnect();
    for (int i = 0; i < acknowledged; i++) {
      assertThat(site.ask("app", "SELECT n FROM notes WHERE id = ?", 100 + i))
          .isEqualTo(new Site.Answer(List.of("0"), List.of(category(i))));
    }
  }

  private static String category(int row) {
    return row % 2 == 0 ? "religion" : "clicks";
  }
}
