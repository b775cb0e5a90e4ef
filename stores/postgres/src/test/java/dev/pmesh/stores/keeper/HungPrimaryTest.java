package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.ProcessTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A primary whose server hangs or dies, while its keeper runs on. */
class HungPrimaryTest extends Failovers {
  private static final String BACK_ALONE = "(?s)Restarting the server.*No primary can be chosen by";
  private static final String LAST_STEP =
      "SELECT max(query_start)::text FROM pg_stat_activity WHERE query LIKE 'SELECT setval%'";

  @Test
  void itsDiskIsInDoubtUntilItHasMetTheOthers() throws Exception {
    awaitServing(nodes);
    Node first = primary(nodes);
    for (Node standby : without(first)) {
      signal("STOP", standby);
    }
    first.keeper().handle().children().forEach(ProcessHandle::destroyForcibly);

    eventually(
        () ->
            Pattern.compile(BACK_ALONE + " \\[Standing")
                .matcher(Files.readString(first.keeper().launch().log()))
                .find());
    assertThat(first.keeper().launch().log())
        .content()
        .containsPattern(BACK_ALONE + "[^\n]*whole=false");

    for (Node standby : without(first)) {
      signal("CONT", standby);
    }
    awaitServing(nodes);
    write(nodes);
  }

  @Test
  void itIsWaitedForWhileACopyIsAwayAndRestartedInDoubtOnceThatIsBack() throws Exception {
    awaitServing(nodes);
    Node first = primary(nodes);
    Node away = without(first).get(0);
    away.keeper().kill();
    Path log = first.keeper().launch().log();

    first.keeper().handle().children().forEach(ProcessTrees::pause);
    eventually(() -> waits(log) == 1 || Files.readString(log).contains("Restarting the server"));
    assertThat(log).content().doesNotContain("Restarting the server");
    write(without(away));
    for (int steps = 0; steps < 2; steps++) {
      String before = run(first, LAST_STEP);
      eventually(() -> !run(first, LAST_STEP).equals(before));
    }

    // Nobody wakes these, so they stand for a disk that never comes back.
    first
        .keeper()
        .handle()
        .children()
        .flatMap(ProcessHandle::children)
        .forEach(ProcessTrees::pause);
    eventually(() -> waits(log) == 2);
    assertThat(log).content().doesNotContain("Restarting the server");

    away.keeper().start();
    eventually(() -> Files.readString(log).contains("Restarting the server"));
    awaitServing(nodes);
    write(nodes);
    // The election needed all three, since only the standby that stayed was whole.
    String logs = "";
    for (Node node : nodes) {
      logs += Files.readString(node.keeper().launch().log());
    }
    assertThat(logs)
        .containsPattern(
            "true, standing=Standing\\[copy="
                + nodes.indexOf(first)
                + ",[^\\]]*whole=false[^\\]]*\\], "
                + "holding=Holding\\[logTerm=[1-9]");
  }

  private static long waits(Path log) throws Exception {
    return Files.readAllLines(log).stream().filter(line -> line.contains("is waited for")).count();
  }
}
