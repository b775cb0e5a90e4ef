package dev.pmesh.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.simulation.fence.LossScenario;
import dev.pmesh.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateReturnTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void anEnforcerThatReturnsAfterItsReserveHasEndedOutlivesTheControlPlane(long seed) {
    World world = new World(seed, null);

    new LossScenario(world).runWithALateReturn();

    assertThat(world.result().violation()).isNull();
  }
}
