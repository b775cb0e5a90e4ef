package dev.pmesh.jdbc.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The first seed that has the {@link Ordinary} forms. */
class TwoWorldsOfOrdinarySqlTest {
  @Test
  void cascadesTriggersAndCompoundWritesGiveTheSameAnswersInBothWorlds() throws Exception {
    List<String> findings = new CopyOnWriteArrayList<>();
    try (Campaign campaign = new Campaign()) {
      campaign.run(History.FIRST_ORDINARY, History.FIRST_ORDINARY, 1, 1, false, findings::add);
      System.out.println(campaign.tally);
      assertThat(findings).isEmpty();
      assertThat(campaign.tally.statements()).isGreaterThan(500);
      assertThat(campaign.tally.share(Tally.Note.COMPARED)).isGreaterThan(0.2);
    }
  }
}
