package dev.pmesh.tidewell.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrialTest {
  private final List<Integer> requests = IntStream.range(0, 20).boxed().toList();
  private final Multiset<Integer> sent = HashMultiset.create();

  /** Request n fails n times. */
  private CompletableFuture<Boolean> serve(int request) {
    return completedFuture(sent.add(request, 1) >= request);
  }

  @Test
  void eachRequestIsSentUntilItIsServedAndNoMore() {
    assertThat(Trial.pass(requests, this::serve, () -> true)).isTrue();
    assertThat(requests).allMatch(request -> sent.count(request) == request + 1);
  }

  @Test
  void itEndsWhenItMayNotGoOn() {
    assertThat(Trial.pass(requests, this::serve, () -> false)).isFalse();
    assertThat(sent).isNotEmpty().doesNotHaveDuplicates();
  }
}
