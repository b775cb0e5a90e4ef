package dev.pmesh.cli.trino;

import com.google.common.base.Preconditions;
import dev.pmesh.cli.Output;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds Trino with its plug-in, and the JDK that it needs. */
final class TrinoHome {
  private TrinoHome() {}

  static Path jdk() throws IOException {
    String given = System.getenv("JDK_25_HOME");
    List<Path> candidates =
        new ArrayList<>(
            List.of(Path.of(Objects.requireNonNullElse(given, System.getProperty("java.home")))));
    Path usual = Path.of("/usr/lib/jvm");
    if (given == null && Files.isDirectory(usual)) {
      try (Stream<Path> installed = Files.list(usual)) {
        installed.sorted().forEach(candidates::add);
      }
    }
    for (Path jdk : candidates) {
      if (Files.isExecutable(jdk.resolve("bin/javac")) && isVersion25(jdk.toRealPath())) {
        return jdk;
      }
    }
    throw new IllegalStateException(
        (given == null
                ? "Trino needs a JDK 25, and none is in " + usual
                : "JDK_25_HOME is no JDK 25")
            + ". Install one (Debian 13 and Ubuntu: apt-get install openjdk-25-jdk-headless), or give its folder in JDK_25_HOME");
  }

  private static boolean isVersion25(Path jdk) throws IOException {
    // conda's build has the JDK's own folder further down.
    Path release = jdk.resolve("bin/javac").toRealPath().resolveSibling("../release");
    return Files.exists(release) && Files.readString(release).contains("JAVA_VERSION=\"25");
  }

  /** In a checkout it first builds them, if a source has changed. */
  static Path built(Path jdk, Output output) throws IOException, InterruptedException {
    String given = System.getenv("PMESH_TRINO_HOME");
    if (given != null) {
      return Path.of(given);
    }
    Path module = Path.of(System.getProperty("pmesh.home", ""), "trino");
    Preconditions.checkState(
        Files.exists(module.resolve("build")),
        "this installation has no Trino: run trino/build in a checkout, and give its trino/target/home in PMESH_TRINO_HOME");
    ProcessBuilder build =
        new ProcessBuilder(module.resolve("build").toString(), "--if-stale")
            .redirectErrorStream(true);
    build.environment().put("JDK_25_HOME", jdk.toString());
    Process running = build.start();
    running.getOutputStream().close();
    try (BufferedReader lines = running.inputReader()) {
      lines.lines().forEach(output::note);
    }
    Preconditions.checkState(running.waitFor() == 0, "the build of Trino's plug-in has failed");
    return module.resolve("target/home");
  }
}
