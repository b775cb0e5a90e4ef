package dev.pmesh.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsKeepEveryPromiseAndReachEveryMark() {
    Simulation.Summary summary = Simulation.batch(1, 300);

    assertThat(summary.violations()).as("replay with: evidence/simulation/run SEED").isEmpty();
    assertThat(summary.unreached()).isEmpty();
  }

  @Test
  void aSeedReplaysItsRunExactly() {
    Set<Long> digests = new HashSet<>();
    for (long seed = 1; seed <= 20; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      List<World.Result> untraced = Simulation.run(seed, null);

      assertThat(Simulation.run(seed, first::add)).isEqualTo(untraced);
      assertThat(Simulation.run(seed, second::add)).isEqualTo(untraced);
      assertThat(second).isNotEmpty().isEqualTo(first);
      untraced.forEach(result -> digests.add(result.digest()));
    }
    assertThat(digests).hasSize(120);
  }
}
