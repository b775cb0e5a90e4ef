package dev.pmesh.stores.keeper;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A point-in-time recovery leaves its settings in the data folder. */
class RecoveredBackupTest extends Failovers {
  @Test
  void anUnfinishedOneIsRefusedAndAFinishedOneStopsNoStandby() throws Exception {
    Node first = primary(nodes);
    String moment = run(first, "SELECT now()");
    Path backup = dir.resolve("backup");
    without(first).forEach(standby -> standby.keeper().kill());
    first.keeper().stop();
    Path data = first.server().data();
    shell("cp -a %s %s", data, backup);
    for (Node node : nodes) {
      shell("cd %s; ls | grep -v '[.]log$' | xargs rm -r; test -d %s", node.server().dir(), backup);
    }
    shell("mv %s %s", backup, data);
    Files.write(
        data.resolve("postgresql.auto.conf"),
        List.of(
            " Recovery_Target_Time = '" + moment + "'",
            "recovery_min_apply_delay = '1h'",
            "restore_command = 'false'",
            "work_mem = '5MB'"),
        APPEND);
    Path unfinished = Files.createFile(data.resolve("recovery.signal"));

    nodes.forEach(node -> node.keeper().start());
    Path log = first.keeper().launch().log();
    eventually(() -> Files.readString(log).contains("in a point-in-time recovery"));
    assertThat(nodes).noneMatch(this::isPrimary);

    Files.delete(unfinished);
    awaitServing(nodes);
    write(nodes);
    write(nodes);
    Node restored = primary(nodes);
    restored.keeper().kill();
    write(without(restored));
    assertThat(run(primary(without(restored)), "SHOW work_mem")).isEqualTo("5MB");
  }

  @Test
  void aSignalThatAnEarlierReleaseLeftStopsNoCopy() throws Exception {
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    for (Node node : nodes) {
      Path data = node.server().data();
      Files.createFile(data.resolve("recovery.signal"));
      Files.write(
          data.resolve("postgresql.auto.conf"), List.of("restore_command = 'false'"), APPEND);
    }
    nodes.forEach(node -> node.keeper().start());
    awaitServing(nodes);
    write(nodes);
  }
}
