package dev.pmesh.control.warden;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.wire.Stretches;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptPositionTest {
  private static final long REAL = -1;
  private static final long MISTAKEN = 2;

  @TempDir Path dir;

  @Test
  void rootsThatReturnAfterOthersHaveServedMustBeResumed() {
    Stretches real = Stretches.newBuilder().setCurrent(10).build();
    new KeptPosition(dir, REAL).note(Histories.at(10, 5), real);
    KeptPosition ofEmptyRoots = new KeptPosition(dir, MISTAKEN);
    assertThat(isAccountedFor(real)).as("those had no policy").isTrue();

    ofEmptyRoots.note(Histories.at(20, 1), Stretches.newBuilder().setCurrent(20).build());
    assertThat(isAccountedFor(real)).isFalse();

    Stretches resumed = real.toBuilder().setResumed(1_000).build();
    assertThat(isAccountedFor(resumed)).isTrue();
    new KeptPosition(dir, REAL).note(Histories.at(10, 1_000), resumed);
    assertThat(new KeptPosition(dir, REAL).position()).isEqualTo(Histories.at(10, 1_000));
  }

  private boolean isAccountedFor(Stretches history) {
    return Histories.accountsFor(history, new KeptPosition(dir, REAL).position());
  }
}
