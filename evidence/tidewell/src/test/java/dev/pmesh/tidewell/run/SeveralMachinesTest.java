package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.cluster.Shape;
import dev.pmesh.pki.Authority;
import dev.pmesh.stores.Ports;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.workload.Shaping;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeveralMachinesTest {
  /** How far a machine's first instance listens from the topology's first port. */
  private static final int FIRST_INSTANCE = 501;

  @TempDir Path dir;

  @Test
  void aMachineWithNoInstanceDeliversItsShareAndLeavesTheLoadToTheOther() throws Exception {
    Path file = Workloads.edited("hot-deep", dir, SeveralMachinesTest::keepOnlyTheGateway);
    List<String> hosts = List.of("127.0.0.1", "localhost");
    Shape shape = new Shape(hosts, 3, 1, 0, 0, false, 5000, Ports.free() - FIRST_INSTANCE);
    Authority.open(dir.resolve("authority"));
    String authority = dir.resolve("authority").toString();
    long start = Instant.now().getEpochSecond() + 8;
    RunOptions options = new RunOptions(20, new Shaping(1, 3, false, false), true, 0, 0);

    Site empty = new Site(shape, 0, authority, start, 0);
    var first = new FutureTask<>(() -> Bench.run(file, options, empty, null, line -> {}));
    new Thread(first).start();
    Site serving = new Site(shape, 1, authority, start, 0);
    Share second = Bench.run(file, options, serving, null, line -> {});

    assertThat(first.get().cpu()).doesNotContainKey("services");
    assertThat(Result.of(List.of(first.get(), second)).whole().requests().offered())
        .isEqualTo(Result.of(List.of(second)).whole().requests().offered())
        .isCloseTo(20L * 3, withinPercentage(25));
  }

  private static void keepOnlyTheGateway(ObjectNode workload) {
    workload.remove(List.of("tables", "topics", "sinks", "consumers", "queries", "timeline"));
    workload.withObject("/services").retain("gateway");
    workload.get("requests").forEach(request -> ((ObjectNode) request).putArray("steps"));
  }
}
