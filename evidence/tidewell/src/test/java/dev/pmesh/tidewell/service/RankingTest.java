package dev.pmesh.tidewell.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.tidewell.service.Ranking.Card;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RankingTest {
  @Test
  void theWorkFollowsFromTheDeclaredTimeAndTheSeedAndNoClock() {
    assertThat(Ranking.compute(0, 1)).isEmpty();
    assertThat(Ranking.compute(1, 1)).hasSize(1);
    assertThat(Ranking.compute(10240, 1))
        .hasSize(10 * Ranking.compute(1024, 1).size())
        .isEqualTo(Ranking.compute(10240, 1))
        .isNotEqualTo(Ranking.compute(10240, 2));
  }

  @Test
  void aPageShowsItsBestCandidatesFirst() {
    List<Card> cards = Ranking.compute(20, 7);

    assertThat(cards)
        .hasSize(3)
        .isSortedAccordingTo(Comparator.comparingInt(Card::score).reversed())
        .allMatch(card -> card.score() > 0 && card.interests().size() == 3);
  }
}
