package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class HomesTest {
  @Test
  void processesSpreadEvenlyAndThenStay() {
    Map<String, Double> loads = Map.of("a", 0.4, "b", 0.3, "c", 0.2, "d", 0.1);
    Map<String, Integer> homes = Homes.deal(loads, Map.of("a", 0, "b", 0, "c", 0, "d", 0), 2);
    homes = Homes.deal(loads, homes, 2);

    assertThat(homes).hasSize(4);
    assertThat(homes.get("a")).isNotEqualTo(homes.get("b"));
    assertThat(Homes.deal(loads, homes, 2)).isEqualTo(homes);
  }

  @Test
  void aProcessThatFitsNoCoreMayUseAll() {
    assertThat(Homes.deal(Map.of("big", 1.3, "a", 0.5, "b", 0.4), Map.of("big", 0), 1))
        .containsOnlyKeys("a");
  }
}
