package dev.pmesh.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.OffsetDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimesTest {
  @ParameterizedTest
  @CsvSource({
    "0001-01-01 00:09:21+00:09:21, 0001-01-01T00:00Z",
    "1800-01-01 00:43:00+00:43, 1800-01-01T00:00Z",
    "0001-12-31 23:58:45-00:01:15 BC, 0001-01-01T00:00Z",
    "2020-01-01 00:00:00.5+00, 2020-01-01T00:00:00.5Z",
    "0044-03-15 00:00:00+00 BC, -0043-03-15T00:00Z",
    "2020-01-01 05:30:00+05:30, 2020-01-01T00:00Z"
  })
  void everyOffsetThatAServerPrintsIsRead(String printed, OffsetDateTime moment) {
    assertThat(Times.parse(printed, OffsetDateTime.class)).isEqualTo(moment);
    assertThat(Times.parse(Times.print(moment), OffsetDateTime.class)).isEqualTo(moment);
  }
}
