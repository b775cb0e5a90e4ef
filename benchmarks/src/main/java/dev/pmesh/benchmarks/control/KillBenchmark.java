package dev.pmesh.benchmarks.control;

import static com.google.common.base.Verify.verify;
import static dev.pmesh.benchmarks.control.Figures.percentile;
import static dev.pmesh.benchmarks.control.Figures.print;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.local.Child;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Kills one control node after another under requests that each wait for an audit record, which are
 * the only allowed ones that wait for a control node. The second after a kill is compared with the
 * median of the five before it, and so is the second before the kill, in which nothing happened.
 */
@Command(name = "KillBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class KillBenchmark implements Callable<Integer> {
  private static final int USUAL_SECONDS = 5;
  private static final int DEAD_SECONDS = 2;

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
              fleet.credentials(Role.SERVICE, "service"), fleet.seeds(), enforcers, rate)) {
        measure(fleet.control().toList(), requests);
      }
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }

  private void measure(List<Child> nodes, AuditedRequests requests) throws InterruptedException {
    List<Double> killed = new ArrayList<>();
    List<Double> spared = new ArrayList<>();
    List<Double> usual = new ArrayList<>();
    for (int i = 0; i < kills; i++) {
      int second = warmUpSeconds + i * secondsAKill;
      Child victim = nodes.get(i % nodes.size());
      requests.sleepUntil(second);
      victim.kill();
      requests.sleepUntil(second + DEAD_SECONDS);
      usual.add(usualP99(requests, second));
      killed.add(requests.p99(second) / usualP99(requests, second));
      spared.add(requests.p99(second - 1) / usualP99(requests, second - 1));
      print(
          "%s killed: p99 %.1f ms, usually %.1f",
          victim.launch().name(), requests.p99(second), usual.get(i));
      victim.start();
    }
    print("usual p99: %.1f ms; refused: %d", percentile(50, usual), requests.refused());
    summarize("a kill", killed);
    summarize("no kill", spared);
    verify(requests.refused() == 0, "requests were refused");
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
