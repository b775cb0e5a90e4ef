package dev.pmesh.weaver.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Files that are mapped for writing, which any request could write to with no check. */
public final class Mappings {
  static final String CURE =
      "any request could write to a mapped file unchecked; map it READ_ONLY or PRIVATE, and write through its channel";

  private static final Path MAPS = Path.of("/proc/self/maps");
  private static final Pattern WRITABLE = Pattern.compile("\\S+ rw.s [^/]*(/.*)");

  /** The JVM's own counters and heap, devices, and what has no name that anybody could open. */
  private static final Pattern HARMLESS =
      Pattern.compile(".*/hsperfdata_[^/]*/\\d+|/dev/(?!shm/).*|.* \\(deleted\\)");

  private Mappings() {}

  /** Later ones are refused as they are made. Only Linux tells of those that there already are. */
  public static void requireNone() {
    if (writable().isEmpty()) {
      return;
    }
    // Java lets go of a mapping only some time after its buffer has been collected.
    System.gc();
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    List<String> files = writable();
    if (!files.isEmpty()) {
      throw new IllegalStateException(files.get(0) + " is mapped for writing: " + CURE);
    }
  }

  private static List<String> writable() {
    try {
      return (Files.exists(MAPS) ? Files.readAllLines(MAPS, ISO_8859_1) : List.<String>of())
          .stream()
              .map(WRITABLE::matcher)
              .filter(Matcher::matches)
              .map(line -> line.group(1))
              .filter(file -> !HARMLESS.matcher(file).matches())
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
