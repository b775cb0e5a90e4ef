package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The keepers' state machines, message by message, in simulated time. */
class SimulatedNetworkTest {
  private static final int SEEDS = Integer.getInteger("pmesh.seeds", 1000);

  @Test
  void noCommitIsLostNoOldPrimaryIsReadAndWritesResume() {
    int terms = 0;
    int rollbacks = 0;
    // These have lost commits: see journal/bugs/late-words-of-an-earlier-life.md.
    IntStream known = IntStream.of(5279, 5351, 8299);
    for (int seed : IntStream.concat(IntStream.range(0, SEEDS), known).toArray()) {
      SimulatedShard shard = new SimulatedShard(seed);
      for (int fault = 0; fault < 100; fault++) {
        shard.disturb();
      }
      terms += shard.termsWithCommits;
      rollbacks += shard.rollbacks;
      shard.heal();
      shard.run(12_000);
      assertThat(shard.now() - shard.committedAt).as("%s", shard).isLessThan(200);
    }
    assertThat(terms).isGreaterThan(2 * SEEDS);
    assertThat(rollbacks).isGreaterThan(SEEDS);
  }

  @Test
  void aHandoverWaitsForNoLease() {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedShard shard = new SimulatedShard(seed);
      shard.run(5000);
      int before = shard.termsWithCommits;
      shard.standAside();
      shard.run(1000);
      assertThat(shard.termsWithCommits).as("%s", shard).isEqualTo(before + 1);
      assertThat(shard.lastFailoverMillis).isLessThan(Allegiance.TIMEOUT_MILLIS * 3 / 4);
    }
  }
}
