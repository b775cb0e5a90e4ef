package dev.pmesh.tidewell.plan;

import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The folder where one machine keeps its share of a run. */
public record RunFolder(Path dir) {
  public RunFolder {
    dir = dir.toAbsolutePath();
  }

  public Path workloadFile() {
    return dir.resolve("workload.json");
  }

  public Path planFile() {
    return dir.resolve("plan.json");
  }

  /** Holds the time of the run's second 0, once that is known. */
  public Path startFile() {
    return dir.resolve("start.json");
  }

  public Path cluster() {
    return dir.resolve("cluster");
  }

  /** Where a service instance or the generator keeps its log and its sinks. */
  public Path process(String name) {
    return dir.resolve("processes").resolve(name);
  }

  /** Holds the id of the last process of this name that got ready. */
  public Path readyFile(String name) {
    return process(name).resolve("ready.json");
  }

  public Path history() {
    return dir.resolve("history");
  }

  public Path newFigures(String name) {
    return dir.resolve("figures").resolve(name + "-" + System.nanoTime() + ".json");
  }

  public List<Path> figures() {
    try (Stream<Path> files = Files.list(Files.createDirectories(dir.resolve("figures")))) {
      return files.filter(file -> file.toString().endsWith(".json")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Plan plan() {
    return Json.read(planFile(), Plan.class);
  }

  public Workload workload(RunOptions options) {
    return WorkloadFile.read(workloadFile(), options.shaping());
  }

  public long awaitStart(RunClock clock) {
    while (!Files.exists(startFile())) {
      clock.sleep(0.05);
    }
    return Json.read(startFile(), Long.class);
  }
}
