package dev.pmesh.tidewell.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareFileTest {
  private static final Path SAMPLE = Path.of("src/test/resources/share-format-1.gz");

  @Test
  void aShareOfFormatOneGivesTheResultThatItsRunPrinted() throws IOException {
    Result result = Result.of(ShareFile.readAll(List.of(SAMPLE)));

    assertThat(result.run().workload()).isEqualTo("demo");
    assertThat(result.whole().requests().completed()).isEqualTo(10);
    assertThat(result.whole().blocks()).isEqualTo(27);
    assertThat(result.fenceMs()).containsExactly(170.32, 3921.33);
    assertThat(result.passed()).isTrue();
  }

  @Test
  void aMachineIsNotCountedTwice() {
    assertThatThrownBy(() -> ShareFile.readAll(List.of(SAMPLE, SAMPLE)))
        .hasMessageContaining("a second share of machine 0");
  }
}
