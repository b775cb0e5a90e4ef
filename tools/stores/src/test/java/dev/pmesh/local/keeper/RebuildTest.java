package dev.pmesh.local.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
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
