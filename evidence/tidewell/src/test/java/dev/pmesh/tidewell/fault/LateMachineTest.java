package dev.pmesh.tidewell.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.Shape;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.plan.Spot;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateMachineTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineStrikesItsLeaderOnlyIfItKnewThatBeforeAnyOtherStruck(boolean late) {
    Path file =
        Workloads.edited(
            "demo",
            dir,
            json ->
                json.putArray("timeline")
                    .addObject()
                    .put("at_s", 5)
                    .put("op", "pause")
                    .put("role", "policy_leader"));
    Workload workload = WorkloadFile.read(file, Shaping.NONE);
    Shape shape = new Shape(List.of("a", "b", "c"), 3, 1, 1, 1, false, 5000, 7000);
    Layout layout = new Layout(workload, Workloads.options(1, false), shape, 0);
    Spot root = layout.spots().get(0);
    RunClock clock = layout.plan().clock();

    try (Child child = Child.start(new Launch(root.name(), List.of("sleep", "300"), dir))) {
      Map<String, Node> nodes = Map.of(root.name(), new Node(root, "a", child));
      Rig rig = new Rig(workload, layout, dir);
      Faults faults =
          new Faults(
              workload, layout, nodes, rig, null, () -> Optional.of(root.name()), line -> {});
      faults.schedule(clock.micros() - RunClock.micros(late ? 6 : 0));

      Share.Injection done = faults.await().get(0);
      assertThat(done.hit()).hasSize(late ? 0 : 1);
      assertThat(done.notInjected()).hasSize(late ? 1 : 0);
    }
  }
}
