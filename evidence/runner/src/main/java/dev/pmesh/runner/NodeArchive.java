package dev.pmesh.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Has {@code .ci/share-classes} make one archive of classes for a run's nodes, beside its jobs. */
final class NodeArchive {
  private NodeArchive() {}

  /** Gives the jobs' environment. If the script fails, nodes only start more slowly. */
  static Map<String, String> begin(Path root) throws IOException, InterruptedException {
    Path folder = Files.createDirectories(Job.results(root, "shared-classes"));
    Map<String, String> environment = Map.of("SHARED_CLASSES", folder.resolve("nodes").toString());
    ProcessBuilder script =
        new ProcessBuilder()
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile());
    script.environment().putAll(environment);
    String file = root.resolve(".ci/share-classes").toString();
    if (script.command(file, "list").start().waitFor() != 0) {
      return Map.of();
    }
    script.command(file, "archive").start();
    return environment;
  }
}
