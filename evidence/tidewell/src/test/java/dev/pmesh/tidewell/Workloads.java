package dev.pmesh.tidewell;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The workloads that ship with the project, and variants of them. */
public final class Workloads {
  private Workloads() {}

  public static Path file(String name) {
    return Path.of(System.getProperty("pmesh.root"), "workloads", name + ".json");
  }

  public static Workload read(String name) {
    return WorkloadFile.read(file(name), Shaping.NONE);
  }

  /** Writes a changed copy into a folder. */
  public static Path edited(String name, Path dir, Consumer<ObjectNode> edit) {
    ObjectNode json = Json.read(file(name), ObjectNode.class);
    edit.accept(json);
    Path copy = dir.resolve(name + ".json");
    Json.write(copy, json);
    return copy;
  }

  public static RunOptions options(double rate, boolean baseline) {
    return new RunOptions(rate, Shaping.NONE, baseline, 0, 30);
  }
}
