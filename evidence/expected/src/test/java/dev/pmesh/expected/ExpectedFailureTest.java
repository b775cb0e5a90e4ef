package dev.pmesh.expected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  private static final String BUG = "sample";

  @Test
  void anAssertionThatFailsPasses() {
    assertThatCode(() -> ExpectedFailure.of(BUG, () -> assertThat("wrong").isEmpty()))
        .doesNotThrowAnyException();
  }

  @Test
  void anAssertionThatHoldsFails() {
    assertThatThrownBy(() -> ExpectedFailure.of(BUG, () -> assertThat("").isEmpty()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("sample no longer shows");
  }

  @Test
  void anyOtherErrorFails() {
    IOException broken = new IOException("no server");
    assertThatThrownBy(
            () ->
                ExpectedFailure.of(
                    BUG,
                    () -> {
                      throw broken;
                    }))
        .hasCause(broken);
  }
}
