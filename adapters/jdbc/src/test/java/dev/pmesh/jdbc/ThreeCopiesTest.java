package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.ProcessTrees;
import dev.pmesh.stores.postgres.PostgresNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;

/** Labels through failovers and restarts. */
class ThreeCopiesTest extends OnThreeCopies {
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
  void aTableOfMembersIsStillWatchedAfterAFailoverThatLostTheLastLog() throws Exception {
    String hers = "SELECT id FROM notes WHERE id = 7";
    assertThat(site.ask("app", hers).rows()).isEmpty();
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {notes: id}\n" + Site.POLICY);
    site.mesh.erase(7);
    PostgresNode old = primary();
    for (String sender : site.admin("SELECT pid FROM pg_stat_replication")) {
      ProcessTrees.pause(ProcessHandle.of(Long.parseLong(sender)).orElseThrow());
    }
    Future<?> first = site.inBackground(() -> site.ask("app", hers));
    String waiting =
        "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'rely_on'";
    await().atMost(PATIENCE).until(() -> first.isDone() || !site.admin(waiting).isEmpty());
    copies.get(old).kill();
    await().atMost(PATIENCE).until(first::isDone);
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(() -> site.ask("app", hers).rows().isEmpty());

    site.admin("INSERT INTO public.notes (id, pmesh_label) VALUES (7, '-')");
    OnDatabase.assertFails("55000", () -> site.ask("app", hers));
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

  private void startAll() throws SQLException {
    copies.values().forEach(Child::start);
    awaitAll();
    site.reconnect();
  }
}
