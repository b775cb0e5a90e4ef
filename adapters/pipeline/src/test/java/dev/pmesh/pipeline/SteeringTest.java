package dev.pmesh.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteeringTest {
  private static final long MILLI = 1_000_000;

  private final Steering steering = new Steering(0);
  private long now;

  private void primaryAnswers(int times, long millis) {
    for (int i = 0; i < times; i++) {
      now += millis * MILLI;
      steering.primaryTook(millis * MILLI, now);
    }
  }

  private void standbyAnswers(int times, long millis) {
    for (int i = 0; i < times; i++) {
      steering.standbyTook(millis * MILLI, now);
    }
  }

  @Test
  void onePauseMovesNoRead() {
    primaryAnswers(100, 1);
    primaryAnswers(1, 5000);
    primaryAnswers(1, 1);
    assertThat(steering.prefersStandby(now)).isFalse();
  }

  @Test
  void readsLeaveAPrimaryThatStaysSlowAndComeBackWhenItIsFast() {
    primaryAnswers(40, 50);
    standbyAnswers(100, 2);
    assertThat(steering.prefersStandby(now)).isTrue();
    primaryAnswers(20, 1);
    assertThat(steering.prefersStandby(now)).isFalse();
  }

  @Test
  void standbysThatAreSlowerStillAreLeftAloneForAWhile() {
    primaryAnswers(40, 50);
    standbyAnswers(32, 150);
    assertThat(steering.prefersStandby(now)).isFalse();
    primaryAnswers(400, 50);
    assertThat(steering.prefersStandby(now)).isTrue();
  }
}
