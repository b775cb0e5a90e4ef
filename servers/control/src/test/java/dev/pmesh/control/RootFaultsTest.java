package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.wire.RootReport.Phase;
import dev.pmesh.protocol.wire.Seat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old and empty disks among three roots. */
class RootFaultsTest extends RootFaults {
  @ParameterizedTest
  @ValueSource(strings = {"empty", "old"})
  void twoRootsThatMissedATighteningDoNotReviveTheOldPolicy(String disk) throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.ALLOWED);
      plane.node("c1").pause();
      Plane.copy(plane.folder("c1").resolve("root"), dir.resolve("old"));
      plane.node("c1").resume();

      plane.node("c2").pause();
      plane.admin.apply(TIGHT);
      plane.node("c0").kill();
      plane.node("c1").kill();
      Plane.wipe(plane.folder("c1").resolve("root"));
      if (disk.equals("old")) {
        Plane.copy(dir.resolve("old"), plane.folder("c1").resolve("root"));
      }
      plane.node("c2").kill();
      plane.start("c1");
      plane.start("c2");

      assertThat(plane.phase("c1")).isEqualTo(Phase.WAITING);
      assertThatThrownBy(() -> plane.impatient("c2").policy())
          .hasMessageContaining("not been admitted");
      assertThat(plane.phase("c1")).isEqualTo(Phase.WAITING);
      assertThat(send(gateway, "ranker")).isEqualTo(Outcome.REFUSED);

      plane.start("c0");
      assertTightAndServing(plane, gateway);
    }
  }

  @Test
  void aWipedRootCannotJoinALiveButStaleOne() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      plane.node("c2").pause();
      plane.admin.apply(TIGHT);
      plane.node("c0").pause();
      plane.node("c1").kill();
      Plane.wipe(plane.folder("c1"));
      plane.start("c1");
      plane.node("c2").resume();

      assertThat(plane.phase("c1")).isEqualTo(Phase.WAITING);
      assertThatThrownBy(() -> plane.impatient("c2").policy()).hasMessageContaining("UNAVAILABLE");
      assertThat(plane.phase("c1")).isEqualTo(Phase.WAITING);
      assertThat(plane.status("c2").getAsWarden().getGrantMillis()).isZero();

      plane.node("c0").resume();
      assertTightAndServing(plane, plane.enforcer("gateway"));
    }
  }

  /** A folder that has gone fails the log when it starts its next segment, as a full disk would. */
  @Test
  void aRootWhoseLogHasFailedJoinsAgain() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      String leader = plane.leader();
      List<String> others = plane.roots.stream().filter(root -> !root.equals(leader)).toList();
      String victim = others.get(0);
      Seat before = plane.status(victim).getRoot().getSeat();
      Path store =
          plane.folder(victim).resolve("root/" + Long.toHexString(before.getIncarnation()));
      Files.move(store, dir.resolve("taken"));
      for (int i = 0; i < 15; i++) {
        plane.admin.registry().compareAndSet("key" + i, null, new byte[100_000]);
      }

      await()
          .atMost(Plane.LONG)
          .until(() -> !plane.status(victim).getRoot().getSeat().equals(before));
      plane.awaitWhole();
      plane.node(others.get(1)).kill();
      plane.admin.apply(TIGHT);
      assertThat(plane.admin.registry().get("key14")).isPresent();
    }
  }
}
