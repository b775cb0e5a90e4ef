package dev.pmesh.benchmarks.control;

import static com.google.common.base.Verify.verify;
import static dev.pmesh.benchmarks.control.Figures.percentile;
import static dev.pmesh.benchmarks.control.Figures.print;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Kills or freezes one control node after another, under the only allowed requests that wait for
 * one: those with an audit record, and commits to the registry. The second after a fault is
 * compared with the median of the five before it, and so is the second before, in which nothing
 * happened.
 */
@Command(name = "KillBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class KillBenchmark implements Callable<Integer> {
  private static final int USUAL_SECONDS = 5;
  private static final int POLL_MILLIS = 50;

  @Option(names = "--enforcers")
  private int enforcers = 30;

  @Option(names = "--cells", description = "With none, the roots are also the wardens.")
  private int cells;

  @Option(names = "--rate", description = "Audited requests a second.")
  private int rate = 700;

  @Option(names = "--kills")
  private int kills = 30;

  @Option(names = "--warm-up-seconds")
  private int warmUpSeconds = 30;

  @Option(names = "--seconds-a-kill")
  private int secondsAKill = 12;

  @Option(names = "--freeze", description = "Freeze the nodes in place of killing them.")
  private boolean freeze;

  @Option(names = "--down-seconds")
  private int downSeconds = 2;

  public static void main(String[] args) {
    System.exit(new CommandLine(new KillBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-kill");
    print("%d enforcers, %d cells, %d requests a second; logs in %s", enforcers, cells, rate, dir);
    try (Fleet fleet = new Fleet(dir, cells, 5_000)) {
      fleet.applyFirst(new Tightenings(Traffic.FLOWS, 1).text(1));
      try (var requests =
              new AuditedRequests(
                  fleet.credentials(Role.SERVICE, "service"), fleet.seeds(), enforcers, rate);
          var writes = new RegistryWrites(requests.registries())) {
        measure(fleet, requests, writes);
      }
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }

  private void measure(Fleet fleet, AuditedRequests requests, RegistryWrites writes)
      throws InterruptedException {
    List<Child> nodes = fleet.control().toList();
    List<Double> killed = new ArrayList<>();
    List<Double> spared = new ArrayList<>();
    List<Double> usual = new ArrayList<>();
    for (int i = 0; i < kills; i++) {
      int second = warmUpSeconds + i * secondsAKill;
      Child victim = nodes.get(i % nodes.size());
      requests.sleepUntil(second - 2);
      boolean root = fleet.roots.contains(victim);
      boolean leader = root && report(fleet, victim, any -> true).getLeader();
      requests.sleepUntil(second);
      double usualCommit = writes.takeSlowestMillis();
      if (freeze) {
        victim.pause();
      } else {
        victim.kill();
      }
      requests.sleepUntil(second + downSeconds);
      usual.add(usualP99(requests, second));
      killed.add(requests.p99(second) / usualP99(requests, second));
      spared.add(requests.p99(second - 1) / usualP99(requests, second - 1));
      long start = System.nanoTime();
      if (freeze) {
        victim.resume();
      } else {
        victim.start();
      }
      if (root) {
        report(fleet, victim, report -> report.getPhase() == RootReport.Phase.MEMBER);
      }
      double back = Figures.millis(start, System.nanoTime());
      requests.sleepUntil(second + secondsAKill - 3);
      print(
          "%s%s: p99 %.1f ms, usually %.1f; slowest commit %.0f ms, before %.0f; back in %.0f ms",
          victim.launch().name(),
          leader ? ", the leader" : "",
          requests.p99(second),
          usual.get(i),
          writes.takeSlowestMillis(),
          usualCommit,
          back);
    }
    long refused = requests.refused() + writes.refused();
    print("usual p99: %.1f ms; refused: %d", percentile(50, usual), refused);
    summarize("a fault", killed);
    summarize("no fault", spared);
    verify(refused == 0, "requests were refused");
  }

  /** Waits until a root gives such a report. */
  private static RootReport report(Fleet fleet, Child root, Predicate<RootReport> wanted)
      throws InterruptedException {
    try (AdminClient admin = fleet.adminAt(root)) {
      while (true) {
        RootReport report = admin.describe().getRoot();
        if (wanted.test(report)) {
          return report;
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  private static double usualP99(AuditedRequests requests, int second) {
    return percentile(
        50, IntStream.range(second - USUAL_SECONDS, second).mapToObj(requests::p99).toList());
  }

  private static void summarize(String kind, List<Double> ratios) {
    print(
        "seconds with %s: p99 over the usual by %.2f at the median, %.2f at most; over twice in %d of %d",
        kind,
        percentile(50, ratios),
        percentile(100, ratios),
        ratios.stream().filter(ratio -> ratio > 2).count(),
        ratios.size());
  }
}
