package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.stores.ProcessTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Primaries that fail. */
class FailoverTest extends Failovers {
  @Test
  void primaryIsReplacedWhenKilledFrozenOrLeftWithoutItsKeeper() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    Node killed = primary(nodes);
    // Its frozen processes stay behind, and hold on to its shared memory.
    killed.keeper().pause();
    killed.keeper().handle().children().forEach(ProcessHandle::destroyForcibly);
    killed.keeper().handle().destroyForcibly();
    write(without(killed));
    killed.keeper().start();
    awaitServing(nodes);

    Node frozen = primary(nodes);
    frozen.keeper().handle().children().forEach(ProcessTrees::pause);
    write(without(frozen));
    frozen.keeper().resume();
    await().atMost(Duration.ofMinutes(1)).until(() -> !isPrimary(frozen));
    awaitServing(nodes);

    // Its server lives on and takes a commit, which nobody confirms and which must be undone.
    Node orphaned = primary(nodes);
    orphaned.keeper().handle().destroyForcibly();
    write(without(orphaned));
    run(orphaned, "SET synchronous_commit = local; INSERT INTO t VALUES (-1)");
    assertThat(run(orphaned, "SELECT count(*) FROM pg_stat_replication")).isEqualTo("0");
    orphaned.keeper().start();
    awaitServing(nodes);
    assertThat(run(orphaned, "SELECT count(*) FROM t WHERE n < 0")).isEqualTo("0");
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
  }

  @Test
  void onlyACrashOfAllThreeLeavesNoWitness() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    nodes.forEach(node -> node.keeper().start());
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);

    awaitServing(nodes);
    nodes.forEach(node -> node.keeper().pause());
    nodes.forEach(node -> node.keeper().kill());
    List<Node> two = nodes.subList(1, 3);
    two.forEach(node -> node.keeper().start());
    sayWhole(two);
    write(two);
    assertThat(run(primary(two), LINEAGE)).isEqualTo(lineage);

    two.forEach(node -> node.keeper().kill());
    nodes.forEach(node -> node.keeper().start());
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE))
        .startsWith(lineage.substring(0, lineage.indexOf(' ')))
        .isNotEqualTo(lineage);
  }

  @Test
  void oldPrimaryIsNotRewoundWhileOnlyTheNewOneHasItsCommits() throws Exception {
    Node old = primary(nodes);
    signal("STOP", old);
    write(without(old));
    Node next = primary(without(old));
    Node third = without(old).stream().filter(node -> !node.equals(next)).findAny().orElseThrow();
    third.keeper().kill();
    run(old, "SET synchronous_commit = local; INSERT INTO t VALUES (-1)");
    Path log = old.keeper().launch().log();
    int seen = Files.readString(log).length();
    signal("CONT", old);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(5))
        .until(() -> Files.readString(log).indexOf("Following", seen) >= 0);

    // Whatever the third copy lacked, the old primary's folder is now the only one to have it.
    next.keeper().kill();
    shell("rm -r %s %s", next.server().dir(), third.server().dir());
    next.keeper().start();
    third.keeper().start();
    write(nodes);
  }

  @Test
  void operatorsWordLetsAPrimaryGoOnWithOneOfTwoStandbysThatFailedTogether() throws Exception {
    Node first = primary(nodes);
    without(first).forEach(node -> node.keeper().pause());
    without(first).forEach(node -> node.keeper().kill());
    List<Node> two = List.of(first, without(first).get(0));
    two.get(1).keeper().start();
    sayWhole(two);
    eventually(() -> shard.isServing(two.get(1).server().name(), store));
    write(two);
  }

  @Test
  void databaseCanBeClosedDroppedAndMadeAgain() throws Exception {
    Node first = primary(nodes);
    try (Connection admin = first.server().control();
        Statement statement = admin.createStatement()) {
      admin.setNetworkTimeout(Runnable::run, 60_000);
      statement.execute("ALTER DATABASE pmesh ALLOW_CONNECTIONS false");
      statement.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'pmesh'");
      // The keeper tries to extend its lease many times meanwhile, and must not end the server.
      statement.execute("SELECT pg_sleep(2)");
      statement.execute("DROP DATABASE pmesh WITH (FORCE)");
    }
    first.keeper().kill();
    first.keeper().start();
    awaitServing(nodes);
    String name = shard.primary(store).orElseThrow().name();
    try (Connection admin = nodes.get(shard.indexOf(name)).server().control();
        Statement statement = admin.createStatement()) {
      statement.execute("CREATE DATABASE pmesh");
    }
    Node next = primary(nodes);
    run(next, "CREATE SCHEMA pmesh; CREATE SEQUENCE pmesh.lease");
    eventually(() -> run(next, "SELECT is_called FROM pmesh.lease").equals("t"));
  }

  @Test
  void alterSystemDoesNotChangeWhomACommitWaitsFor() throws Exception {
    Node first = primary(nodes);
    String names = run(first, "SHOW synchronous_standby_names");
    run(first, "ALTER SYSTEM SET synchronous_standby_names = ''");
    run(first, "ALTER SYSTEM SET work_mem = '7MB'");
    run(first, "SELECT pg_reload_conf()");
    eventually(() -> run(first, "SHOW work_mem").equals("7MB"));
    assertThat(run(first, "SHOW synchronous_standby_names")).startsWith("ANY 1").isEqualTo(names);
    write(nodes);
  }

  private void sayWhole(List<Node> some) throws IOException {
    eventually(
        () -> some.stream().allMatch(node -> node.server().reaches(node.server().address())));
    for (Node node : some) {
      Files.createFile(node.server().dir().resolve("whole"));
    }
    eventually(() -> some.stream().noneMatch(n -> Files.exists(n.server().dir().resolve("whole"))));
  }
}
