package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RootReport;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ColdStartTest {
  @Test
  void theNewestLogIsByEpochThenTermThenIndex() {
    assertThat(source(disk("a", 1, 9, 900), disk("b", 2, 1, 1), disk("c", 1, 9, 901)))
        .isEqualTo("b");
    assertThat(source(disk("a", 2, 3, 10), disk("b", 2, 2, 99), disk("c", 2, 3, 9))).isEqualTo("a");
  }

  @Test
  void aMereMajorityIsNotEnough() {
    assertThat(plan(3, disk("a"), disk("b"))).isEmpty();
    assertThat(plan(5, disk("a"), disk("b"), disk("c"))).isEmpty();
    assertThat(plan(5, disk("a"), disk("b"), disk("c"), empty("d"))).isEmpty();
    assertThat(plan(5, disk("a"), disk("b"), disk("c"), disk("d"))).isPresent();
  }

  @Test
  void aFoundingIsLossyWhenMostDisksAreEmpty() {
    assertThat(plan(3, disk("a"), disk("b"), empty("c")).orElseThrow().getLossy()).isFalse();
    assertThat(plan(3, disk("a"), empty("b"), empty("c")).orElseThrow().getLossy()).isTrue();
    Founding grown = plan(5, disk("a"), disk("b"), disk("c"), empty("d"), empty("e")).orElseThrow();
    assertThat(grown.getLossy()).isFalse();
    assertThat(grown.getSeatsCount()).isEqualTo(5);
  }

  private static String source(RootReport... reports) {
    return plan(reports.length, reports).orElseThrow().getSource();
  }

  private static Optional<Founding> plan(int roots, RootReport... reports) {
    return ColdStart.plan(roots, List.of(reports));
  }

  private static RootReport empty(String name) {
    RootReport.Builder report = RootReport.newBuilder();
    report.getSeatBuilder().setName(name).setIncarnation(name.hashCode());
    return report.build();
  }

  private static RootReport disk(String name) {
    return disk(name, 1, 1, 5);
  }

  private static RootReport disk(String name, long epoch, long term, long index) {
    RootReport.Builder report = empty(name).toBuilder();
    report.getDiskBuilder().setEpoch(epoch).setTerm(term).setIndex(index).setWitness(true);
    return report.build();
  }
}
