package dev.pmesh.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drivers that number their parameters may use one twice, and leave its type open. */
class RepeatedParametersTest extends OnEngine {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id FROM members WHERE city = $1 OR $1 IS NULL | Oslo | 12DDCZ
          SELECT id / $1, count(*) FROM members GROUP BY id / $1 | 2 | 12DDCZ
          SELECT id / $1 FROM members WHERE id = $1 GROUP BY id / $1 | 2 | 12DCZ
          SELECT 1 FROM pg_class WHERE relname = $1 OR $1 IS NULL | members | 12DCZ
          """)
  void aQueryTakesThemAsOneValue(String sql, String value, String replies) throws IOException {
    short none = 0;
    try (RawClient client = new RawClient("marketer")) {
      for (String mode : new String[] {"off", "on"}) {
        client.query("SET pmesh.permitted_rows = " + mode);
        client.untilReady();
        client.send('P', "", sql, none);
        client.send('B', "", "", none, (short) 1, value.length(), value.getBytes(UTF_8), none);
        client.send('E', "", 0);
        client.send('S');
        assertThat(client.types()).isEqualTo(replies);
      }
    }
  }
}
