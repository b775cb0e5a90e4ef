package dev.pmesh.control.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PreviewRoomTest {
  private final PreviewRoom room = new PreviewRoom(100);

  @Test
  void smallChangesRunTogetherAndALargeOneAlone() throws IOException {
    assertThat(room.<String>forChange(50, () -> room.forChange(50, () -> "both")))
        .isEqualTo("both");
    assertThatThrownBy(() -> room.forChange(300, () -> room.forChange(1, () -> "both")))
        .hasMessageContaining("UNAVAILABLE");
    assertThat(room.<String>forChange(300, () -> "alone")).isEqualTo("alone");
    assertThatThrownBy(() -> room.forChange(301, () -> "never"))
        .hasMessageContaining("larger heap");
  }
}
