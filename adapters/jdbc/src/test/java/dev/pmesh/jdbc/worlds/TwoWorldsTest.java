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


  @Test
  void soItDoesFromStatementsThatCarryTheirOwnChecks() throws Exception {
    List<String> findings = new CopyOnWriteArrayList<>();
    try (Campaign campaign = new Campaign()) {
      campaign.run(History.FIRST_BY_KEY, History.FIRST_BY_KEY + 3, 2, 1, false, findings::add);
      System.out.println(campaign.tally);

      assertThat(findings).isEmpty();
      assertThat(campaign.tally.share(Tally.Note.COMPARED)).isGreaterThan(0.25);
      assertThat(campaign.tally.share(Tally.Note.READ_AT_ONCE)).isGreaterThan(0.15);
      assertThat(campaign.tally.share(Tally.Note.WRITTEN_AT_ONCE)).isGreaterThan(0.03);
    }
  }
}
