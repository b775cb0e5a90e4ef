package dev.pmesh.stores.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs a short-lived program to its end. */
final class Programs {
  private Programs() {}

  @CanIgnoreReturnValue
  static String run(List<String> command) {
    return run(command, InputStream.nullInputStream());
  }

  /** Puts a folder and the files directly in it on disk. */
  static void sync(Path dir) throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      run(
          Stream.concat(
                  Stream.of("sync", dir.toString()),
                  files
                      .filter(file -> Files.isRegularFile(file) || Files.isDirectory(file))
                      .map(Path::toString))
              .toList());
    }
  }

  /** Feeds it input and gives what it printed, or fails with that. */
  @CanIgnoreReturnValue
  static String run(List<String> command, InputStream input) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream stdin = process.getOutputStream()) {
        input.transferTo(stdin);
      }
      String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(String.join(" ", command) + " failed:\n" + printed);
      }
      return printed;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run " + command.get(0) + ": " + e.getMessage(), e);
    }
  }
}
