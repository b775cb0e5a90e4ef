package dev.pmesh.stores.kafka.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void aReportHasTheMeansOfThePartsSinceTheLast() {
    Tally tally = new Tally("writes", "queued", "held");
    tally.add(0, 100_000, 4_100_000);
    tally.add(5_000_000, 5_400_000, 14_400_000);
    assertThat(tally.takeReport(0.5)).isEqualTo("writes 4/s (queued 0.25, held 6.50, longest 9)");
    assertThat(tally.takeReport(1)).isEqualTo("writes 0/s (queued 0.00, held 0.00, longest 0)");
  }
}
