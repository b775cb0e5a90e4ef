package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reserves whose record is lost with all the roots' disks. */
class LostReservesTest extends Restores {
  @Test
  void aResumeWaitsOutAReserveThatTheBackupLacks() throws Exception {
    try (Plane plane = new Plane(dir, 3, FenceFaults.SHORT_TERM, Duration.ofSeconds(25))) {
      plane.admin.apply(LOOSE);
      List<String> restore = backUp(plane);
      Child sender = FenceFaults.senderWithReserve(plane);
      sender.pause();
      loseDisks(plane);
      startFrom(plane, restore);

      resume(plane);

      FenceFaults.assertSendsNothingMore(plane, sender);
      assertThat(verdict(plane.enforcer("gateway"), "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void aNewControlPlaneWaitsOutTheReserveOfAnEnforcerThatNeverHearsOfIt() throws Exception {
    try (Plane plane = new Plane(dir, 3, FenceFaults.SHORT_TERM, Duration.ofSeconds(25))) {
      assertThat(StateFile.decode(plane.admin.backup(), "a backup").getReservesList())
          .as("what the very first start waits for")
          .isEmpty();
      plane.admin.apply(LOOSE);
      Child sender = FenceFaults.senderWithReserve(plane);
      sender.pause();

      loseDisks(plane);
      for (String root : plane.roots) {
        Plane.wipe(plane.credentialsDir(Role.CONTROL, root));
        plane.relocate(root);
      }
      plane.roots.forEach(plane::start);
      plane.found();
      plane.client(Role.ADMIN, "admin").apply(TIGHT);
      long acknowledged = System.nanoTime();

      sender.resume();
      // The first few would also come before it has drawn on a reserve that is still good.
      await()
          .atMost(Plane.LONG)
          .failFast(() -> assertThat(sender.alive() ? 0 : sender.exitCode()).isZero())
          .until(
              () ->
                  Files.readAllLines(sender.launch().log()).stream()
                          .filter(line -> line.contains("REFUSED"))
                          .count()
                      > 2_000);
      sender.kill();
      FenceFaults.assertSentOnlyBefore(acknowledged, sender);
      assertThat(verdict(plane.enforcer("gateway"), "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void anEnforcerThatCanReachANewControlPlaneGivesUpItsReserve() throws Exception {
    try (Plane plane = new Plane(dir, 3, NodeConfig.DEFAULT_TERM, FenceFaults.ENDLESS)) {
      plane.admin.apply(LOOSE);
      Enforcer old = plane.enforcer("gateway");
      Registry registry = old.gate().registry();
      var unused = registry.get("key", Duration.ZERO);
      await().atMost(Plane.LONG).until(() -> registry.isReserved("key", HolderClock.nanos()));
      loseDisks(plane);
      FenceFaults.awaitReserve(registry);
      assertThat(Policies.send(old, "ads")).isEqualTo(Outcome.ALLOWED);
      plane.roots.forEach(plane::start);
      plane.found();

      plane.admin.commit(TIGHT);

      await().atMost(Plane.LONG).until(() -> Policies.send(old, "ads") == Outcome.REFUSED);
      assertThat(verdict(plane.enforcer("gateway"), "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  private static void loseDisks(Plane plane) throws IOException {
    for (String root : plane.roots) {
      plane.node(root).kill();
      Plane.wipe(plane.folder(root));
    }
  }
}
