package dev.pmesh.protocol.internal.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class FenceTurnsTest {
  private final FenceTurns turns = new FenceTurns.ByStretch().of(1);
  private final List<Long> watched = new CopyOnWriteArrayList<>();

  @Test
  void aWatchOfALaterEditionHoldsUpNoEarlierOneAndServesAllLaterOnes() {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Long> reached = new CompletableFuture<>();
    var ninth =
        CompletableFuture.supplyAsync(
            () ->
                turns.await(
                    9,
                    edition -> {
                      begun.complete(null);
                      return reached.join();
                    }));
    begun.join();
    try {
      assertThat(isFenced(3)).isTrue();
      assertThat(isFenced(4)).isTrue();
      assertThat(isFenced(9)).isFalse();
      assertThat(watched).containsExactly(3L, 4L);
    } finally {
      reached.complete(10L);
    }
    assertThat(ninth.join()).isTrue();
    assertThat(isFenced(10)).isTrue();
    assertThat(watched).hasSize(2);
  }

  private boolean isFenced(long edition) {
    return turns.await(
        edition,
        oldest -> {
          watched.add(oldest);
          return oldest;
        });
  }
}
