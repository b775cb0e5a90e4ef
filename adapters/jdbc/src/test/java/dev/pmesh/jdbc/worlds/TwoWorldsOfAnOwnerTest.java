package dev.pmesh.jdbc.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Server;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** With no superuser: the guard runs under row security, and no event trigger stops a migration. */
class TwoWorldsOfAnOwnerTest {
  @Test
  void aReaderWithoutTheSecretGetsTheSameAnswersInBothWorlds() throws Exception {
    List<String> findings = new CopyOnWriteArrayList<>();
    try (Campaign campaign = new Campaign(new Server(true))) {
      campaign.run(1, 8, 2, 1, false, findings::add);
      System.out.println(campaign.tally);
      assertThat(findings)
          .as("to shorten one, run PMESH_TEST_AS_OWNER=1 adapters/jdbc/worlds SEED")
          .isEmpty();
      assertThat(campaign.shortfalls()).as("%s", campaign.tally).isEmpty();
    }
  }
}
