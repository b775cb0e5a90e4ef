package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Formats;
import org.junit.jupiter.api.Test;

class FormatsReadTest {
  @Test
  void aProcessThatSaysNothingReadsWhatTheLastReleaseWithoutATableWrote() {
    FormatsRead silent = FormatsRead.parse("");
    assertThat(silent.version("kafka-header")).isEqualTo(3);
    assertThat(silent.version("sql-schema")).isEqualTo(6);
    assertThat(silent.version("choices")).isEqualTo(2);
    assertThat(silent.version("saved-sessions")).isEqualTo(2);
    assertThat(silent.version("sidecar-runs")).isEqualTo(2);
    assertThat(silent.version("roots-state")).isEqualTo(1);
    assertThat(silent.version("of-a-later-build")).isZero();
  }

  @Test
  void whatIsMalformedCountsAsOlder() {
    assertThat(FormatsRead.parse("choices=9,kafka-header=x,=4,label=99999999999,choices=5").text())
        .isEqualTo("choices=5");
    assertThat(FormatsRead.parse(FormatsRead.THIS_BUILD.text())).isEqualTo(FormatsRead.THIS_BUILD);
  }

  @Test
  void aFormatBindsItsReadersAndAllControlNodes() {
    Formats inUse = Formats.newBuilder().putRequired("kafka-header", 4).build();
    assertThat(FormatsRead.BASELINE.refusal(Role.SERVICE, inUse)).isPresent();
    assertThat(FormatsRead.BASELINE.refusal(Role.CONTROL, inUse)).isPresent();
    assertThat(FormatsRead.BASELINE.refusal(Role.STORE, inUse)).isEmpty();
    assertThat(FormatsRead.parse("kafka-header=5").refusal(Role.SERVICE, inUse)).isEmpty();
    assertThat(FormatsInUse.mayWrite(inUse, Format.KAFKA_HEADER, 3)).isTrue();
    assertThat(FormatsInUse.mayWrite(inUse, Format.KAFKA_HEADER, 4)).isFalse();
  }
}
