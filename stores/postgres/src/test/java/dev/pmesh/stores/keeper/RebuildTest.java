package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** How an old primary becomes a standby. */
class RebuildTest extends Failovers {
  private static final String HOLDS = "SELECT count(restart_lsn) FROM pg_replication_slots";

  @Test
  void itIsRewoundOverAShortLogAndCopiedOverALongOne() throws Exception {
    assertThat(deposeWithALostCommit().keeper().launch().log()).content().contains("Rewinding");

    run(
        primary(nodes),
        "SELECT count(pg_logical_emit_message(true, '', repeat('x', 1000000)))"
            + " FROM generate_series(1, 300); COMMENT ON TABLE t IS 'confirmed'");
    assertThat(deposeWithALostCommit().keeper().launch().log())
        .content()
        .doesNotContain("Rewinding");
    eventually(() -> run(primary(nodes), HOLDS).equals("0"));
  }

  @Test
  void aStarvedOneHandsOverUnderWritesAndNeedsNoRewind() throws Exception {
    Node starved = primary(nodes);
    run(starved, "CREATE TABLE load (n int)");
    AtomicInteger acknowledged = new AtomicInteger();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              try (Connection admin = starved.server().admin();
                  Statement sql = admin.createStatement()) {
                while (true) {
                  sql.execute("INSERT INTO load VALUES (1)");
                  acknowledged.incrementAndGet();
                }
              } catch (SQLException handedOver) {
                // That ends the load.
              }
            });
    // Its keeper stands for the machine, as it is what measures the time that is withheld.
    String starving = "while kill -STOP $0; do sleep 0.15; kill -CONT $0; sleep 0.015; done";
    Process host = new ProcessBuilder("sh", "-c", starving, "" + starved.keeper().pid()).start();
    try {
      eventually(writer::isDone);
    } finally {
      host.destroyForcibly().waitFor();
      signal("CONT", starved);
    }
    write(without(starved));
    awaitServing(nodes);

    assertThat(Integer.parseInt(run(primary(nodes), "SELECT count(*) FROM load")))
        .isBetween(acknowledged.get(), acknowledged.get() + 1);
    assertThat(starved.keeper().launch().log())
        .content()
        .contains("its host withholds")
        .doesNotContain("Rewinding", "Copying the data from " + primary(nodes).server().name());
  }

  /** Its receiver then reports only the start of the last file, as after some rewinds. */
  @Test
  void aStandbyThatHasAllTheLogAlreadyCatchesUpWithNoMore() throws Exception {
    Node primary = primary(nodes);
    Node standby = without(primary).get(0);
    // Each would add to the log within a minute.
    for (String writer : List.of("background writer", "autovacuum launcher")) {
      String process = "SELECT pid FROM pg_stat_activity WHERE backend_type = '" + writer + "'";
      signal("STOP", Long.parseLong(run(primary, process)));
    }
    run(primary, "CHECKPOINT");
    write(nodes);
    String end = run(primary, "SELECT pg_current_wal_flush_lsn()");
    eventually(() -> run(standby, "SELECT pg_last_wal_replay_lsn() >= '" + end + "'").equals("t"));

    standby.keeper().kill();
    standby.keeper().start();
    awaitServing(nodes);
  }

  @Test
  void thePrimaryKeepsItsLogForAsLongAsItIsAsked() throws SQLException {
    Node primary = primary(nodes);
    Donor donor = new Donor(without(primary).get(0).server(), shard);

    donor.holdLog(shard.primary(store).orElseThrow());
    eventually(() -> run(primary, HOLDS).equals("1"));
    donor.releaseLog();
    eventually(() -> run(primary, HOLDS).equals("0"));
  }

  @Test
  void oldDataMakesRoomForACopyOnlyIfTheThirdHasEveryCommit() throws Exception {
    Node primary = primary(nodes);
    Node moved = without(primary).get(0);
    // It counts as log, takes no room, and is not copied.
    shell("truncate -s 8T %s/%s", primary.server().data(), Path.of("pg_wal/sparse"));
    moved.keeper().stop();
    shell("touch %s/%s", moved.server().data(), Path.of("PG_VERSION"));
    moved.keeper().start();
    awaitServing(nodes);
    assertThat(moved.keeper().launch().log()).content().contains("to make room");
    write(nodes);

    without(primary).get(1).keeper().kill();
    write(List.of(primary));
    Donor donor = new Donor(moved.server(), shard);
    assertThat(donor.isMatchedByThird(shard.primary(store).orElseThrow())).isFalse();
  }

  private Node deposeWithALostCommit() throws SQLException {
    Node old = primary(nodes);
    old.keeper().handle().destroyForcibly();
    write(without(old));
    run(old, "SET synchronous_commit = local; INSERT INTO t VALUES (-1)");
    old.keeper().start();
    awaitServing(nodes);
    assertThat(run(old, "SELECT count(*) FROM t WHERE n < 0")).isEqualTo("0");
    return old;
  }
}
