package dev.pmesh.benchmarks.control;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.ProcessTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * What each failure costs the next tightening, and how long leases outlast the control plane.
 * Arguments: the term and the reserve, in milliseconds.
 */
public final class FailureBenchmark {
  private static final int ENFORCERS = 30;
  private static final int ROUNDS = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  private final Fleet fleet;
  private final AdminClient admin;
  private final Tightenings policies = new Tightenings(Traffic.FLOWS, 30);
  private final Map<Long, Long> acknowledged = new HashMap<>();

  private FailureBenchmark(Fleet fleet, AdminClient admin) {
    this.fleet = fleet;
    this.admin = admin;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-failures");
    try (Fleet fleet = new Fleet(dir, 0, Long.parseLong(args[0]), Long.parseLong(args[1]));
        var admin =
            new AdminClient(fleet.credentials(Role.ADMIN, "admin"), fleet.seeds(), PATIENCE)) {
      new FailureBenchmark(fleet, admin).run();
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void run() throws InterruptedException {
    fleet.awaitCells(admin);
    tightenAfter("the first start", () -> {});
    fleet.startEnforcers(ENFORCERS, 0);
    for (int round = 0; round < ROUNDS; round++) {
      settle();
      tightenAfter("nothing", () -> {});
      tightenAfter("a service's crash", fleet.hosts.remove(0)::kill);
    }
    Child node = fleet.roots.get(0);
    tightenAfter("a root's and warden's crash", node::kill);
    node.start();
    settle();
    Child next = fleet.roots.get(1);
    tightenAfter("their orderly stop", () -> ProcessTrees.stop(next.handle(), PATIENCE));
    next.start();
    settle();
    tightenAfter("a service's freeze", fleet.hosts.get(0)::pause);
    fleet.hosts.get(0).resume();
    settle();

    long start = System.nanoTime();
    fleet.control().forEach(Child::kill);
    while (fleet.lapsesSince(start) == 0) {
      Thread.sleep(100);
    }
    print("from the loss of all control nodes to the first lapse", start);
    fleet.checkFences(acknowledged);
  }

  private void tightenAfter(String what, Runnable failure) {
    long start = System.nanoTime();
    failure.run();
    long version = admin.apply(policies.text(acknowledged.size() + 1)).getVersion();
    acknowledged.put(version, System.nanoTime());
    print("from " + what + " to the acknowledgement", start);
  }

  private void settle() throws InterruptedException {
    var unused = fleet.awaitLeases(acknowledged.size(), 0);
    Thread.sleep(12_000);
  }

  private static void print(String what, long startNanos) {
    System.out.printf("%s: %d ms%n", what, (System.nanoTime() - startNanos) / 1_000_000);
  }
}
