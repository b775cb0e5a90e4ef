package dev.pmesh.stores;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * An archive of classes that many child JVMs start from. A full run of the checks starts thousands
 * of nodes, and so provides one. See journal/ci-time.md.
 *
 * @param classPath the jars that it was made of, with which a child's class path must begin
 */
public record SharedClasses(String classPath, List<String> options) {
  /** Names a folder, whose file for a main class has that class path and then an option a line. */
  private static final String VARIABLE = "SHARED_CLASSES";

  /** What is provided now for a main class on this JDK. */
  public static Optional<SharedClasses> of(String mainClass) {
    return Optional.ofNullable(System.getenv(VARIABLE))
        .map(folder -> Path.of(folder, mainClass + "-" + Runtime.version().feature()))
        .filter(Files::exists)
        .map(SharedClasses::read);
  }

  private static SharedClasses read(Path file) {
    try {
      List<String> lines = Files.readAllLines(file);
      return new SharedClasses(lines.get(0), lines.subList(1, lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
