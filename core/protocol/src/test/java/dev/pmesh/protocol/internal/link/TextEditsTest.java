package dev.pmesh.protocol.internal.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.TextEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextEditsTest {
  private final List<String> lines =
      new ArrayList<>(IntStream.range(0, 20_000).mapToObj(i -> "table_" + i + ": {}").toList());

  private byte[] text() {
    return String.join("\n", lines).getBytes(UTF_8);
  }

  @Test
  void aFewChangesAnywhereMakeAShortEditThatGivesTheText() {
    var random = new Random(1);
    for (int round = 0; round < 60; round++) {
      byte[] earlier = text();
      for (int changes = round % 5; changes > 0; changes--) {
        int at = List.of(0, lines.size() - 1, random.nextInt(lines.size())).get(random.nextInt(3));
        switch (random.nextInt(3)) {
          case 0 -> lines.remove(at);
          case 1 -> lines.add(at, "\u00e9" + round);
          default -> lines.set(at, "\u00e8" + round);
        }
      }
      TextEdit edit = TextEdits.between(earlier, text()).orElseThrow();
      assertThat(edit.getSerializedSize()).isLessThan(1_500);
      assertThat(TextEdits.apply(earlier, edit).orElseThrow()).isEqualTo(text());
    }
  }

  @Test
  void anEditFitsNoOtherTextAndAnotherTextIsNoEdit() {
    byte[] earlier = text();
    lines.set(7, "changed");
    TextEdit edit = TextEdits.between(earlier, text()).orElseThrow();
    assertThat(TextEdits.apply(new byte[3], edit)).isEmpty();
    earlier[100_000]++;
    assertThat(TextEdits.apply(earlier, edit)).isEmpty();
    assertThat(TextEdits.between(new byte[3], text())).isEmpty();
  }
}
