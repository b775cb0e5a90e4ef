package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies that an operator has promoted, moved or tried out. */
class StrangeCopiesTest extends Failovers {
  @Test
  void standbyThatWasPromotedByHandDoesNotOutrankTheCommitsThatItMissed() throws Exception {
    Node first = primary(nodes);
    Node forked = without(first).get(0);
    forked.keeper().handle().destroyForcibly();
    forked.server().promote();
    run(forked, "SET synchronous_commit = local; INSERT INTO t SELECT generate_series(-9999, -1)");
    write(List.of(first));

    without(forked).forEach(node -> node.keeper().pause());
    without(forked).forEach(node -> node.keeper().kill());
    nodes.forEach(node -> node.keeper().start());
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void folderThatWasMovedKeepsItsCommitsAndAStrangeOneDisplacesNone() throws Exception {
    Node moved = primary(nodes);
    Node behind = without(moved).get(0);
    Node lost = without(moved).get(1);
    behind.keeper().stop();
    write(List.of(moved));
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    shell("cp -a %1$s %2$s; rm -r %1$s; mv %2$s %1$s", moved.server().dir(), dir.resolve("new"));
    shell("mv %s %s", lost.server().dir(), dir.resolve("lost"));
    startAndGiveUpOnRequest(behind);
    write(nodes);

    // Another database's folder, with a longer log, beside this one's terms.
    PostgresNode other = PostgresNode.of("x", dir.resolve("x"), "127.0.0.1", Ports.free(), store);
    other.create();
    try (Child running = other.start();
        Connection admin = other.admin();
        Statement statement = admin.createStatement()) {
      for (int i = 0; i < 4; i++) {
        statement.execute("CREATE TABLE IF NOT EXISTS t (n int); INSERT INTO t VALUES (0)");
        statement.execute("SELECT pg_switch_wal()");
      }
      running.stop();
    }
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    shell("rm -r %2$s; mv %1$s %2$s", other.data(), behind.server().data());
    nodes.forEach(node -> node.keeper().start());
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void backupThatWasTriedOutDoesNotOutvoteTheOnlyCopy() throws Exception {
    Node first = primary(nodes);
    PostgresNode trial = PostgresNode.of("x", dir.resolve("x"), "127.0.0.1", Ports.free(), store);
    trial.copyFrom(first.server().address());
    write(nodes);
    try (Child running = trial.start();
        Connection admin = trial.admin();
        Statement statement = admin.createStatement()) {
      for (int i = 0; i < 8; i++) {
        statement.execute("INSERT INTO t VALUES (0); SELECT pg_switch_wal()");
      }
      running.stop();
    }
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    shell("rm -r %2$s; mv %1$s %2$s", trial.data(), without(first).get(0).server().data());
    shell("mv %s %s", without(first).get(1).server().dir(), dir.resolve("lost"));
    startAndGiveUpOnRequest(without(first).get(0));
    write(nodes);
  }

  @Test
  void folderThatWasMovedAndStartedByHandIsNotOverwrittenByAnOlderCopy() throws Exception {
    Node moved = primary(nodes);
    Node behind = without(moved).get(0);
    behind.keeper().stop();
    write(List.of(moved));
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    shell("cp -a %1$s %2$s; rm -r %1$s; mv %2$s %1$s", moved.server().dir(), dir.resolve("new"));
    shell("mv %s %s", without(moved).get(1).server().dir(), dir.resolve("lost"));
    try (Child byHand = moved.server().start()) {
      byHand.stop();
    }
    startAndGiveUpOnRequest(behind);
    write(nodes);
  }

  /** Nothing is chosen, and so nothing overwritten, until an operator has taken one folder away. */
  private void startAndGiveUpOnRequest(Node loser) throws Exception {
    nodes.forEach(node -> node.keeper().start());
    eventually(() -> nodes.stream().anyMatch(node -> node.keeper().says("Choose one").isPresent()));
    assertThat(nodes).noneMatch(this::isPrimary);
    loser.keeper().stop();
    shell("mv %s %s", loser.server().data(), dir.resolve("loser"));
    loser.keeper().start();
    awaitServing(nodes);
  }
}
