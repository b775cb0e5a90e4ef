package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.stores.witness.Lives;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 of three stops in good order while node 1 is the first to answer, and starts again. */
class HeirsTest {
  private final Map<Integer, Lives> peers = Map.of(1, new Lives(), 2, new Lives());
  private volatile int away = -1;
  @TempDir Path logs;

  private Heirs start() throws IOException {
    return new Heirs(
        List.of(1, 2),
        logs,
        (peer, life, left) ->
            peer == away ? Optional.empty() : Optional.of(peers.get(peer).meet(0, life, left)));
  }

  private boolean comesBackWithout(int peer) throws Exception {
    Heirs first = start();
    assertThat(List.of(1, 2)).allMatch(first::meet);
    away = 2;
    first.appoint();
    away = peer;
    return start().confirm();
  }

  @Test
  void aBrokerComesBackBesideItsHeir() throws Exception {
    assertThat(comesBackWithout(2)).isTrue();
  }

  @Test
  void aBrokerWhoseHeirHasFailedWaitsForIt() throws Exception {
    boolean back = comesBackWithout(1);
    ExpectedFailure.of("second-crash-waits-for-third", () -> assertThat(back).isTrue());
  }
}
