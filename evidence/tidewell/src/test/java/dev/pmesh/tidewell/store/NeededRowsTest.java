package dev.pmesh.tidewell.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeededRowsTest {
  @Test
  void sixtyMillionMembersNeedOnlyTheRowsOfThoseWhoAct(@TempDir Path dir) {
    Path file =
        Workloads.edited(
            "demo",
            dir,
            json -> {
              json.withObjectProperty("members").put("count", 60_000_000);
              // The batch's first event decides whether this runs, for the actors of all the
              // others.
              ((ObjectNode) json.at("/consumers/2/steps/0")).put("p", 0.1);
            });
    Workload workload = WorkloadFile.read(file, Shaping.NONE);
    Plan plan = new Layout(workload, Workloads.options(100, false), Site.HERE).plan();

    var needed = NeededRows.of(workload, plan, 0);

    assertThat(needed.get("beliefs").getCardinality()).isBetween(2500, 3200);
    plan.arrivals(workload)
        .forEach(
            0,
            arrival -> {
              if (workload.flows().get(arrival.cause().flow()) instanceof Flow.Request) {
                assertThat(needed.get("beliefs").contains(arrival.cause().actor())).isTrue();
                assertThat(needed.get("tastes").contains(arrival.cause().actor())).isTrue();
              }
            });
  }
}
