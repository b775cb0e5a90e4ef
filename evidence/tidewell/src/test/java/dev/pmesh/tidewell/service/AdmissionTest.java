package dev.pmesh.tidewell.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.tidewell.wire.Outcome;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long DEADLINE = 1_000_000;

  private final Admission admission = new Admission(DEADLINE);
  private long now = 10 * DEADLINE;

  private void answer(Outcome outcome, long took) {
    now += 1000;
    admission.tryEnter(now - took).leave(outcome, now);
  }

  private long room() {
    return Stream.generate(() -> admission.tryEnter(now)).takeWhile(Objects::nonNull).count();
  }

  @Test
  void overloadLowersTheLimit() {
    for (int i = 0; i < 100; i++) {
      answer(Outcome.OK, 600_000);
    }
    assertThat(room()).isEqualTo(24);
  }

  @Test
  void requestsThatWaitForASickStoreDoNotShutOutTheOthers() {
    for (int i = 0; i < 1000; i++) {
      answer(Outcome.OK, 20_000);
      answer(Outcome.FAILED, DEADLINE);
    }
    assertThat(room()).isEqualTo(1024);
  }

  @Test
  void aRequestThatEndsAfterItsCallerHasGoneFreesOnePlace() {
    Admission.Place place = admission.tryEnter(now);
    place.leave(Outcome.FAILED, now);
    place.leave(Outcome.OK, now);
    assertThat(room()).isEqualTo(1024);
  }
}
