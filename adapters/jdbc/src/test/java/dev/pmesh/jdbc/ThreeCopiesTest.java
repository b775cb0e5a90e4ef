package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.local.Child;
import dev.pmesh.local.Ports;
import dev.pmesh.local.ProcessTrees;
import dev.pmesh.local.keeper.Copy;
import dev.pmesh.local.keeper.Shard;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Guards on a shard that fails over by itself. */
class ThreeCopiesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String READ = "SELECT body FROM notes WHERE id = 1";

  private final Server server = new Server();
  private final Shard shard =
      new Shard(
          Stream.of("a", "b", "c")
              .map(name -> new Copy(name, "127.0.0.1", Ports.free(), Ports.free()))
              .toList());
  private final Map<PostgresNode, Child> copies = server.startCopies(shard);
  private Site site;

  @BeforeEach
  void start() throws SQLException {
    awaitAll();
    site = new Site(server, "pmesh", PATIENCE);
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3)");
  }

  @AfterEach
  void stop() throws SQLException, IOException {
    copies.values().forEach(Child::kill);
    try (Server closing = server;
        Site open = site) {}
  }

  @Test
  void labelsStayExactThroughFailoversAndTheOldPrimaryIsNeverRead() throws Exception {
    PostgresNode old = primary();
    DataSource onlyOld =
        Postgres.dataSource(List.of(old.address()), server.credentials(Role.SERVICE, "matcher"));
    try (var stranded = new GuardedDataSource(site.mesh.enforcer("matcher"), onlyOld);
        Connection reader = stranded.getConnection()) {
      try (Scope zone = site.enter("matcher")) {
        assertThat(Site.run(reader, READ)).hasSize(1);
      }
      copies.get(old).pause();
      // Its connection hangs on the frozen server, until the data source closes it.
      raise(1, "religion");
      // The server wakes up, and its keeper, which would end it, does not.
      copies.get(old).handle().children().forEach(ProcessTrees::resume);
      try (Scope zone = site.enter("matcher")) {
        OnDatabase.assertFails("57P03", () -> Site.run(reader, READ));
      }
    }
    copies.get(old).resume();
    await().atMost(PATIENCE).until(() -> site.admin("TABLE pg_stat_replication").size() == 2);
    awaitAll();

    await().atMost(PATIENCE).until(() -> standbyProblem().isEmpty());
    copies.get(primary()).kill();
    raise(2, "clicks");
    await().atMost(PATIENCE).until(() -> standbyProblem().orElseThrow().contains(" and only "));
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    assertThat(site.labelOf("notes", 2)).containsExactly("clicks");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 3").rows()).containsExactly("3");
  }

  @Test
  void aServiceLeavesAPrimaryThatAnswersButHasLostItsKeeper() throws Exception {
    PostgresNode old = primary();
    DataSource source = site.plain(Role.SERVICE, "app");
    // The data source closes this one when it leaves that server.
    Connection chatty = source.getConnection();
    try (var guard = new GuardedDataSource(site.mesh.enforcer("app"), source)) {
      assertThat(readThrough(guard)).hasSize(1);
      Connection idle = guard.getConnection();
      // As a pool's checks do, this keeps the old primary from ever seeming silent.
      CompletableFuture<Void> checks = CompletableFuture.runAsync(() -> check(chatty));
      copies.get(old).handle().destroyForcibly();
      await().atMost(PATIENCE).until(() -> isReplaced(old));
      await()
          .atMost(PATIENCE)
          .ignoreExceptionsInstanceOf(SQLException.class)
          .until(() -> readThrough(guard).size() == 1 && checks.isDone());
      idle.close();
      assertThat(idle.isClosed()).isTrue();
    } finally {
      // It ends the server that its predecessor left.
      copies.get(old).start();
      awaitAll();
    }
  }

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

  @Test
  void restartKeepsLabelsACrashOfAllIsDoubtedAndARestoreIsFoundOut() throws Exception {
    raise(1, "religion");
    copies.values().parallelStream().forEach(Child::stop);
    startAll();
    assertThat(site.labelOf("notes", 2)).isEmpty();

    copies.values().forEach(Child::pause);
    copies.values().forEach(Child::kill);
    startAll();
    assertThatThrownBy(() -> site.labelOf("notes", 2)).isInstanceOf(RefusedException.class);
    site.vouch();
    assertThat(site.labelOf("notes", 2)).isEmpty();

    Path backup = server.dir.resolve("backup");
    primary().backup(backup);
    raise(3, "location");
    copies.values().forEach(Child::kill);
    copies.keySet().forEach(node -> node.restore(backup));
    startAll();
    assertThat(site.labelOf("notes", 3)).contains("location");
  }

  @Test
  void aStandbyThatWasPromotedByHandTakesNothingOver() throws Exception {
    PostgresNode chosen = primary();
    PostgresNode other =
        copies.keySet().stream().filter(n -> !n.equals(chosen)).findAny().orElseThrow();
    // Its keeper would end it at once.
    ProcessHandle keeper = copies.get(other).handle();
    List<ProcessHandle> orphans = keeper.children().toList();
    keeper.destroyForcibly();
    DataSource onlyOther =
        Postgres.dataSource(List.of(other.address()), server.credentials(Role.SERVICE, "app"));
    try (var misled = new GuardedDataSource(site.mesh.enforcer("app"), onlyOther)) {
      await().atMost(PATIENCE).until(() -> hasRows(other));
      other.promote();
      assertThatThrownBy(() -> readThrough(misled)).isInstanceOf(SQLException.class);
    } finally {
      orphans.forEach(ProcessTrees::kill);
    }
    assertThat(site.ask("matcher", READ).rows()).hasSize(1);
  }

  @Test
  void aWaitForAnOperatorsTransactionHoldsUpNoOtherTable() throws Exception {
    DataSource plain = site.plain(Role.SERVICE, "app");
    try (Database database = new Database(plain, site.mesh.enforcer("app").gate());
        Connection operator =
            site.lock("SELECT FROM pmesh.tables WHERE key = 'notes' FOR UPDATE")) {
      Schema schema = database.schema();
      Map<String, Label> notes = Map.of("notes", site.mesh.label("religion"));
      Future<Boolean> rise =
          site.inBackground(
              () -> {
                database.highWater(schema).raise(database.spare(), schema.stamp(), notes);
                return true;
              });
      String raising =
          "SELECT FROM pg_stat_activity WHERE usename = 'service:app' AND query LIKE '%pmesh.raise(%'";
      await().atMost(PATIENCE).until(() -> !site.admin(raising).isEmpty());
      assertThat(database.spare().run("SELECT 1")).containsExactly("1");
      operator.commit();
      assertThat(rise.get()).isTrue();

      // The first lease is due, while something else has the guard's own connection.
      Future<Boolean> leased =
          database
              .spare()
              .call(
                  held -> {
                    Future<Boolean> statement =
                        site.inBackground(
                            () -> {
                              database.requireCurrent(database.schema());
                              return true;
                            });
                    await().atMost(PATIENCE).until(statement::isDone);
                    return statement;
                  });
      assertThat(leased.get()).isTrue();
    }
  }

  private static boolean hasRows(PostgresNode standby) {
    try (Connection admin = standby.admin()) {
      return !Site.run(admin, READ).isEmpty();
    } catch (SQLException notYet) {
      return false;
    }
  }

  private List<String> readThrough(DataSource guard) throws SQLException {
    try (Connection connection = guard.getConnection();
        Scope zone = site.enter("app")) {
      return Site.run(connection, READ);
    }
  }

  private static void check(Connection connection) {
    try {
      while (connection.isValid(0)) {
        LockSupport.parkNanos(5_000_000);
      }
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private boolean isReplaced(PostgresNode old) {
    return shard.primary(old.credentials()).filter(c -> !c.name().equals(old.name())).isPresent();
  }

  private void raise(int key, String category) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(() -> site.write("UPDATE notes SET body = 'x' WHERE id = " + key, category));
  }

  private Optional<String> standbyProblem() throws SQLException {
    try (Connection operator = site.operator()) {
      return StandbyCheck.problem(operator);
    }
  }

  private PostgresNode primary() throws SQLException {
    String name = site.admin("SHOW cluster_name").get(0);
    return copies.keySet().stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private PostgresNode standby() throws SQLException {
    PostgresNode leader = primary();
    return copies.keySet().stream().filter(node -> !node.equals(leader)).findAny().orElseThrow();
  }

  private void startAll() throws SQLException {
    copies.values().forEach(Child::start);
    awaitAll();
    site.reconnect();
  }

  private void awaitAll() {
    copies.forEach(
        (node, keeper) ->
            keeper.await(
                "serving", PATIENCE, () -> shard.isServing(node.name(), node.credentials())));
  }
}
