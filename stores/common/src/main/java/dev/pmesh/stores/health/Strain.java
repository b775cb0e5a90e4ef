package dev.pmesh.stores.health;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Whether this machine's own load may be what delays its packets and syncs. Its cores are then busy
 * or withheld by its host, or its links carry over half of the most bytes or packets that they ever
 * have.
 */
final class Strain {
  /** No link is filled by less. */
  private static final long FULL_BYTES_A_MILLI = 10_000;

  /** A tunnel in user space takes a core for some 25. */
  private static final long FULL_PACKETS_A_MILLI = 10;

  private static final Splitter FIELDS = Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();

  private Counts last = new Counts(0, 0, 0, 0, 0, 0);
  private long mostBytesAMilli;
  private long mostPacketsAMilli;

  /** Since the machine's start: the ticks of all its cores, and the traffic of all its links. */
  record Counts(long millis, long ticks, long idle, long stolen, long bytes, long packets) {
    static Counts now() throws IOException {
      long[] cores = numbers(Files.readAllLines(Path.of("/proc/stat")).get(0));
      long ticks = 0;
      for (int i = 0; i < 8; i++) {
        ticks += cores[i];
      }
      List<long[]> links =
          Files.readAllLines(Path.of("/proc/net/dev")).stream()
              .filter(line -> line.contains(":") && !line.strip().startsWith("lo:"))
              .map(Strain::numbers)
              .toList();
      long bytes = links.stream().mapToLong(link -> link[0] + link[8]).sum();
      long packets = links.stream().mapToLong(link -> link[1] + link[9]).sum();
      long millis = System.nanoTime() / 1_000_000;
      return new Counts(millis, ticks, cores[3] + cores[4], cores[7], bytes, packets);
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
    long millis = Math.max(1, now.millis - before.millis);
    long bytes = (now.bytes - before.bytes) / millis;
    long packets = (now.packets - before.packets) / millis;
    mostBytesAMilli = Math.max(mostBytesAMilli, bytes);
    mostPacketsAMilli = Math.max(mostPacketsAMilli, packets);
    return now.idle - before.idle < ticks / 5
        || now.stolen - before.stolen > ticks / 10
        || bytes > Math.max(FULL_BYTES_A_MILLI, mostBytesAMilli / 2)
        || packets > Math.max(FULL_PACKETS_A_MILLI, mostPacketsAMilli / 2);
  }

  private static long[] numbers(String line) {
    return FIELDS.splitToStream(line).skip(1).mapToLong(Long::parseLong).toArray();
  }
}
