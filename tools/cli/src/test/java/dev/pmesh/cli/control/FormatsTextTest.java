package dev.pmesh.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.FormatStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormatsTextTest {
  @Test
  void itNamesWhoHoldsAFormatBackAndSaysWhatComesNext() {
    FormatStatus.Builder header =
        FormatStatus.newBuilder().setName("kafka-header").setWritten(3).setRequired(3).setNewest(4);
    header.addReadersBuilder().setVersion(3).addNames("gateway");
    header.addReadersBuilder().setVersion(4).addNames("c0").addNames("ranker");

    assertThat(text(header.addHeldBackBy("gateway"), false))
        .contains("3 by gateway; 4 by c0, ranker", "kafka-header 4 is held back by gateway.");
    assertThat(text(header.clearHeldBackBy(), false)).contains("All read kafka-header 4");
    assertThat(text(header.setRequired(4), false)).contains("not yet written");
    assertThat(text(header.setWritten(4), false)).isEmpty();
    assertThat(text(header, true)).contains("4 by c0, ranker").doesNotContain("upgrade");
    assertThat(text(header.addHeldBackBy("c2"), false)).contains("in use, which shuts out c2");
  }

  private static String text(FormatStatus.Builder format, boolean all) {
    return FormatsText.of(List.of(format.build()), all);
  }
}
