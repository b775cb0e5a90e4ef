package dev.pmesh.benchmarks.control;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.benchmarks.ThreadUse;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What three control nodes and 30 enforcers use with no traffic, by thread. The enforcers' thread
 * named java is the benchmark's own.
 */
public final class IdleBenchmark {
  private static final int ENFORCERS = 30;
  private static final int SETTLING_SECONDS = 60;
  private static final int SECONDS = 40;

  private IdleBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory("pmesh-idle");
    try (Fleet fleet =
        new Fleet(
            dir, 0, NodeConfig.DEFAULT_TERM.toMillis(), NodeConfig.DEFAULT_RESERVE.toMillis())) {
      long version = fleet.applyFirst(new Tightenings(Traffic.FLOWS, 1).text(1));
      fleet.startEnforcers(ENFORCERS, 0);
      var unused = fleet.awaitLeases(version, System.nanoTime());
      TimeUnit.SECONDS.sleep(SETTLING_SECONDS);

      List<ProcessHandle> control = fleet.control().map(Child::handle).toList();
      List<ProcessHandle> hosts = fleet.hosts.stream().map(Child::handle).toList();
      ThreadUse controlBefore = ThreadUse.of(control);
      ThreadUse hostsBefore = ThreadUse.of(hosts);
      TimeUnit.SECONDS.sleep(SECONDS);
      ThreadUse.of(control).since(controlBefore).print("control, a second", SECONDS);
      ThreadUse.of(hosts).since(hostsBefore).print("enforcers, a second", SECONDS);
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
