package dev.pmesh.jdbc.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The first few seeds. {@code adapters/jdbc/worlds} runs any others. */
class TwoWorldsTest {
  @Test
  void aReaderWithoutTheSecretGetsPlainAnswersThatAreTheSameInBothWorlds() throws Exception {
    List<String> findings = new CopyOnWriteArrayList<>();
    try (Campaign campaign = new Campaign()) {
      campaign.run(1, 8, 2, 1, false, findings::add);
      System.out.println(campaign.tally);
      assertThat(findings).as("to shorten one, run adapters/jdbc/worlds SEED").isEmpty();
      assertThat(campaign.shortfalls()).as("%s", campaign.tally).isEmpty();
      assertThat(campaign.tally.statements()).isGreaterThan(4_000);
    }
  }
}
