package dev.pmesh.promisecheck.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.slf4j.LoggerFactory;

/** Reads all events below a folder, from plain or gzipped files. */
public final class Records {
  private Records() {}

  public static void read(Path dir, Consumer<Event> reader) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(dir)) {
      files = all.filter(f -> f.toString().matches(".*\\.v1\\.events(\\.gz)?")).sorted().toList();
    }
    for (Path file : files) {
      try (InputStream raw = Files.newInputStream(file);
          BufferedReader lines =
              new BufferedReader(
                  new InputStreamReader(
                      file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw, UTF_8))) {
        read(file, lines, reader);
      }
    }
  }

  private static void read(Path file, BufferedReader lines, Consumer<Event> reader)
      throws IOException {
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      Event event;
      try {
        event = Event.parse(line);
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        if (lines.readLine() != null) {
          throw new IOException(file + " has a damaged line: " + line, e);
        }
        LoggerFactory.getLogger(Records.class).info("A kill cut the last line of {}", file);
        return;
      }
      reader.accept(event);
    }
  }
}
