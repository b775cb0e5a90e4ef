package dev.pmesh.local.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.local.ProcessTrees;
import java.nio.file.Files;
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
}
