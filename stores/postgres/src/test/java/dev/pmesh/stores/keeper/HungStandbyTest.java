package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A hung standby whose files go back. In {@link FrozenStandbysTest} they stay, with its vote. */
class HungStandbyTest extends Failovers {
  private static final String BACK_ALONE = "(?s)Restarting the server.*No primary can be chosen by";

  @Test
  void itLosesItsVoteWithACommitThatItHadConfirmedAndNotReplayed() throws Exception {
    awaitServing(nodes);
    Node first = primary(nodes);
    Node hung = without(first).get(0);
    Node behind = without(first).get(1);
    behind.keeper().kill();
    eventually(() -> run(hung, "SELECT to_regclass('t') IS NOT NULL").equals("t"));
    run(hung, "SELECT pg_wal_replay_pause()");
    eventually(() -> run(hung, "SELECT pg_get_wal_replay_pause_state()").equals("paused"));
    Path wal = hung.server().data().resolve("pg_wal");
    shell("cp -rp %s %s", wal, dir.resolve("earlier"));
    write(without(behind));

    hung.keeper().pause();
    first.keeper().kill();
    shell("cp -rp %s/. %s", dir.resolve("earlier"), wal);
    signal("CONT", hung);
    Path log = hung.keeper().launch().log();
    eventually(
        () -> Pattern.compile(BACK_ALONE + " \\[Standing").matcher(Files.readString(log)).find());
    assertThat(log).content().containsPattern(BACK_ALONE + "[^\n]*whole=false");

    behind.keeper().start();
    first.keeper().start();
    awaitServing(nodes);
    write(nodes);
  }
}
