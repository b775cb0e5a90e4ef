package dev.pmesh.stores.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.health.LinkProbe.Outcome;
import dev.pmesh.stores.health.Strain.Counts;
import java.io.IOException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node of three, 1 ms from one peer and 70 ms from the other. */
class HealthTest {
  private long now;
  private final Health health = new Health(2, () -> now);
  private UnaryOperator<Outcome> handshakes = asAnswers -> asAnswers;
  private boolean peersAsk = true;
  private boolean secondIsWell = true;

  @BeforeEach
  void learnTheLinks() {
    rounds(10, 1, 70);
  }

  @Test
  void aSlowDiskYieldsOnlyWhileAllPeersSayThatTheyAreWell() {
    health.waitedForDisk(500);
    assertThat(health.askedBy(1)).isFalse();
    assertThat(health.reasonToYield()).isEmpty();
    health.waitedForDisk(500);
    assertThat(health.reasonToYield()).contains("its disk is slow");

    now += 1000;
    assertThat(health.reasonToYield()).isEmpty();
    secondIsWell = false;
    rounds(1, 1, 70);
    assertThat(health.reasonToYield()).isEmpty();

    secondIsWell = true;
    health.syncedQuickly();
    rounds(1, 1, 70);
    assertThat(health.reasonToYield()).isEmpty();
    assertThat(health.askedBy(1)).isTrue();
  }

  @Test
  void aNodeCallsItselfUnwellBeforeItYieldsButNotForOneSlowLink() {
    rounds(10, 100, 70);
    assertThat(health.askedBy(1)).isTrue();
    rounds(10, 100, 250);
    assertThat(health.reasonToYield()).isEmpty();
    assertThat(health.askedBy(1)).isFalse();
  }

  @Test
  void linksAreSlowAfterASecondAndAHalfUntilThatIsUsual() {
    rounds(30, 100, 250);
    assertThat(health.reasonToYield()).isEmpty();
    rounds(1, 100, 250);
    assertThat(health.reasonToYield()).contains("its links are slow");
    rounds(20_000, 100, 250);
    assertThat(health.reasonToYield()).isEmpty();
  }

  @Test
  void oneSlowLinkAndAHiccupOfTheOtherAreNoAilment() {
    rounds(200, 100, 70);
    assertThat(health.reasonToYield()).isEmpty();
    rounds(1, 9000, 9000);
    assertThat(health.reasonToYield()).isEmpty();
  }

  @Test
  void linksThatAreQuickOnceASecondAreOnlyBusy() {
    for (int second = 0; second < 60; second++) {
      rounds(19, 100, 250);
      assertThat(health.reasonToYield()).isEmpty();
      rounds(1, 1, 70);
    }
  }

  @Test
  void steadyLossIsAnAilmentAndBurstsOfItAreNot() {
    for (int burst = 0; burst < 20; burst++) {
      handshakes = any -> Outcome.SOME_LOST;
      rounds(15, 100, 250);
      assertThat(health.reasonToYield()).isEmpty();
      handshakes = any -> Outcome.SOUND;
      rounds(15, 1, 70);
    }
    handshakes = any -> Outcome.SOME_LOST;
    rounds(16, 100, 250);
    assertThat(health.reasonToYield()).contains("its links lose packets");
  }

  @Test
  void slowAnswersOverQuickLinksAreNoAilment() {
    handshakes = any -> Outcome.SOUND;
    rounds(200, 900, 900);
    assertThat(health.reasonToYield()).isEmpty();
  }

  @Test
  void aSickNodeStaysAsideWhileAPeerFaltersButNotOnceItHasFailed() {
    rounds(31, 100, 250);
    assertThat(health.reasonToYield()).isPresent();
    secondIsWell = false;
    rounds(40, 100, 250);
    assertThat(health.reasonToStayAside()).isPresent();
    rounds(60, 100, 250);
    assertThat(health.reasonToStayAside()).isEmpty();

    secondIsWell = true;
    rounds(1, 100, 250);
    assertThat(health.reasonToStayAside()).isPresent();
    health.lost(1);
    assertThat(health.reasonToStayAside()).isEmpty();
  }

  @Test
  void aStrainedMachineBlamesNoLinkAndItsDiskOnlyLate() {
    for (int second = 0; second < 20; second++) {
      health.strained();
      rounds(20, 100, 250);
      assertThat(health.reasonToYield()).isEmpty();
    }
    health.waitedForDisk(4000);
    assertThat(health.reasonToYield()).isEmpty();
    health.waitedForDisk(1000);
    assertThat(health.reasonToYield()).contains("its disk is slow");
    health.syncedQuickly();
    rounds(120, 100, 250);
    assertThat(health.reasonToYield()).contains("its links are slow");
  }

  @Test
  void busyCoresStolenCoresAndFullLinksAreAStrain() throws IOException {
    Strain strain = new Strain();
    assertThat(
            Stream.of(
                    new Counts(0, 100, 0, 0, 0, 0),
                    new Counts(250, 200, 40, 5, 1_000_000, 0),
                    new Counts(500, 300, 45, 5, 2_000_000, 0),
                    new Counts(750, 400, 85, 35, 3_000_000, 0),
                    new Counts(1000, 500, 125, 35, 33_000_000, 0),
                    new Counts(1250, 600, 165, 35, 40_000_000, 0),
                    new Counts(1500, 700, 205, 35, 47_000_000, 8000),
                    new Counts(1750, 800, 245, 35, 48_000_000, 11_000))
                .map(strain::showsIn))
        .containsExactly(false, false, true, true, true, false, true, false);
    Counts real = Counts.now();
    assertThat(real.ticks()).isGreaterThan(real.idle() + real.stolen());
  }

  @Test
  void aNodeThatCallsOutAndIsNeverCalledYields() {
    peersAsk = false;
    rounds(20, 1, 70);
    assertThat(health.reasonToYield()).contains("no peer can connect to it");
    assertThat(health.askedBy(1)).isTrue();
  }

  private void rounds(int count, long firstMillis, long secondMillis) {
    for (int i = 0; i < count; i++) {
      now += Health.ASK_MILLIS;
      for (int peer = 1; peersAsk && peer <= 2; peer++) {
        var unused = health.askedBy(peer);
      }
      health.answeredBy(1, firstMillis, true);
      health.answeredBy(2, secondMillis, secondIsWell);
      probe(1, firstMillis);
      probe(2, secondMillis);
    }
  }

  private void probe(int peer, long millis) {
    health.probeMillis(peer).stream()
        .mapToObj(limit -> millis > limit ? Outcome.ALL_LATE : Outcome.SOUND)
        .map(handshakes)
        .forEach(outcome -> health.probed(peer, outcome));
  }
}
