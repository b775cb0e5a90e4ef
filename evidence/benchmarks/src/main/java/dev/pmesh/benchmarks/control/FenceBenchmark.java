package dev.pmesh.benchmarks.control;

import static dev.pmesh.benchmarks.control.Figures.millis;
import static dev.pmesh.benchmarks.control.Figures.print;
import static dev.pmesh.benchmarks.control.Figures.spread;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the control plane under a fleet of real enforcers, and checks every fence against them. */
@Command(name = "FenceBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FenceBenchmark implements Callable<Integer> {
  private static final int CUT_OFF_CHANGES = 3;

  @Option(names = "--enforcers")
  private int enforcers = 2_000;

  @Option(names = "--cells")
  private int cells = 1;

  @Option(names = "--lease-ms")
  private long leaseMillis = 5_000;

  @Option(names = "--reserve-ms", description = "Use it with --no-faults, which expect lapses.")
  private long reserveMillis;

  @Option(names = "--changes", description = "How many tightenings to time.")
  private int changes = 200;

  @Option(names = "--tables", description = "How many tables the policy names.")
  private int tables = Traffic.FLOWS;

  @Option(names = "--shape", description = "The policy's: one of ${COMPLETION-CANDIDATES}.")
  private Tightenings.Shape shape = Tightenings.Shape.CATEGORIES;

  @Option(names = "--warm-up", description = "How many tightenings come before the timed ones.")
  private int warmUp = 20;

  @Option(names = "--blocks", description = "Audited blocks a second, over all enforcers.")
  private int blocks;

  @Option(names = "--quiet-seconds", description = "How long to measure between changes.")
  private int quietSeconds = 10;

  @Option(names = "--no-faults")
  private boolean noFaults;

  private final Map<Long, Long> acknowledged = new HashMap<>();
  private final List<Double> commits = new ArrayList<>();
  private int version;

  public static void main(String[] args) {
    System.exit(new CommandLine(new FenceBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-fence");
    print(
        "%d enforcers, %d cells, %d ms leases, %d tables; logs in %s",
        enforcers, cells, leaseMillis, tables, dir);
    try (Fleet fleet = new Fleet(dir, cells, leaseMillis, reserveMillis);
        var admin = new AdminClient(fleet.credentials(Role.ADMIN, "admin"), fleet.seeds())) {
      fleet.awaitCells(admin);
      print("first apply: %.0f ms", tighten(admin));
      long start = System.nanoTime();
      fleet.startEnforcers(enforcers, blocks);
      print("mass start, JVMs included: %.0f ms", millis(start, fleet.awaitLeases(version, start)));
      steady(fleet, admin);
      if (!noFaults) {
        faults(fleet, admin);
      }
      fleet.checkFences(acknowledged);
      print("all %d fences held", version);
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }

  private void steady(Fleet fleet, AdminClient admin) throws IOException, InterruptedException {
    print(
        "first tightening: %.0f ms, its commit %.0f",
        tighten(admin), commits.get(commits.size() - 1));
    for (int i = 1; i < warmUp; i++) {
      tighten(admin);
    }
    long start = System.nanoTime();
    List<Double> times = new ArrayList<>();
    commits.clear();
    Duration busy = Fleet.cpu(fleet.control().toList());
    for (int i = 0; i < changes; i++) {
      times.add(tighten(admin));
      Thread.sleep(50);
    }
    print("apply, fence included: %s", spread(times));
    print("the commit alone: %s", spread(commits));
    print(
        "control CPU while changing: %d ms a change",
        Fleet.cpu(fleet.control().toList()).minus(busy).toMillis() / changes);
    Policy before = admin.policy();
    print(
        "a change sends %d of the policy's %d bytes",
        before.next(policy(version + 1)).deltaFrom(before).length, before.encode().length);

    Thread.sleep(leaseMillis);
    Duration roots = Fleet.cpu(fleet.roots);
    Duration wardens = Fleet.cpu(fleet.wardens);
    Duration hosts = Fleet.cpu(fleet.hosts);
    long bytes = fleet.auditBytes();
    Thread.sleep(quietSeconds * 1000L);
    print(
        "cores between changes: roots %.2f, wardens %.2f, enforcers %.2f; lapsed leases: %d",
        Fleet.cpu(fleet.roots).minus(roots).toMillis() / 1000.0 / quietSeconds,
        Fleet.cpu(fleet.wardens).minus(wardens).toMillis() / 1000.0 / quietSeconds,
        Fleet.cpu(fleet.hosts).minus(hosts).toMillis() / 1000.0 / quietSeconds,
        fleet.lapsesSince(start));
    print(
        "%.2f connections an enforcer; a warden stores %.0f MB an hour",
        (double) fleet.connections() / enforcers,
        (fleet.auditBytes() - bytes) * 3600 / 1e6 / quietSeconds);
  }

  private void faults(Fleet fleet, AdminClient admin) throws InterruptedException {
    for (int i = 0; i < CUT_OFF_CHANGES; i++) {
      Child host = fleet.hosts.get(i);
      host.pause();
      print("apply with a tenth frozen: %.0f ms", tighten(admin));
      host.resume();
      settle(fleet);
    }

    long start = System.nanoTime();
    List<Child> victims = new ArrayList<>(fleet.roots.subList(0, 1));
    fleet.wardens.stream().limit(1).forEach(victims::add);
    victims.forEach(Child::kill);
    double took = tighten(admin);
    Thread.sleep(leaseMillis);
    print(
        "a root and a warden killed: apply %.0f ms; lapsed leases: %d",
        took, fleet.lapsesSince(start));
    victims.forEach(Child::start);
    settle(fleet);

    fleet.control().forEach(Child::pause);
    Thread.sleep(2 * leaseMillis);
    start = System.nanoTime();
    fleet.control().parallel().forEach(Child::resume);
    print(
        "all leases back after a frozen control plane: %.0f ms",
        millis(start, fleet.awaitLeases(version, start)));
    settle(fleet);

    fleet.control().forEach(Child::kill);
    Thread.sleep(2 * leaseMillis);
    start = System.nanoTime();
    fleet.control().forEach(Child::start);
    admin.policy();
    long serving = System.nanoTime();
    long leased = fleet.awaitLeases(version, start);
    print(
        "cold restart: roots answer after %.0f ms, all leases back after %.0f ms",
        millis(start, serving), millis(start, leased));
    tighten(admin);
    settle(fleet);
  }

  private void settle(Fleet fleet) throws InterruptedException {
    Thread.sleep(leaseMillis);
    fleet.awaitLeases(version, 0);
  }

  private double tighten(AdminClient admin) {
    String text = policy(++version);
    long start = System.nanoTime();
    long fenced = admin.commit(text).getVersion();
    commits.add(millis(start, System.nanoTime()));
    admin.fence(fenced, progress -> {});
    long end = System.nanoTime();
    acknowledged.put(fenced, end);
    return millis(start, end);
  }

  private String policy(int number) {
    return new Tightenings(tables, changes + warmUp).text(shape, number);
  }
}
