package dev.pmesh.control.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EditionPaceTest {
  private final List<Long> awaited = new ArrayList<>();
  private final List<Duration> patiences = new ArrayList<>();

  @Test
  void anEditionAwaitsTheLastButOneForWhatIsLeftOfASecond() {
    EditionPace pace = paceAt(5);

    pace.await(7);
    pace.await(8);

    assertThat(awaited).containsExactly(6L, 7L);
    assertThat(patiences.get(0)).as("after a lull").isLessThanOrEqualTo(Duration.ZERO);
    assertThat(patiences.get(1))
        .isLessThanOrEqualTo(EditionPace.LONGEST.minus(EditionPace.SHORTEST));
  }

  @Test
  void aRootThatCannotTellKeepsTheShortestPace() {
    EditionPace pace = paceAt(0);
    long start = System.nanoTime();

    pace.await(7);
    pace.await(8);

    assertThat(awaited).isEmpty();
    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .isGreaterThanOrEqualTo(EditionPace.SHORTEST);
  }

  private EditionPace paceAt(long clear) {
    return new EditionPace(
        new EditionPace.Holders() {
          @Override
          public long clear() {
            return clear;
          }

          @Override
          public void awaitClear(long edition, Duration patience) {
            awaited.add(edition);
            patiences.add(patience);
          }
        });
  }
}
