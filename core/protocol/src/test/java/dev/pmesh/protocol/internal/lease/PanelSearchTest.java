package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.PanelOffer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When an enforcer gives up its panel. */
class PanelSearchTest {
  private static final long SECOND = 1_000_000_000;

  private final HeldPanel panel = new HeldPanel();
  private final PanelSearch search = new PanelSearch(panel, signer -> {}, 0);
  private long now;

  @BeforeEach
  void takeAPanel() {
    panel.beginPending();
    offer(1);
    LongStream.rangeClosed(1, 6).forEach(search::answered);
    assertThat(panel.accept(panel.wanted().getNumber(), now)).isTrue();
  }

  @Test
  void aDeployThatTakesHalfItsSignersLeavesItThePanelUntilItHasAnother() {
    lose(3);
    failATrial(11);
    failATrial(21);
    search.offered(PanelOffer.getDefaultInstance(), now);
    assertThat(panel.wanted().getSignersList()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    offer(31);
    LongStream.rangeClosed(31, 36).forEach(search::answered);
    assertThat(panel.wanted().getSignersList()).hasSize(6).contains(31L);
  }

  @Test
  void aBareQuorumIsGivenUpIfNoOtherTurnsUp() {
    lose(3);
    search.offered(PanelOffer.getDefaultInstance(), now);
    now += 61 * SECOND;
    search.offered(PanelOffer.getDefaultInstance(), now);
    assertThat(panel.wanted().getSignersList()).isEmpty();
  }

  @Test
  void withNoQuorumItSavesItsReserveAfterTwoTrials() {
    lose(4);
    failATrial(11);
    assertThat(panel.wanted().getSignersList()).hasSize(6);
    failATrial(21);
    assertThat(panel.wanted().getSignersList()).isEmpty();
  }

  @Test
  void orAtOnceIfThereIsNobodyToTry() {
    lose(4);
    search.offered(PanelOffer.getDefaultInstance(), now);
    assertThat(panel.wanted().getSignersList()).isEmpty();
  }

  private void lose(int signers) {
    LongStream.rangeClosed(1, signers).forEach(signer -> search.lost(signer, now));
  }

  private void failATrial(long firstSigner) {
    offer(firstSigner);
    search.lost(firstSigner, now);
    now += SECOND;
    search.tick(now);
  }

  private void offer(long firstSigner) {
    PanelOffer.Builder offer = PanelOffer.newBuilder();
    LongStream.range(firstSigner, firstSigner + 6)
        .forEach(signer -> offer.addSignersBuilder().setHolder(signer));
    search.offered(offer.build(), now);
  }
}
