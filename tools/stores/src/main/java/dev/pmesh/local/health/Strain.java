package dev.pmesh.local.health;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Whether this machine's own load may be what delays its packets and syncs. Its cores are then busy
 * or withheld by its host, or its links carry over half of the most that they ever have.
 */
final class Strain {
  /** No link is filled by less. */
  private static final long FULL_BYTES_A_MILLI = 10_000;

  private static final Splitter FIELDS = Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();

  private Counts last = new Counts(0, 0, 0, 0, 0);
  private long mostBytesAMilli;

  /** Since the machine's start: the ticks of all its cores, and the bytes of all its links. */
  record Counts(long millis, long ticks, long idle, long stolen, long bytes) {
    static Counts now() throws IOException {
      long[] cores = numbers(Files.readAllLines(Path.of("/proc/stat")).get(0));
      long ticks = 0;
      for (int i = 0; i < 8; i++) {
        ticks += cores[i];
      }
      List<String> links = Files.readAllLines(Path.of("/proc/net/dev"));
      long bytes =
          links.stream()
              .filter(line -> line.contains(":") && !line.strip().startsWith("lo:"))
              .map(Strain::numbers)
              .mapToLong(link -> link[0] + link[8])
              .sum();
      return new Counts(System.nanoTime() / 1_000_000, ticks, cores[3] + cores[4], cores[7], bytes);
    }
  }

  /** Judges the time since the last call. */
  boolean showsIn(Counts now) {
    Counts before = last;
    last = now;
    if (before.ticks == 0) {
      return false;
    }
    long ticks = now.ticks - before.ticks;
    long rate = (now.bytes - before.bytes) / Math.max(1, now.millis - before.millis);
    mostBytesAMilli = Math.max(mostBytesAMilli, rate);
    return now.idle - before.idle < ticks / 5
        || now.stolen - before.stolen > ticks / 10
        || rate > Math.max(FULL_BYTES_A_MILLI, mostBytesAMilli / 2);
  }

  private static long[] numbers(String line) {
    return FIELDS.splitToStream(line).skip(1).mapToLong(Long::parseLong).toArray();
  }
}
