package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.stores.ProcessTrees;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the status says of standbys that could not take over. */
class UnfitStandbysTest extends OnThreeCopies {
  @Test
  void aFrozenStandbyIsReported() throws Exception {
    PostgresNode standby = standby();
    await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
    copies.get(standby).handle().children().forEach(ProcessTrees::pause);
    assertThat(standbyProblem().orElseThrow()).contains("the next failure may stop this shard");
    copies.get(standby).resume();
    await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
  }

  @Test
  void aStandbyWithoutItsKeeperIsReported() throws Exception {
    PostgresNode standby = standby();
    await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
    copies.get(standby).handle().destroyForcibly();
    try {
      await()
          .atMost(PATIENCE)
          .until(() -> standbyProblem().orElse("").contains("the keeper of " + standby.name()));
    } finally {
      copies.get(standby).start();
      awaitAll();
    }
  }

  @Test
  void nobodyIsToldToDropStalledStandbys() throws Exception {
    await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
    List<ProcessHandle> senders =
        site.admin("SELECT pid FROM pg_stat_replication").stream()
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    senders.forEach(ProcessTrees::pause);
    try {
      assertThat(standbyProblem().orElseThrow()).doesNotContain("synchronous_standby_names");
    } finally {
      senders.forEach(ProcessTrees::resume);
    }
  }

  @Test
  void aStandbyThatFlushesButCannotTakeOverIsReported() throws Exception {
    PostgresNode standby = standby();
    ProcessHandle replay;
    try (Connection admin = standby.control()) {
      String find = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'";
      replay = ProcessHandle.of(Long.parseLong(Site.run(admin, find).get(0))).orElseThrow();
    }
    for (ProcessHandle part : List.of(replay, replay.parent().orElseThrow())) {
      await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + part.pid()).start().waitFor())
          .isZero();
      String named = part.equals(replay) ? "the standby %s does not replay" : "the keeper of %s";
      await()
          .atMost(PATIENCE)
          .until(() -> standbyProblem().orElse("").contains(named.formatted(standby.name())));
      ProcessTrees.resume(part);
    }
    await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
  }
}
