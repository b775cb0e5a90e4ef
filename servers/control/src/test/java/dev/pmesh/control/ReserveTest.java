package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.ProcessTrees;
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

  @Test
  void aServiceThatNeverClosesItsEnforcerHandsItsReserveBackAfterItsOwnHooks() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(LOOSE);
      plane.credentials(Role.SERVICE, "gateway");
      List<String> args = new ArrayList<>(plane.seeds());
      args.add(0, plane.credentialsDir(Role.SERVICE, "gateway").toString());
      // It can make no will.
      Child service = plane.launch("service", Careless.class, args, "env", "PMESH_WILLS=/dev/null");
      await()
          .atMost(Plane.LONG)
          .until(() -> StateFile.decode(plane.admin.backup(), "a backup").getReservesCount() == 1);
      service.await("its hook", Plane.LONG, () -> service.logTail().contains("hooked"));
      service.stop();
      assertThat(service.logTail()).contains("the last request is ALLOWED");
      assertThat(plane.admin.apply(TIGHT).getVersion()).isEqualTo(2);
    }
  }

  /** A service whose shutdown hook finishes a slow request. */
  static final class Careless {
    private Careless() {}

    public static void main(String[] args) throws InterruptedException {
      Enforcer enforcer = Enforcer.connect(Path.of(args[0]), List.of(args).subList(1, args.length));
      Runnable drain =
          () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            System.out.println("the last request is " + Policies.send(enforcer, "ranker"));
          };
      Runtime.getRuntime().addShutdownHook(new Thread(drain));
      System.out.println("hooked");
      Thread.sleep(Long.MAX_VALUE);
    }
  }
}
