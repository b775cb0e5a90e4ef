package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.stores.ProcessTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys that hang, or get nothing. */
class FrozenStandbysTest extends Failovers {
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

    first.keeper().kill();
    first.keeper().start();
    eventually(() -> !Server.isStopped(frozen.pid()));
    assertThat(standby.keeper().launch().log()).content().contains("now gets SIGCONT");
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void standbysThatAreBothFrozenInAFailoverStayWitnesses() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    awaitServing(nodes);
    Node first = primary(nodes);
    for (Node standby : without(first)) {
      Path lock = standby.server().data().resolve("postmaster.pid");
      signal("STOP", Long.parseLong(Files.readAllLines(lock).get(0)));
    }

    first.keeper().kill();
    first.keeper().start();
    awaitServing(nodes);
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
  }

  @Test
  void soDoStandbysWhoseProcessesAreAllFrozen() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    awaitServing(nodes);
    Node first = primary(nodes);
    without(first).forEach(node -> node.keeper().handle().children().forEach(ProcessTrees::pause));

    first.keeper().kill();
    first.keeper().start();
    awaitServing(nodes);
    write(nodes);
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
  }

  /** A standby runs that command when its primary has gone, and its replay waits for it. */
  @Test
  void replaysThatHangWithNoSignalDoNotStopAFailover() throws Exception {
    String lineage = run(primary(nodes), LINEAGE);
    awaitServing(nodes);
    Node first = primary(nodes);
    for (Node standby : without(first)) {
      run(standby, "ALTER SYSTEM SET restore_command = 'mkdir ../once && sleep 600; exit 1'");
      run(standby, "SELECT pg_reload_conf()");
      eventually(() -> run(standby, "SHOW restore_command").contains("once"));
    }
    write(nodes);
    for (Node standby : without(first)) {
      eventually(() -> run(standby, "SELECT count(*) FROM t").equals("" + rows));
    }

    first.keeper().kill();
    write(without(first));
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
    assertThat(without(first))
        .anySatisfy(
            node ->
                assertThat(node.keeper().launch().log()).content().contains("its replay hangs"));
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
    awaitServing(nodes);
    Node deaf = primary(nodes);
    Path access = deaf.server().dir().resolve("conf/pg_hba.conf");
    Files.writeString(access, Files.readString(access).replaceAll(".* replication .*", ""));
    run(deaf, "SELECT pg_reload_conf()");
    String cut = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_replication";
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> !isPrimary(deaf) || run(deaf, cut).equals("0"));

    write(without(deaf));
    assertThat(deaf.keeper().launch().log()).content().contains("no standby can fetch its log");
  }
}
