package dev.pmesh.runner;

import java.nio.file.Path;
import java.util.List;

/** A command that passes if it exits with 0. */
record Job(String name, Path folder, List<String> command) {
  static final String RESULTS = "target/checks";

  /** Where a job's output and report go. */
  static Path results(Path root, String name) {
    return root.resolve(RESULTS).resolve(name.replaceAll("[^\\w.]+", "-"));
  }
}
