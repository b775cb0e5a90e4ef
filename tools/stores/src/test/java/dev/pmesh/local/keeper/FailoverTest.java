package dev.pmesh.local.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.local.Child;
import dev.pmesh.local.Ports;
import dev.pmesh.local.ProcessTrees;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three real servers under their keepers. Every row that was acknowledged must stay. */
class FailoverTest {
  private static final String LINEAGE =
      "SELECT concat_ws(' ', current_setting('pmesh.origin'), current_setting('pmesh.witnessed'))";

  @TempDir Path dir;

  private final List<Node> nodes = new ArrayList<>();
  private Shard shard;
  private Credentials store;
  private int rows;

  private record Node(PostgresNode server, Child keeper) {}

  @BeforeEach
  void start() throws SQLException {
    store =
        Authority.open(dir.resolve("ca")).issue(new Identity(Role.STORE, "db"), dir.resolve("db"));
    shard =
        new Shard(
            Stream.of("a", "b", "c")
                .map(name -> new Copy(name, "127.0.0.1", Ports.free(), Ports.free()))
                .toList());
    for (Copy copy : shard.copies()) {
      PostgresNode server = shard.server(copy.name(), dir.resolve(copy.name()), store);
      nodes.add(new Node(server, Child.start(shard.launch(server))));
    }
    awaitServing(nodes);
    run(primary(nodes), "CREATE TABLE t (n int)");
    write(nodes);
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.keeper.kill());
  }

  @Test
  void primaryIsReplacedWhenKilledFrozenOrLeftWithoutItsKeeper() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    Node killed = primary(nodes);
    // Its frozen processes stay behind, and hold on to its shared memory.
    killed.keeper.pause();
    killed.keeper.handle().children().forEach(ProcessHandle::destroyForcibly);
    killed.keeper.handle().destroyForcibly();
    write(without(killed));
    killed.keeper.start();
    awaitServing(nodes);

    Node frozen = primary(nodes);
    frozen.keeper.handle().children().forEach(ProcessTrees::pause);
    write(without(frozen));
    frozen.keeper.resume();
    await().atMost(Duration.ofMinutes(1)).until(() -> !isPrimary(frozen));
    awaitServing(nodes);

    // Its server lives on and takes a commit, which nobody confirms and which must be undone.
    Node orphaned = primary(nodes);
    orphaned.keeper.handle().destroyForcibly();
    write(without(orphaned));
    run(orphaned, "SET synchronous_commit = local; INSERT INTO t VALUES (-1)");
    assertThat(run(orphaned, "SELECT count(*) FROM pg_stat_replication")).isEqualTo("0");
    orphaned.keeper.start();
    awaitServing(nodes);
    assertThat(run(orphaned, "SELECT count(*) FROM t WHERE n < 0")).isEqualTo("0");
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
  }

  @Test
  void oldDiskDoesNotOutvoteTheOnlyOtherCopyOfACommit() throws Exception {
    Node first = primary(nodes);
    Node behind = without(first).get(0);
    Node rolledBack = without(first).get(1);
    Path data = rolledBack.server.dir();
    rolledBack.keeper.pause();
    shell("cp -a %s %s", data, dir.resolve("snapshot"));
    rolledBack.keeper.resume();
    behind.keeper.kill();
    write(List.of(first));

    first.keeper.kill();
    rolledBack.keeper.kill();
    shell("rm -r %1$s; mv %2$s %1$s", data, dir.resolve("snapshot"));
    // As on a snapshot that was taken before a keeper had read it.
    Files.createFile(data.resolve("whole"));
    Files.createFile(behind.server.dir().resolve("whole"));
    rolledBack.keeper.start();
    behind.keeper.start();
    List<Node> two = without(first);
    eventually(() -> two.stream().allMatch(node -> node.server.reaches(node.server.address())));
    await().during(Duration.ofSeconds(2)).until(() -> two.stream().noneMatch(this::isPrimary));
    first.keeper.start();
    write(nodes);
  }

  @Test
  void onlyACrashOfAllThreeLeavesNoWitness() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    nodes.parallelStream().forEach(node -> node.keeper.stop());
    nodes.forEach(node -> node.keeper.start());
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);

    awaitServing(nodes);
    nodes.forEach(node -> node.keeper.pause());
    nodes.forEach(node -> node.keeper.kill());
    List<Node> two = nodes.subList(1, 3);
    two.forEach(node -> node.keeper.start());
    sayWhole(two);
    write(two);
    assertThat(run(primary(two), LINEAGE)).isEqualTo(lineage);

    two.forEach(node -> node.keeper.kill());
    nodes.forEach(node -> node.keeper.start());
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE))
        .startsWith(lineage.substring(0, lineage.indexOf(' ')))
        .isNotEqualTo(lineage);
  }

  @Test
  void standbyWhoseDataIsTakenAwayStopsConfirmingAndIsRebuilt() throws Exception {
    Node first = primary(nodes);
    Node emptied = without(first).get(0);
    shell("mv %s %s", emptied.server.data(), dir.resolve("bad"));
    eventually(() -> emptied.server.hasData());
    awaitServing(nodes);
    write(nodes);
    eventually(() -> run(emptied, "SELECT count(*) FROM t").equals("" + rows));

    // The folder stays, with nothing in it or with too little to start.
    for (String part : List.of("*", "postgresql.auto.conf")) {
      emptied.keeper.stop();
      shell("rm -r %s/%s", emptied.server.data(), Path.of(part));
      emptied.keeper.start();
      awaitServing(nodes);
    }
  }

  @Test
  void oldPrimaryIsNotRewoundWhileOnlyTheNewOneHasItsCommits() throws Exception {
    Node old = primary(nodes);
    signal("STOP", old);
    write(without(old));
    Node next = primary(without(old));
    Node third = without(old).stream().filter(node -> !node.equals(next)).findAny().orElseThrow();
    third.keeper.kill();
    run(old, "SET synchronous_commit = local; INSERT INTO t VALUES (-1)");
    Path log = old.keeper.launch().log();
    int seen = Files.readString(log).length();
    signal("CONT", old);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(5))
        .until(() -> Files.readString(log).indexOf("Following", seen) >= 0);

    // Whatever the third copy lacked, the old primary's folder is now the only one to have it.
    next.keeper.kill();
    shell("rm -r %s %s", next.server.dir(), third.server.dir());
    next.keeper.start();
    third.keeper.start();
    write(nodes);
  }

  @Test
  void operatorsWordLetsAPrimaryGoOnWithOneOfTwoStandbysThatFailedTogether() throws Exception {
    Node first = primary(nodes);
    without(first).forEach(node -> node.keeper.pause());
    without(first).forEach(node -> node.keeper.kill());
    List<Node> two = List.of(first, without(first).get(0));
    two.get(1).keeper.start();
    sayWhole(two);
    eventually(() -> shard.isServing(two.get(1).server.name(), store));
    write(two);
  }

  @Test
  void anEmptyFolderMakesNoDatabaseWhileTheOthersMissTheirData() throws Exception {
    nodes.parallelStream().forEach(node -> node.keeper.stop());
    shell("mv %s %s", nodes.get(0).server.dir(), dir.resolve("lost"));
    List<Node> unmounted = nodes.subList(1, 3);
    for (Node node : unmounted) {
      shell("mv %s %s", node.server.data(), node.server.dir().resolve("disk"));
    }
    nodes.forEach(node -> node.keeper.start());
    eventually(
        () ->
            nodes.stream()
                .anyMatch(
                    n -> n.server.hasData() || n.keeper.logTail().contains("Mount the disks")));
    assertThat(nodes).noneMatch(node -> node.server.hasData());

    nodes.forEach(node -> node.keeper.kill());
    for (Node node : unmounted) {
      shell("mv %s %s", node.server.dir().resolve("disk"), node.server.data());
    }
    nodes.forEach(node -> node.keeper.start());
    write(nodes);
  }

  @Test
  void standbyThatWasPromotedByHandDoesNotOutrankTheCommitsThatItMissed() throws Exception {
    Node first = primary(nodes);
    Node forked = without(first).get(0);
    forked.keeper.handle().destroyForcibly();
    forked.server.promote();
    run(forked, "SET synchronous_commit = local; INSERT INTO t SELECT generate_series(-9999, -1)");
    write(List.of(first));

    without(forked).forEach(node -> node.keeper.pause());
    without(forked).forEach(node -> node.keeper.kill());
    nodes.forEach(node -> node.keeper.start());
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void folderThatWasMovedKeepsItsCommitsAndAStrangeOneDisplacesNone() throws Exception {
    Node moved = primary(nodes);
    Node behind = without(moved).get(0);
    Node lost = without(moved).get(1);
    behind.keeper.stop();
    write(List.of(moved));
    nodes.parallelStream().forEach(node -> node.keeper.stop());
    shell("cp -a %1$s %2$s; rm -r %1$s; mv %2$s %1$s", moved.server.dir(), dir.resolve("new"));
    shell("mv %s %s", lost.server.dir(), dir.resolve("lost"));
    nodes.forEach(node -> node.keeper.start());
    awaitServing(nodes);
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
    nodes.parallelStream().forEach(node -> node.keeper.stop());
    shell("rm -r %2$s; mv %1$s %2$s", other.data(), behind.server.data());
    nodes.forEach(node -> node.keeper.start());
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void backupThatWasTriedOutDoesNotOutvoteTheOnlyCopy() throws Exception {
    Node first = primary(nodes);
    PostgresNode trial = PostgresNode.of("x", dir.resolve("x"), "127.0.0.1", Ports.free(), store);
    trial.copyFrom(first.server.address());
    write(nodes);
    try (Child running = trial.start();
        Connection admin = trial.admin();
        Statement statement = admin.createStatement()) {
      for (int i = 0; i < 8; i++) {
        statement.execute("INSERT INTO t VALUES (0); SELECT pg_switch_wal()");
      }
      running.stop();
    }
    nodes.parallelStream().forEach(node -> node.keeper.stop());
    shell("rm -r %2$s; mv %1$s %2$s", trial.data(), without(first).get(0).server.data());
    shell("mv %s %s", without(first).get(1).server.dir(), dir.resolve("lost"));
    nodes.forEach(node -> node.keeper.start());
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void databaseCanBeClosedDroppedAndMadeAgain() throws Exception {
    Node first = primary(nodes);
    try (Connection admin = first.server.control();
        Statement statement = admin.createStatement()) {
      admin.setNetworkTimeout(Runnable::run, 60_000);
      statement.execute("ALTER DATABASE pmesh ALLOW_CONNECTIONS false");
      statement.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'pmesh'");
      // The keeper tries to extend its lease many times meanwhile, and must not end the server.
      statement.execute("SELECT pg_sleep(2)");
      statement.execute("DROP DATABASE pmesh WITH (FORCE)");
    }
    first.keeper.kill();
    first.keeper.start();
    awaitServing(nodes);
    String name = shard.primary(store).orElseThrow().name();
    try (Connection admin = nodes.get(shard.indexOf(name)).server.control();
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

  @ParameterizedTest
  @ValueSource(strings = {"startup", "postmaster"})
  void standbyWithOneFrozenProcessDoesNotHoldUpAFailover(String part) throws Exception {
    Node first = primary(nodes);
    Node standby = without(first).get(0);
    String pid = run(standby, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'");
    ProcessHandle replay = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
    ProcessHandle frozen = part.equals("startup") ? replay : replay.parent().orElseThrow();
    signal("STOP", frozen.pid());
    write(List.of(first));

    first.keeper.kill();
    first.keeper.start();
    eventually(() -> !Server.isStopped(frozen.pid()));
    assertThat(standby.keeper.launch().log()).content().contains("now gets SIGCONT");
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void standbysThatAreBothFrozenInAFailoverStayWitnesses() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    awaitServing(nodes);
    Node first = primary(nodes);
    for (Node standby : without(first)) {
      Path lock = standby.server.data().resolve("postmaster.pid");
      signal("STOP", Long.parseLong(Files.readAllLines(lock).get(0)));
    }

    first.keeper.kill();
    first.keeper.start();
    awaitServing(nodes);
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
  }

  @Test
  void soDoStandbysWhoseProcessesAreAllFrozen() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    awaitServing(nodes);
    Node first = primary(nodes);
    without(first).forEach(node -> node.keeper.handle().children().forEach(ProcessTrees::pause));

    first.keeper.kill();
    first.keeper.start();
    awaitServing(nodes);
    write(nodes);
    String after = run(primary(nodes), LINEAGE);
    ExpectedFailure.of(
        "wholly-frozen-standbys-need-vouch", () -> assertThat(after).isEqualTo(lineage));
  }

  /** Only a firewall could show what the setting does. */
  @Test
  void standbyGivesUpOnAConnectionThatDeliversNothing() {
    eventually(
        () -> {
          Node standby = without(primary(nodes)).get(0);
          return run(standby, "SHOW primary_conninfo").contains("tcp_user_timeout=5000");
        });
  }

  @Test
  void primaryFromWhichNoStandbyCanFetchIsReplaced() throws Exception {
    // Load alone may cause one failover.
    int failovers = 0;
    while (failovers < 3 && replacesDeafPrimary()) {
      failovers++;
    }
    boolean replaced = failovers == 3;
    ExpectedFailure.of("keeper-deaf-primary", () -> assertThat(replaced).isTrue());
  }

  private boolean replacesDeafPrimary() throws Exception {
    awaitServing(nodes);
    Node deaf = primary(nodes);
    Path access = deaf.server.dir().resolve("conf/pg_hba.conf");
    Files.writeString(access, Files.readString(access).replaceAll(".* replication .*", ""));
    run(deaf, "SELECT pg_reload_conf()");
    String cut = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_replication";
    eventually(() -> run(deaf, cut).equals("0"));
    Keeper.pause(10 * Allegiance.TIMEOUT_MILLIS);
    return without(deaf).stream().anyMatch(this::isPrimary);
  }

  private void sayWhole(List<Node> some) throws IOException {
    eventually(() -> some.stream().allMatch(node -> node.server.reaches(node.server.address())));
    for (Node node : some) {
      Files.createFile(node.server.dir().resolve("whole"));
    }
    eventually(() -> some.stream().noneMatch(n -> Files.exists(n.server.dir().resolve("whole"))));
  }

  /** Reaches the keeper, and not its server. */
  private static void signal(String signal, Node node) throws Exception {
    signal(signal, node.keeper.pid());
  }

  private static void signal(String signal, long pid) throws Exception {
    var kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid);
    assertThat(kill.start().waitFor()).isZero();
  }

  /** Adds a row on whichever is the primary, and finds all the earlier ones there. */
  private void write(List<Node> among) throws SQLException {
    Node primary = primary(among);
    run(primary, "INSERT INTO t VALUES (" + ++rows + ")");
    assertThat(run(primary, "SELECT count(*) FROM t")).isEqualTo("" + rows);
  }

  private Node primary(List<Node> among) {
    List<Node> found = new ArrayList<>();
    eventually(() -> found.addAll(among.stream().filter(this::isPrimary).toList()));
    assertThat(found).hasSize(1);
    return found.get(0);
  }

  private boolean isPrimary(Node node) {
    try {
      return run(node, "SELECT pg_is_in_recovery()").equals("f");
    } catch (SQLException down) {
      return false;
    }
  }

  private void awaitServing(List<Node> all) {
    eventually(() -> all.stream().allMatch(node -> shard.isServing(node.server.name(), store)));
  }

  private void eventually(Callable<Boolean> condition) {
    try {
      await().atMost(Duration.ofMinutes(1)).until(condition);
    } catch (RuntimeException e) {
      throw new AssertionError(nodes.stream().map(node -> node.keeper.logTail()).toList() + "", e);
    }
  }

  private List<Node> without(Node one) {
    return nodes.stream().filter(node -> !node.equals(one)).toList();
  }

  private static void shell(String format, Path one, Path other) throws Exception {
    var shell = new ProcessBuilder("sh", "-ec", format.formatted(one, other));
    assertThat(shell.start().waitFor()).isZero();
  }

  private static String run(Node node, String sql) throws SQLException {
    try (Connection admin = node.server.admin();
        Statement statement = admin.createStatement()) {
      admin.setNetworkTimeout(Runnable::run, 60_000);
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    }
  }
}
