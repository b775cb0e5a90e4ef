package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FitnessTest {
  private final List<Boolean> changes = new ArrayList<>();
  private long committed;
  private Duration diskWait = Duration.ZERO;
  private long nanos;
  private final Fitness fitness = new Fitness(() -> committed, () -> diskWait, changes::add, 0);

  private void pass(int seconds, int newsEachSecond) {
    for (int second = 0; second < seconds; second++) {
      committed += newsEachSecond;
      nanos += Duration.ofSeconds(1).toNanos();
      fitness.look(nanos);
    }
  }

  @Test
  void aBrokerSitsOutAnElectionButNotALongSilence() {
    pass(60, 2);
    pass(4, 0);
    pass(1, 2);
    assertThat(changes).isEmpty();
    pass(60, 0);
    assertThat(changes).containsExactly(false);
    pass(1, 2);
    assertThat(changes).containsExactly(false, true);
  }

  @Test
  void aBrokerSitsOutASlowSyncButNotOneThatHangs() {
    diskWait = Duration.ofSeconds(4);
    pass(1, 2);
    assertThat(changes).isEmpty();
    diskWait = Duration.ofSeconds(6);
    pass(60, 2);
    assertThat(changes).containsExactly(false);
    diskWait = Duration.ZERO;
    pass(1, 2);
    assertThat(changes).containsExactly(false, true);
  }
}
