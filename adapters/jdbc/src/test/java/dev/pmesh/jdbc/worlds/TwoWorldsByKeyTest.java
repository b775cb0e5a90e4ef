package dev.pmesh.jdbc.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The first seeds whose statements are mostly by key, and commit by themselves. */
class TwoWorldsByKeyTest {
  @Test
  void statementsThatCarryTheirOwnChecksGiveTheSameAnswersInBothWorlds() throws Exception {
    List<String> findings = new CopyOnWriteArrayList<>();
    try (Campaign campaign = new Campaign()) {
      campaign.run(History.FIRST_BY_KEY, History.FIRST_BY_KEY + 3, 2, 1, false, findings::add);
      System.out.println(campaign.tally);

      assertThat(findings).isEmpty();
      assertThat(campaign.tally.share(Tally.Note.COMPARED)).isGreaterThan(0.25);
      assertThat(campaign.tally.share(Tally.Note.READ_AT_ONCE)).isGreaterThan(0.15);

      // Writes at once are rare, and their number varies by a few between runs.
      campaign.run(History.FIRST_BY_KEY + 4, History.FIRST_BY_KEY + 5, 2, 1, false, findings::add);
      System.out.println(campaign.tally);

      assertThat(findings).isEmpty();
      assertThat(campaign.tally.share(Tally.Note.WRITTEN_AT_ONCE)).isGreaterThan(0.03);
    }
  }
}
