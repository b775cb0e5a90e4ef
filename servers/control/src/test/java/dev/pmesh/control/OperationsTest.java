package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rolled-back disks, a long outage and a new authority. */
class OperationsTest extends Operations {
  @Test
  void anEnforcerThatOutlivesARollbackOfAllDisksExposesIt() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      for (String root : plane.roots) {
        plane.node(root).pause();
        Plane.copy(plane.folder(root), dir.resolve("old-" + root));
        plane.node(root).resume();
      }
      plane.admin.apply(TIGHT);
      Enforcer gateway = plane.enforcer("gateway");
      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(root -> plane.start(root, dir.resolve("old-" + root), List.of()));

      await().atMost(Plane.LONG).until(() -> plane.admin.status().getSuspended());
      assertThat(send(gateway, "ads")).isNotEqualTo(Outcome.ALLOWED);
      var resume = CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).setResume(true);
      long resumed = plane.admin.apply(resume.build(), step -> {}).getVersion();
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.ALLOWED);
      assertThat(gateway.gate().policy().version()).isEqualTo(resumed);
    }
  }

  @Test
  void theLogStaysBoundedWhileARootIsDownAndSnapshotsCarryEverything() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      plane.node("c2").kill();
      var registry = plane.admin.registry();
      int writers = 48;
      int rounds = 300;
      int bytes = 2_000;
      List<Callable<Object>> work = new ArrayList<>();
      for (int writer = 0; writer < writers; writer++) {
        String key = "key" + writer;
        work.add(
            Executors.callable(
                () -> IntStream.range(0, rounds).forEach(i -> advance(registry, key, i, bytes))));
      }
      ExecutorService threads = Executors.newFixedThreadPool(writers);
      try {
        for (Future<Object> done : threads.invokeAll(work)) {
          done.get();
        }
      } finally {
        threads.shutdownNow();
      }
      long written = 2L * bytes * writers * rounds;
      await()
          .atMost(Plane.LONG)
          .ignoreExceptions()
          .until(() -> size(plane.folder("c0").resolve("root")) < written / 2);

      plane.start("c2");
      plane.awaitWhole();
      plane.roots.forEach(root -> plane.node(root).kill());
      // Leaves the newcomer's copy, and one that is damaged.
      Plane.wipe(plane.folder("c0"));
      damageLog(plane.folder("c1"));
      plane.roots.forEach(plane::start);
      assertThat(plane.admin.policy().version()).isEqualTo(1);
      assertThat(plane.admin.status().getSuspended())
          .as("a commit may have been on those two alone")
          .isTrue();
      var resume = CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).setResume(true);
      long resumed = plane.admin.apply(resume.build(), step -> {}).getVersion();
      Runnable hasEverything =
          () -> {
            assertThat(plane.admin.policy().version()).isEqualTo(resumed);
            for (int writer = 0; writer < writers; writer++) {
              assertThat(registry.get("key" + writer).orElseThrow())
                  .isEqualTo(value(rounds - 1, bytes));
            }
          };
      hasEverything.run();

      // One damaged log beside two sound ones needs no operator.
      plane.awaitWhole();
      plane.roots.forEach(root -> plane.node(root).kill());
      damageLog(plane.folder("c1"));
      plane.roots.forEach(plane::start);
      hasEverything.run();
    }
  }

  @Test
  void theAuthorityIsReplacedUnderARunningCluster() throws Exception {
    // A reserve would hide that the enforcer gets no more grants.
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(5))) {
      plane.admin.apply(TIGHT);
      Enforcer gateway = plane.enforcer("gateway");
      Credentials outdated =
          plane.authority.issue(new Identity(Role.ADMIN, "late"), dir.resolve("late"));
      Authority next = Authority.open(dir.resolve("next-ca"));
      String nextCa = Files.readString(dir.resolve("next-ca/ca.pem"));
      String both = Files.readString(outdated.caFile()) + nextCa;
      Files.writeString(outdated.caFile(), both);
      List<Path> folders;
      try (Stream<Path> all = Files.list(dir.resolve("credentials"))) {
        folders = all.toList();
      }
      for (Path folder : folders) {
        next.issue(Credentials.load(folder).identity(), folder);
      }

      // Connections outlive their certificates, so only new ones show that the change took.
      await().atMost(Plane.LONG).until(() -> !answers(outdated, plane.address("c0")));
      plane.node("c1").stop();
      plane.start("c1");
      plane.awaitWhole();
      plane.client(Role.ADMIN, "admin").apply(TIGHT);
      assertThat(send(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
      assertThat(send(plane.enforcer("gateway"), "ads")).isEqualTo(Outcome.BLOCKED);
    }
  }

  /** A write that got no answer may have happened, so it is tried until the key has the value. */
  private static void advance(RegistryClient registry, String key, int round, int bytes) {
    byte[] before = round == 0 ? null : value(round - 1, bytes);
    byte[] after = value(round, bytes);
    try {
      assertThat(registry.compareAndSet(key, before, after))
          .as(key + " in round " + round)
          .isTrue();
    } catch (StatusRuntimeException unanswered) {
      await()
          .atMost(Plane.LONG)
          .ignoreException(StatusRuntimeException.class)
          .until(
              () ->
                  registry.compareAndSet(key, before, after)
                      || Arrays.equals(registry.get(key).orElse(null), after));
    }
  }

  private static boolean answers(Credentials credentials, String address) {
    try (var admin = new AdminClient(credentials, List.of(address), Duration.ofSeconds(1))) {
      return admin.describe().getReachable();
    } catch (StatusRuntimeException e) {
      return false;
    }
  }

  private static byte[] value(int round, int bytes) {
    return ByteBuffer.allocate(bytes).putInt(round).array();
  }

  private static long size(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static void damageLog(Path node) throws IOException {
    try (Stream<Path> files = Files.walk(node.resolve("root"))) {
      List<Path> segments =
          files.filter(file -> file.getFileName().toString().startsWith("log_")).toList();
      assertThat(segments).isNotEmpty();
      for (Path segment : segments) {
        byte[] bytes = Files.readAllBytes(segment);
        bytes[Math.min(bytes.length - 1, 100)] ^= 1;
        // Damage to the last entry alone would pass for a torn write.
        bytes[bytes.length - 1] ^= 1;
        Files.write(segment, bytes);
      }
    }
  }
}
