package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.local.Child;
import dev.pmesh.local.ProcessTrees;
import dev.pmesh.protocol.wire.FenceProgress;
import io.grpc.StatusRuntimeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a fence does about an enforcer that has a reserve and does not answer. */
class ReserveTest extends FenceFaults {
  @Test
  void aFenceWaitsOutAFrozenEnforcersReserveThatNoRunningNodeHasGiven() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, Duration.ofSeconds(25))) {
      plane.admin.apply(LOOSE);
      Child sender = senderWithReserve(plane);
      sender.pause();
      plane.roots.forEach(node -> plane.node(node).kill());
      plane.roots.forEach(plane::start);

      List<FenceProgress> seen = new ArrayList<>();
      plane.admin.apply(TIGHTEN, seen::add);

      assertSendsNothingMore(plane, sender);
      assertThat(seen)
          .flatMap(FenceProgress::getWaitingForList)
          .anyMatch(lease -> lease.getReserve() && lease.getHolder().equals("gateway"));
    }
  }

  @Test
  void aLostConnectionIsNoDeathAndACrashIsOne() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(LOOSE);
      plane.enforcer("ranker").close();
      Child sender = senderWithReserve(plane);
      sender.pause();
      plane.roots.forEach(node -> plane.node(node).kill());
      plane.roots.forEach(plane::start);
      // The same service, on the same machine.
      Enforcer successor = plane.enforcer("gateway");
      long version = plane.admin.commit(TIGHT).getVersion();

      for (String root : plane.roots) {
        assertThatThrownBy(() -> plane.impatient(root).fence(version, progress -> {}))
            .isInstanceOf(StatusRuntimeException.class);
      }
      sender.kill();
      plane.node("c0").kill();
      plane.admin.fence(version, progress -> {});
      assertThat(verdict(successor, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(successor, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void theCrashOfAProcessWithNoNeighbourIsReportedToo() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(LOOSE);
      Path elsewhere = Files.createDirectory(dir.resolve("another-machine"));
      Child sender = senderWithReserve(plane, "env", "PMESH_WILLS=" + elsewhere);
      await().atMost(Plane.LONG).until(() -> sender.handle().children().count() == 1);
      ProcessHandle undertaker = sender.handle().children().findAny().orElseThrow();

      sender.handle().destroyForcibly();

      assertThat(plane.admin.apply(TIGHT).getVersion()).isEqualTo(2);
      await().atMost(Plane.LONG).until(() -> !ProcessTrees.running(undertaker));
    }
  }

  @Test
  void soIsThatOfAllAMachinesServicesAtOnce() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(LOOSE);
      String machine = "PMESH_WILLS=" + Files.createDirectory(dir.resolve("another-machine"));
      Child oldest = senderWithReserve(plane, "env", machine);
      List<Child> two = List.of(sender(plane, "env", machine), sender(plane, "env", machine));
      await()
          .atMost(Plane.LONG)
          .until(() -> StateFile.decode(plane.admin.backup(), "a backup").getReservesCount() == 3);
      oldest.kill();
      await()
          .atMost(Plane.LONG)
          .until(() -> two.stream().anyMatch(one -> one.handle().children().count() == 1));

      two.forEach(one -> one.handle().destroyForcibly());

      assertThat(plane.admin.apply(TIGHT).getVersion()).isEqualTo(2);
    }
  }
}
