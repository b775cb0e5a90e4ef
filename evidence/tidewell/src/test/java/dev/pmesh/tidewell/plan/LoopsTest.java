package dev.pmesh.tidewell.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import org.junit.jupiter.api.Test;

class LoopsTest {
  private final Workload peak = WorkloadFile.read(Workloads.file("evening-peak"), Shaping.NONE);

  private Loops at(int rate) {
    return new Loops(peak, new Layout(peak, Workloads.options(rate, false), Site.HERE).plan());
  }

  @Test
  void onlyBusyInstancesGetMoreThanOneLoop() {
    assertThat(peak.services().keySet()).map(at(1000)::of).containsOnly(1);
    Loops busy = at(19_000);
    assertThat(busy.of("gateway")).isEqualTo(3);
    assertThat(busy.of("candidates")).isEqualTo(2);
    assertThat(busy.of("billing")).isEqualTo(1);
    assertThat(busy.of("trainer")).isEqualTo(1);
  }
}
