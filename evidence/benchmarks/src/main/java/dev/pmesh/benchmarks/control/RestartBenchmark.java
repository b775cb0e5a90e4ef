package dev.pmesh.benchmarks.control;

import static dev.pmesh.benchmarks.control.Figures.millis;
import static dev.pmesh.benchmarks.control.Figures.print;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Kills the whole control plane, and times the leases from the start of its new processes. */
@Command(name = "RestartBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RestartBenchmark implements Callable<Integer> {
  private static final long LEASE_MILLIS = 5_000;
  private static final long OUTAGE_MILLIS = LEASE_MILLIS + 1_000;

  @Option(names = "--enforcers")
  private int enforcers = 30;

  @Option(names = "--cells", description = "With none, the roots are also the wardens.")
  private int cells;

  @Option(names = "--tables", description = "How many tables the policy names.")
  private int tables = Traffic.FLOWS;

  @Option(names = "--blocks", description = "Audited blocks a second, over all enforcers.")
  private int blocks;

  @Option(names = "--restarts")
  private int restarts = 5;

  @Option(names = "--up-seconds", description = "How long the nodes run before each kill.")
  private int upSeconds = 20;

  public static void main(String[] args) {
    System.exit(new CommandLine(new RestartBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-restart");
    print("%d enforcers, %d cells, %d tables; logs in %s", enforcers, cells, tables, dir);
    try (Fleet fleet = new Fleet(dir, cells, LEASE_MILLIS)) {
      long version = fleet.applyFirst(new Tightenings(tables, 1).text(1));
      long start = System.nanoTime();
      fleet.startEnforcers(enforcers, blocks);
      print("mass start, JVMs included: %.0f ms", millis(start, fleet.awaitLeases(version, start)));
      for (int i = 0; i < restarts; i++) {
        Thread.sleep(upSeconds * 1000L);
        restart(fleet, version);
      }
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }

  private static void restart(Fleet fleet, long version) throws InterruptedException {
    fleet.control().forEach(Child::kill);
    Duration before = Fleet.cpu(fleet.hosts);
    Thread.sleep(OUTAGE_MILLIS);
    double waiting = Fleet.cpu(fleet.hosts).minus(before).toMillis() / (double) OUTAGE_MILLIS;
    long start = System.nanoTime();
    fleet.control().forEach(Child::start);
    long all = fleet.awaitLeases(version, start);
    print(
        "restart: first lease after %.0f ms, all after %.0f ms; control CPU %.1f s;"
            + " waiting enforcers took %.2f cores",
        millis(start, fleet.firstLeaseAfter(start)),
        millis(start, all),
        Fleet.cpu(fleet.control().toList()).toMillis() / 1000.0,
        waiting);
  }
}
