package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys that are behind their primary, or ahead of it. */
class StandbyRecoveryTest extends Recovery {
  @Test
  void standbyThatIsAheadOfARolledBackPrimaryIsNotRead() throws Exception {
    start(true);
    // After an earlier crash in doubt, the next one leaves the schema's stamp as it is.
    site.write("INSERT INTO notes (id) VALUES (4)", "religion");
    onB.kill();
    onA.kill();
    onA = server.start(a);
    onB = server.start(b);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 1));
    site.admin("SELECT pg_switch_wal(); CREATE TABLE bare (x int); CHECKPOINT");
    byte[] mark = snapshot();
    site.admin("INSERT INTO bare SELECT generate_series(1, 100000)");
    onA.kill();
    rollBack(mark);
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 1));
    await()
        .atMost(PATIENCE)
        .until(() -> site.admin("SELECT state FROM pg_stat_replication").contains("streaming"));
    try (Connection reader = standby().getConnection();
        Scope zone = site.enter("app")) {
      assertThatThrownBy(() -> Site.run(reader, "SELECT count(*) FROM notes"))
          .hasMessageContaining("has diverged");
    }
    try (Connection operator = site.operator()) {
      assertThat(StandbyCheck.problem(operator).orElseThrow()).contains("b is ahead", "rebuild it");
    }
  }

  @Test
  void oldPrimaryThatNeverDiedIsNotReadAfterAWriteToTheNewOne() throws Exception {
    start(true);
    String read = "SELECT body FROM notes WHERE id = 1";
    assertThat(site.ask("matcher", read).label()).isEmpty();
    b.promote();
    try (Connection admin = b.admin()) {
      Site.run(admin, "ALTER SYSTEM SET synchronous_standby_names = ''");
      Site.run(admin, "SELECT pg_reload_conf()");
    }
    DataSource onlyB =
        Postgres.dataSource(List.of(b.address()), server.credentials(Role.SERVICE, "app"));
    try (var moved = new GuardedDataSource(site.mesh.enforcer("app"), onlyB);
        Connection writer = moved.getConnection();
        Scope zone = site.enter("app", "religion")) {
      Site.run(writer, RAISE);
    }

    OnDatabase.assertFails("08006", () -> site.ask("matcher", read));
    assertThat(site.ask("matcher", read))
        .isEqualTo(new Site.Answer(List.of("sikh"), List.of("religion")));

    onA.kill();
    server.start(a);
    DataSource onlyA =
        Postgres.dataSource(List.of(a.address()), server.credentials(Role.SERVICE, "app"));
    try (var late = new GuardedDataSource(site.mesh.enforcer("app"), onlyA);
        Connection reader = late.getConnection();
        Scope zone = site.enter("app")) {
      OnDatabase.assertFails("57P03", () -> Site.run(reader, read));
    }
    assertThat(site.ask("matcher", "SELECT id FROM notes WHERE id = 2").label()).isEmpty();
  }

  @Test
  void promotedStandbyThatWasBehindIsNotTrusted() throws Exception {
    start(false);
    b.cloneFrom(a.address());
    loseWrites();
    onA.kill();
    server.start(b);
    b.promote();
    assertLostRowsKeepTheirLabels();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyAnswersOnlyOnceItHasReplayed(boolean onOneSnapshot) throws Exception {
    start(true);
    try (Connection replay = b.admin();
        Connection reader = standby().getConnection()) {
      if (onOneSnapshot) {
        reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        reader.setAutoCommit(false);
      }
      Site.run(replay, "SELECT pg_wal_replay_pause()");
      await()
          .atMost(PATIENCE)
          .until(
              () -> Site.run(replay, "SELECT pg_get_wal_replay_pause_state()").contains("paused"));
      site.write(RAISE, "religion");
      CompletableFuture<Site.Answer> read = CompletableFuture.supplyAsync(() -> read(reader));
      await().atMost(PATIENCE).during(Duration.ofMillis(500)).until(() -> !read.isDone());
      Site.run(replay, "SELECT pg_wal_replay_resume()");
      assertThat(read.get()).isEqualTo(new Site.Answer(List.of("sikh"), List.of("religion")));
      try (Scope zone = site.enter("app")) {
        OnDatabase.assertFails("25006", () -> Site.run(reader, RAISE));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyThatMissedAnAdmittedLossDoesNotUndoIt(boolean admitted) throws Exception {
    start(true);
    site.write(RAISE, "religion");
    site.source("app").renewRestoreToken();
    site.closeGuard("app");
    onB.kill();
    if (admitted) {
      try (Connection operator = site.operator()) {
        Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
      }
    }
    onA.kill();
    server.start(b);
    b.promote();
    site.vouch();
    site.reconnect();
    assertThat(site.labelOf("notes", 2).contains("religion")).isEqualTo(admitted);
  }
}
