package dev.pmesh.local.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.local.ProcessTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A primary whose server hangs, while its keeper runs on. */
class HungPrimaryTest extends Failovers {
  private static final String BACK_ALONE = "(?s)Restarting the server.*No primary can be chosen by";

  @Test
  void itsDiskIsInDoubtUntilItHasMetTheOthers() throws Exception {
    awaitServing(nodes);
    Node first = primary(nodes);
    for (Node standby : without(first)) {
      signal("STOP", standby);
    }
    first.keeper().handle().children().forEach(ProcessTrees::pause);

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
  void itIsWaitedForIfNobodyCouldTakeOver() throws Exception {
    Node first = primary(nodes);
    without(first).get(0).keeper().kill();
    first.keeper().handle().children().forEach(ProcessTrees::pause);

    Path log = first.keeper().launch().log();
    eventually(() -> Files.readString(log).contains("An I/O error occurred"));
    ExpectedFailure.of(
        "disk-stall-ends-pair",
        () -> assertThat(log).content().doesNotContain("Restarting the server"));
  }
}
