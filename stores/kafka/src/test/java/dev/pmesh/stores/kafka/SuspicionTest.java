package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 1 of three, on a clock moved by hand. */
class SuspicionTest {
  private static final Pulse CONTENT = new Pulse(Set.of(), 7);
  private static final Pulse MISSES_0 = new Pulse(Set.of(0), 7);

  private final Suspicion suspicion = new Suspicion(3, 1);

  @Test
  void aClosedConnectionCountsAtOnceButOnlyOfAPeerThatWasHeard() {
    suspicion.heard(0, CONTENT);
    suspicion.disconnected(0);
    suspicion.disconnected(2);
    assertThat(suspicion.suspects()).containsExactly(0);

    suspicion.heard(0, CONTENT);
    assertThat(suspicion.suspects()).isEmpty();
  }

  @Test
  void silenceCountsOnlyWhileThisNodeIsAwake() {
    suspicion.heard(0, CONTENT);
    suspicion.passed(60_000);
    assertThat(suspicion.suspects()).isEmpty();

    pass(Suspicion.LEAST_PATIENCE_MILLIS);
    assertThat(suspicion.suspects()).containsExactly(0);
  }

  @Test
  void aPeerThatHiccupsGetsMoreTimeForAWhile() {
    suspicion.heard(0, CONTENT);
    assertThat(isSuspectAfter(400)).isTrue();
    assertThat(isSuspectAfter(400)).isFalse();

    for (int pulse = 0; pulse < 1200; pulse++) {
      assertThat(isSuspectAfter(Suspicion.PULSE_MILLIS)).isFalse();
    }
    assertThat(isSuspectAfter(400)).isTrue();
  }

  @Test
  void aLongFreezeEarnsNoPatience() {
    suspicion.heard(0, CONTENT);
    assertThat(isSuspectAfter(1500)).isTrue();
    assertThat(isSuspectAfter(400)).isTrue();
  }

  @Test
  void oneBrokenLinkIsNoFailure() {
    suspicion.heard(0, CONTENT);
    suspicion.disconnected(0);
    suspicion.heard(2, CONTENT);
    assertThat(suspicion.isAgreed(0)).isFalse();

    suspicion.heard(2, MISSES_0);
    assertThat(suspicion.isAgreed(0)).isTrue();

    suspicion.disconnected(2);
    assertThat(suspicion.isAgreed(0)).isFalse();
  }

  @Test
  void theLongerLogStandsForElectionAndThenTheLowerId() {
    suspicion.heard(2, MISSES_0);
    assertThat(suspicion.succeeds(6)).isFalse();
    assertThat(suspicion.succeeds(7)).isTrue();

    Suspicion other = new Suspicion(3, 2);
    other.heard(1, MISSES_0);
    assertThat(other.succeeds(7)).isFalse();
    assertThat(other.succeeds(8)).isTrue();
  }

  @Test
  void ofFiveNodesOneThatIsSlowToAgreeStillHasItsTurn() {
    Suspicion third = new Suspicion(5, 2);
    third.heard(1, CONTENT);
    third.heard(3, MISSES_0);
    assertThat(third.isAgreed(0)).isFalse();

    third.heard(4, MISSES_0);
    assertThat(third.isAgreed(0)).isTrue();
    assertThat(third.succeeds(7)).isFalse();

    third.disconnected(1);
    assertThat(third.succeeds(7)).isTrue();
  }

  private boolean isSuspectAfter(int silence) {
    pass(silence);
    boolean suspect = suspicion.suspects().contains(0);
    suspicion.heard(0, CONTENT);
    return suspect;
  }

  private void pass(int millis) {
    for (int passed = 0; passed < millis; passed += Suspicion.PULSE_MILLIS) {
      suspicion.passed(Suspicion.PULSE_MILLIS);
    }
  }
}
