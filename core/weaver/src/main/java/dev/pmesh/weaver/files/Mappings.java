package dev.pmesh.weaver.files;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  /**
   * Names a folder whose mapped files never get a request's data, such as a library's counters, so
   * that the service can start with them. Nothing checks that claim, so no folder is named by
   * default. See journal/bugs/K18.md.
   */
  private static final String NO_DATA = "pmesh.mappedWithoutData";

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
      throw new IllegalStateException(
          files.get(0)
              + " is mapped for writing: "
              + CURE
              + ". If it never gets a request's data, name its folder in -D"
              + NO_DATA);
    }
  }

  private static List<String> writable() {
    String named = System.getProperty(NO_DATA, "");
    try {
      return (Files.exists(MAPS)
              ? new String(Files.readAllBytes(MAPS), UTF_8).lines().toList()
              : List.<String>of())
          .stream()
              .map(WRITABLE::matcher)
              .filter(Matcher::matches)
              .map(line -> line.group(1))
              .filter(file -> !HARMLESS.matcher(file).matches())
              .filter(file -> named.isEmpty() || !Path.of(file).startsWith(Contents.key(named)))
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
