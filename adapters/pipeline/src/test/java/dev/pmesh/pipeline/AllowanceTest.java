package dev.pmesh.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private final Allowance allowance = new Allowance(8, 32, 40_000, 0);
  private long seconds;

  private int afterASecondOfFullPipes(int commitMillis) {
    for (int i = allowance.pipes() * 1000 / commitMillis; i > 0; i--) {
      allowance.noteSent();
    }
    allowance.tick(TimeUnit.SECONDS.toNanos(++seconds));
    return allowance.pipes();
  }

  @Test
  void aBusyClientEarnsPipesOnlyFromAServerThatKeepsUp() {
    assertThat(afterASecondOfFullPipes(200)).isEqualTo(8);
    assertThat(afterASecondOfFullPipes(16)).isEqualTo(20);
    assertThat(afterASecondOfFullPipes(16)).isEqualTo(32);
    assertThat(afterASecondOfFullPipes(200)).isEqualTo(8);
  }
}
