package dev.pmesh.tidewell.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.cluster.Shape;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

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

  @Test
  void rowsThatWereFoundOnceAreThoseThatEachShardWouldFind(@TempDir Path dir) throws IOException {
    Path file = Workloads.file("evening-peak");
    Workload workload = WorkloadFile.read(file, Shaping.NONE);
    List<String> hosts = IntStream.range(0, 60).mapToObj(i -> "host" + i).toList();
    Shape shape = new Shape(hosts, 3, 1, 1, 20, false, 5000, 7000);
    Plan plan = new Layout(workload, Workloads.options(100, false), shape, 0).plan();
    Path rows = dir.resolve("rows.zip");

    long all = RowsFile.write(rows, file, workload, plan);

    assertThat(all).isGreaterThan(5000);
    for (int shard = 0; shard < shape.shards(); shard++) {
      var own = RowsFile.read(rows, workload, plan, shard);
      assertThat(own).isEqualTo(NeededRows.of(workload, plan, shard));
      all -= own.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
    }
    assertThat(all).isZero();
    RowsFile.check(rows, file, new Layout(workload, Workloads.options(100, true), shape, 9).plan());
    Plan faster = new Layout(workload, Workloads.options(101, false), shape, 0).plan();
    assertThatThrownBy(() -> RowsFile.check(rows, file, faster))
        .hasMessageContaining("not for this run");
    assertThatThrownBy(() -> RowsFile.check(file, file, plan))
        .hasMessageContaining("cannot read rows");
  }
}
