package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeldPanelTest {
  private static final long SECOND = 1_000_000_000;
  private static final List<Long> FIRST = LongStream.rangeClosed(1, 6).boxed().toList();
  private static final List<Long> NEXT = LongStream.rangeClosed(3, 8).boxed().toList();

  private final HeldPanel panel = new HeldPanel();

  @Test
  void aPanelIsKeptOnRecordUntilItsLastSliceHasEnded() {
    long lastSlice = panel.slice(0);
    take(FIRST);
    panel.retire(lastSlice);
    assertThat(panel.kept()).contains(0L);
    panel.retire(lastSlice + SECOND);
    assertThat(panel.kept()).containsExactly(panel.current().getNumber());
    assertThat(panel.accept(0, 0)).as("a late reserve with the panel that is given up").isFalse();
  }

  @Test
  void aSliceTakesThreeSignersOfTheCurrentPanel() {
    panel.beginPending();
    assertThat(panel.slice(0)).isZero();
    take(FIRST);
    List.of(1L, 3L, 3L, 7L).forEach(signer -> panel.signed(signer, 0));
    assertThat(panel.slice(0)).isZero();
    panel.signed(4, SECOND);
    assertThat(panel.slice(SECOND)).isEqualTo(Drift.shorten(3 * SECOND) - SECOND);
    take(NEXT);
    assertThat(panel.slice(SECOND)).isZero();
    panel.signed(7, SECOND);
    assertThat(panel.slice(SECOND)).isPositive();
  }

  private void take(List<Long> signers) {
    panel.want(signers);
    assertThat(panel.accept(panel.wanted().getNumber(), 0)).isTrue();
  }
}
