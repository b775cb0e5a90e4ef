package dev.pmesh.tidewell.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.cluster.Shape;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.ProcessTrees;
import dev.pmesh.tidewell.fault.Namespaces;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.store.RowsFile;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadException;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs this machine's share of a workload. The work is done by a process of its own, which can be
 * given namespaces for faults, and which takes all the others with it when it or this JVM ends.
 */
public final class Bench {
  private static final int HEAP_MB = 2048;

  private final Path dir;
  private final boolean temporary;
  private final Consumer<String> progress;
  private @Nullable Process machine;

  private Bench(Path dir, boolean temporary, Consumer<String> progress) {
    this.dir = dir;
    this.temporary = temporary;
    this.progress = progress;
  }

  /**
   * Runs a workload file, and tells of its progress line by line.
   *
   * @param keep an empty or new folder for the run's data and logs; null to use a temporary one
   */
  public static Share run(
      Path file, RunOptions options, Site site, @Nullable Path keep, Consumer<String> progress)
      throws IOException {
    return run(file, new Job(options, site, null, 0), keep, progress);
  }

  static Share run(Path file, Job job, @Nullable Path keep, Consumer<String> progress)
      throws IOException {
    Site site = job.site();
    Workload workload = WorkloadFile.read(file, job.options().shaping());
    if (site.rows() != null) {
      RowsFile.check(Path.of(site.rows()), file, new Layout(workload, job.options(), site).plan());
    }
    if (keep != null && !MoreFiles.listFiles(Files.createDirectories(keep)).isEmpty()) {
      throw new WorkloadException(keep + " is not empty");
    }
    Path dir = keep == null ? Files.createTempDirectory("pmesh-bench-") : keep.toAbsolutePath();
    Bench bench = new Bench(dir, keep == null, progress);
    Thread onExit = new Thread(bench::cleanUp);
    Runtime.getRuntime().addShutdownHook(onExit);
    try {
      Json.write(new RunFolder(dir).workloadFile(), WorkloadFile.whole(file));
      Json.write(dir.resolve(Job.FILE), job);
      boolean loopback = site.shape() == null || site.shape().hosts().equals(Shape.LOOPBACK);
      return bench.supervise(Namespaces.wrapper(workload, loopback));
    } finally {
      bench.cleanUp();
      try {
        Runtime.getRuntime().removeShutdownHook(onExit);
      } catch (IllegalStateException exiting) {
        progress.accept("stopped");
      }
    }
  }

  private Share supervise(List<String> wrapper) throws IOException {
    // It sizes its children by the cores that it sees, so it must see them all.
    List<String> options =
        List.of(
            "-Xms64m", "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors());
    Launch launch =
        Jvm.launch("machine", dir, HEAP_MB, options, MachineMain.class.getName(), List.of("" + dir))
            .through(wrapper);
    Process process = start(launch);
    StringBuilder failure = new StringBuilder();
    try (BufferedReader lines = process.inputReader(UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(MachineMain.FAILURE)) {
          failure.append(line.substring(MachineMain.FAILURE.length())).append('\n');
        } else {
          progress.accept(line);
        }
      }
    }
    int code = process.onExit().join().exitValue();
    if (code != 0) {
      throw new IllegalStateException(
          (failure.isEmpty() ? "the run ended with code " + code + "\n" : failure)
              + (temporary ? "Give --dir to keep the logs." : "The logs are in " + dir));
    }
    return Json.read(dir.resolve(Job.SHARE_FILE), Share.class);
  }

  private synchronized Process start(Launch launch) throws IOException {
    machine = new ProcessBuilder(launch.command()).redirectError(launch.log().toFile()).start();
    return machine;
  }

  private synchronized void cleanUp() {
    if (machine != null) {
      ProcessTrees.stop(machine.toHandle(), Duration.ofSeconds(30));
    }
    try {
      if (temporary && Files.exists(dir)) {
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      progress.accept("could not delete " + dir + ": " + e.getMessage());
    }
  }
}
