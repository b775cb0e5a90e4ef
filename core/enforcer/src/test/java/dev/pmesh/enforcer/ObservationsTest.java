package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ObservationsTest {
  private final List<String> sent = new ArrayList<>();
  private CompletableFuture<?> answer = CompletableFuture.completedFuture(null);
  private int seconds;
  private final Observations observations =
      new Observations(
          event -> {
            sent.add(event.reference());
            return answer;
          },
          () -> Duration.ofSeconds(seconds).toNanos());

  private boolean recordAt(int time, long version) {
    seconds = time;
    return observations.record(
        new Observations.Flow(Label.PUBLIC, "app", "ads", "rule", version, List.of()),
        () -> "at " + time);
  }

  @Test
  void oneRecordStandsForAFlowUnderOneVersion() {
    assertThat(List.of(recordAt(0, 1), recordAt(1, 1), recordAt(2, 2), recordAt(3, 2)))
        .containsOnly(true);
    assertThat(sent).containsExactly("at 0", "at 2");
  }

  @Test
  void nobodyWaitsForTheNextButNoneStandsForOverAMinute() {
    assertThat(recordAt(0, 1)).isTrue();
    answer = new CompletableFuture<>();
    assertThat(List.of(recordAt(31, 1), recordAt(60, 1))).containsOnly(true);
    answer = CompletableFuture.failedFuture(new IllegalStateException());
    assertThat(recordAt(61, 1)).isFalse();
    answer = CompletableFuture.completedFuture(null);
    assertThat(recordAt(62, 1)).isTrue();
    assertThat(sent).containsExactly("at 0", "at 31", "at 61", "at 62");
  }
}
