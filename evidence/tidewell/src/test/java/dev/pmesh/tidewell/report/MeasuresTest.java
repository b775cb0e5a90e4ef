package dev.pmesh.tidewell.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MeasuresTest {
  private final Meter meter = new Meter(Workloads.read("demo"), true);

  @Test
  void aRefusedRequestIsInfinitelySlowAndABlockedOneDoesNotCount() throws IOException {
    completeOneEachMillisecondUpTo(995, 1);
    meter.count(1, Count.OFFERED, 105);
    meter.count(1, Count.REFUSED, 5);
    meter.count(1, Count.BLOCKED, 100);

    Measures measures = Measures.of(meter.readings().whole(), Map.of("services", 2200L), Map.of());

    assertThat(measures.requests().allowed()).isEqualTo(1000);
    assertThat(measures.requests().p99Ms()).isCloseTo(990, withinPercentage(0.1));
    assertThat(measures.requests().p999Ms()).isInfinite();
    assertThat(measures.requests().cpuUs()).isEqualTo(2);
    assertThat(Json.MAPPER.writeValueAsString(measures)).contains("\"p999_ms\":1e999");
  }

  @Test
  void windowsStayApartTheWarmUpIsLeftOutAndReadingsMerge() throws IOException {
    completeOneEachMillisecondUpTo(7, -1);
    completeOneEachMillisecondUpTo(10, 11.9);
    completeOneEachMillisecondUpTo(100, 12);

    byte[] stored = Json.MAPPER.writeValueAsBytes(meter.readings());
    Readings twice =
        Readings.sum(List.of(Json.MAPPER.readValue(stored, Readings.class), meter.readings()));

    assertThat(twice.whole().histogram(Wait.REQUEST).getTotalCount()).isEqualTo(220);
    assertThat(twice.windows().get("steady").count(Count.COMPLETED)).isEqualTo(20);
    assertThat(twice.windows().get("faults").count(Count.COMPLETED)).isEqualTo(200);
    assertThat(twice.seconds().get(11).count(Count.COMPLETED)).isEqualTo(20);
  }

  private void completeOneEachMillisecondUpTo(int millis, double second) {
    for (int wait = 1; wait <= millis; wait++) {
      meter.count(second, Count.OFFERED);
      meter.count(second, Count.COMPLETED);
      meter.time(second, Wait.REQUEST, wait * 1000L);
    }
  }
}
