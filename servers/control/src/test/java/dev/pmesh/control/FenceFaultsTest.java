package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.local.Child;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.LeaseInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fence and the leases while real processes are killed and frozen. */
class FenceFaultsTest {
  private static final Duration SHORT_TERM = Duration.ofSeconds(3);
  private static final CommitRequest TIGHTEN =
      CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aFrozenEnforcerDeliversNothingForbiddenAfterTheAcknowledgement() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(LOOSE);
      plane.credentials(Role.SERVICE, "gateway");
      List<String> args = new ArrayList<>(plane.seeds());
      args.add(0, plane.credentialsDir(Role.SERVICE, "gateway").toString());
      Child sender = plane.launch("sender", Sender.class, args);
      sender.await("a first delivery", Plane.LONG, () -> sender.logTail().contains("ALLOWED"));

      sender.pause();
      plane.admin.apply(TIGHT);
      long acknowledged = System.nanoTime();
      // Woken with no warden to hear from, it has only its own clock to stop it.
      plane.roots.forEach(node -> plane.node(node).pause());
      sender.resume();
      sender.await("a refusal", Plane.LONG, () -> sender.logTail().contains("REFUSED"));
      plane.roots.forEach(node -> plane.node(node).resume());

      await().atMost(Plane.LONG).until(() -> !sender.alive());
      assertThat(sender.logTail()).contains("BLOCKED");
      assertThat(Files.readAllLines(sender.launch().log()))
          .filteredOn(line -> line.startsWith("attempt ALLOWED"))
          .isNotEmpty()
          .allMatch(
              line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)) - acknowledged < 0);
    }
  }

  @Test
  void theFenceNamesAndAwaitsATransferInFlightButNotAnEnforcerThatLeft() throws Exception {
    // Far longer than the test waits, so that only reports and hand-backs can end the fence.
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(60))) {
      plane.admin.apply(LOOSE);
      plane.enforcer("ranker").close();
      Enforcer gateway = plane.enforcer("gateway");
      List<FenceProgress> seen = new CopyOnWriteArrayList<>();
      CompletableFuture<?> applying;
      try (Scope request = gateway.enter("profile");
          Transfer inFlight = gateway.gate().begin(Zone.current(), gateway.gate().target("ads"))) {
        applying = CompletableFuture.runAsync(() -> plane.admin.apply(TIGHTEN, seen::add));
        await()
            .atMost(Plane.LONG)
            .until(() -> seen.size() >= 2 && last(seen).getWaitingForCount() > 0);
        assertThat(applying).isNotDone();
        assertThat(last(seen).getWaitingForList())
            .extracting(LeaseInfo::getHolder)
            .containsOnly("gateway");
      }
      assertThat(applying).succeedsWithin(Duration.ofSeconds(25));
      assertThat(send(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(send(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void losingAnyOneNodeRefusesNothing() throws Exception {
    try (Plane plane = new Plane(dir, 3, NodeConfig.DEFAULT_TERM)) {
      plane.admin.apply(LOOSE);
      List<Enforcer> fleet =
          List.of(plane.enforcer("gateway"), plane.enforcer("gateway"), plane.enforcer("gateway"));
      AtomicBoolean running = new AtomicBoolean(true);
      var traffic = CompletableFuture.supplyAsync(() -> failures(fleet, running));
      try {
        for (String node : plane.roots) {
          plane.node(node).kill();
          // The fence lasts until the dead warden's own grants have run out.
          plane.admin.apply(TIGHT);
          assertThat(fleet).allMatch(enforcer -> send(enforcer, "ads") == Outcome.BLOCKED);
          plane.start(node);
          plane.awaitWhole();
          await()
              .atMost(Plane.LONG)
              .until(() -> plane.status(node).getAsWarden().getGrantMillis() > 0);
        }
        String frozen = plane.leader();
        plane.node(frozen).pause();
        plane.admin.apply(TIGHT);
        plane.node(frozen).resume();
      } finally {
        running.set(false);
      }
      assertThat(traffic.join()).isZero();
    }
  }

  @Test
  void anApplyOutlivesTheGracefulStopOfItsRoot() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(LOOSE);
      AtomicBoolean running = new AtomicBoolean(true);
      var applied =
          CompletableFuture.supplyAsync(
              () -> {
                long count = 0;
                for (; running.get(); count++) {
                  plane.admin.apply(TIGHT);
                }
                return count;
              });
      for (String root : plane.roots) {
        plane.node(root).stop();
        plane.start(root);
        plane.awaitWhole();
      }
      running.set(false);
      long count = applied.join();
      assertThat(plane.admin.policy().version()).as("each was committed once").isEqualTo(1 + count);
    }
  }

  @Test
  void killingEverythingLosesNoCommit() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      Registry registry = gateway.gate().registry();
      var religion = gateway.label("religion");
      plane.admin.commit(TIGHTEN);
      registry.raise("table/profiles", religion);
      assertThat(registry.compareAndSet("token", null, new byte[] {7})).isTrue();

      plane.roots.forEach(node -> plane.node(node).kill());
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.REFUSED);
      plane.roots.forEach(plane::start);

      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.ALLOWED);
      plane.admin.fence(2, progress -> {});
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(registry.labels("table/"))
          .containsOnlyKeys("table/profiles")
          .containsValue(religion);
      assertThat(registry.get("token").orElseThrow()).containsExactly(7);
    }
  }

  private static FenceProgress last(List<FenceProgress> seen) {
    return seen.get(seen.size() - 1);
  }

  private static long failures(List<Enforcer> fleet, AtomicBoolean running) {
    long failures = 0;
    while (running.get()) {
      failures +=
          fleet.stream().filter(enforcer -> send(enforcer, "ranker") != Outcome.ALLOWED).count();
      LockSupport.parkNanos(1_000_000);
    }
    return failures;
  }
}
