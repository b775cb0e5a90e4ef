package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fence and the leases while real processes are killed and frozen. */
abstract class FenceFaults {
  static final Duration SHORT_TERM = Duration.ofSeconds(3);

  /** Far longer than any wait here, so that no fence ends by a reserve's running out. */
  static final Duration ENDLESS = NodeConfig.MAX_RESERVE;

  static final CommitRequest TIGHTEN =
      CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  static Child sender(Plane plane, String... prefix) {
    plane.credentials(Role.SERVICE, "gateway");
    List<String> args = new ArrayList<>(plane.seeds());
    args.add(0, plane.credentialsDir(Role.SERVICE, "gateway").toString());
    Child sender = plane.launch("sender", Sender.class, args, prefix);
    sender.await("a first delivery", Plane.LONG, () -> sender.logTail().contains("ALLOWED"));
    return sender;
  }

  static Child senderWithReserve(Plane plane, String... prefix) {
    Child sender = sender(plane, prefix);
    await()
        .atMost(Plane.LONG)
        .until(
            () ->
                StateFile.decode(plane.admin.backup(), "a backup").getReservesList().stream()
                    .anyMatch(entry -> entry.getName().equals("gateway")));
    return sender;
  }

  /** Call with the sender frozen, just after a tightening was acknowledged. */
  static void assertSendsNothingMore(Plane plane, Child sender) throws IOException {
    long acknowledged = System.nanoTime();
    // Woken with no warden to hear from, it has only its own clock to stop it.
    plane.roots.forEach(node -> plane.node(node).pause());
    sender.resume();
    sender.await("a refusal", Plane.LONG, () -> sender.logTail().contains("REFUSED"));
    plane.roots.forEach(node -> plane.node(node).resume());

    await().atMost(Plane.LONG).until(() -> !sender.alive());
    assertThat(sender.logTail()).contains("BLOCKED");
    assertSentOnlyBefore(acknowledged, sender);
  }

  static void assertSentOnlyBefore(long acknowledged, Child sender) throws IOException {
    assertThat(Files.readAllLines(sender.launch().log()))
        .filteredOn(line -> line.startsWith("attempt ALLOWED"))
        .isNotEmpty()
        .allMatch(
            line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)) - acknowledged < 0);
  }

  /** Until no grant is left, which is when the registry stops trying. */
  static void awaitReserve(Registry registry) {
    await()
        .atMost(Plane.LONG)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> registry.get("key"))
                    .hasMessageContaining("no warden hears"));
  }

  static long failures(List<Enforcer> fleet, AtomicBoolean running) {
    long failures = 0;
    while (running.get()) {
      failures +=
          fleet.stream().filter(enforcer -> send(enforcer, "ranker") != Outcome.ALLOWED).count();
      LockSupport.parkNanos(1_000_000);
    }
    return failures;
  }
}
