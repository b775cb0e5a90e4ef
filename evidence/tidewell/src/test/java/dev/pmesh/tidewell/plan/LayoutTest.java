package dev.pmesh.tidewell.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.Shape;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private final Workload faults = Workloads.read("faults");

  @Test
  void everyMachineWorksOutTheSamePlacesAndVictims() {
    Layout first = layout(faults, 12, 0, false);
    Layout other = layout(faults, 12, 7, false);

    assertThat(other.spots()).isEqualTo(first.spots());
    assertThat(other.victims()).isEqualTo(first.victims()).noneMatch(List::isEmpty);
    assertThat(first.spots().stream().flatMap(s -> s.ports().stream().map(p -> s.host() + ":" + p)))
        .doesNotHaveDuplicates();
  }

  @Test
  void theBaselineKeepsThePlacesOfServicesAndStores() {
    Layout baseline = layout(faults, 12, 0, true);

    assertThat(layout(faults, 12, 0, false).spots()).containsAll(baseline.spots());
    assertThat(baseline.spots()).noneMatch(spot -> spot.kind() == Spot.Kind.CONTROL);
    assertThat(baseline.plan().instances())
        .isEqualTo(layout(faults, 12, 0, false).plan().instances());
  }

  @Test
  void aFaultedServiceKeepsThreeInstancesAndAFaultedStoreGetsStandbys() {
    Workload tiny = WorkloadFile.read(Workloads.file("faults"), new Shaping(0.01, 0, true, false));
    Layout layout = new Layout(tiny, Workloads.options(10, false), Site.HERE);

    layout.victims().stream()
        .flatMap(List::stream)
        .filter(spot -> spot.kind() == Spot.Kind.SERVICES)
        .forEach(spot -> assertThat(layout.plan().addresses(spot.service())).hasSize(3));
    assertThat(layout.plan().shards()).hasSize(2).allMatch(replicas -> replicas.size() == 3);
    assertThat(
            Stream.of(tiny, Workloads.read("studies/starved"))
                .flatMap(w -> w.timeline(Fault.class).stream()))
        .extracting(Fault::op)
        .contains(Fault.Op.values());
  }

  @Test
  void aStarvedStoreGetsItsThreeCopies() {
    Layout layout =
        new Layout(Workloads.read("studies/starved"), Workloads.options(10, false), Site.HERE);

    assertThat(layout.plan().shards()).hasSize(2).allMatch(replicas -> replicas.size() == 3);
    assertThat(layout.victims().get(0)).hasSize(3).allMatch(s -> s.kind() == Spot.Kind.DATABASES);
  }

  @Test
  void aTableSpreadsOverAFewShardsAndTheShardsShareTheLoadEvenly() {
    Workload full = WorkloadFile.read(Workloads.file("tidewell"), Shaping.NONE);
    List<String> names = IntStream.range(0, 1000).mapToObj(i -> "host" + i).toList();

    for (int shards : new int[] {3, 16, 64}) {
      Site site = new Site(new Shape(names, 5, 2, 8, shards, false, 5000, 7000), 0, "ca", 1, 0);
      Plan plan = new Layout(full, Workloads.options(100, false), site).plan();
      double[] loads = new double[shards];
      new TableSpread(full)
          .loads()
          .forEach(
              (table, load) -> {
                assertThat(plan.shardsOf(table)).hasSizeBetween(2, Math.max(8, shards / 3));
                IntStream.range(0, 1280).forEach(m -> loads[plan.shardOf(table, m)] += load);
              });
      int first = shards == 3 ? 0 : plan.warehouseShards();
      var used = Arrays.stream(loads, first, shards).summaryStatistics();

      assertThat(plan.instances()).hasSize(1800);
      assertThat(Arrays.stream(loads, 0, first).sum()).isZero();
      assertThat(used.getMax() / used.getMin()).isLessThan(1.25);
    }
  }

  @Test
  void shardsThatShareAMachineHoldDifferentBusyTables() {
    Workload full = WorkloadFile.read(Workloads.file("tidewell"), Shaping.NONE);
    var spread = new TableSpread(full).over(64);

    for (String table : List.of("beliefs", "tastes", "positions", "swipes")) {
      List<Integer> shards = spread.get(table);
      assertThat(shards).noneMatch(shard -> shards.contains(shard + 1));
      assertThat(shards).noneMatch(shard -> shards.contains(shard + 2));
    }
  }

  @Test
  void servicesTakeAllTheMachinesThatSharingShardsLeave() {
    Workload full = WorkloadFile.read(Workloads.file("tidewell"), Shaping.NONE);
    List<String> names = IntStream.range(0, 30).mapToObj(i -> "host" + i).toList();
    Shape shape = new Shape(names, 3, 1, 1, 3, 10, true, 10, 5000, 0, 7000);
    Plan plan =
        new Layout(full, Workloads.options(100, false), new Site(shape, 0, "ca", 1, 0)).plan();

    assertThat(plan.generatorHosts()).isEqualTo(IntStream.range(16, 30).boxed().toList());
  }

  private static Layout layout(Workload workload, int hosts, int host, boolean baseline) {
    List<String> names = IntStream.range(0, hosts).mapToObj(i -> "host" + i).toList();
    Shape shape = new Shape(names, 5, 1, 2, 2, true, 5000, 7000);
    return new Layout(
        workload, Workloads.options(100, baseline), new Site(shape, host, "ca", 1, 0));
  }
}
