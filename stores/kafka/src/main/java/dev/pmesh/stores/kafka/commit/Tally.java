package dev.pmesh.stores.kafka.commit;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** How often one kind of step is taken, and how long each of its parts lasts. */
final class Tally {
  private final String name;
  private final List<String> parts;
  private final long[] nanos;
  private long longestNanos;
  private long count;

  Tally(String name, String... parts) {
    this.name = name;
    this.parts = List.of(parts);
    this.nanos = new long[parts.length];
  }

  /** Takes the time at which the step began, and then that at which each part ended. */
  synchronized void add(long... atNanos) {
    for (int part = 0; part < nanos.length; part++) {
      nanos[part] += atNanos[part + 1] - atNanos[part];
    }
    longestNanos = Math.max(longestNanos, atNanos[nanos.length] - atNanos[0]);
    count++;
  }

  synchronized long count() {
    return count;
  }

  /** Gives the rate and the means in milliseconds, and starts again. */
  synchronized String takeReport(double seconds) {
    String rate = String.format(Locale.ROOT, "%s %.0f/s (", name, count / seconds);
    StringJoiner report = new StringJoiner(", ", rate, ")");
    for (int part = 0; part < nanos.length; part++) {
      double mean = nanos[part] / 1e6 / Math.max(1, count);
      report.add(String.format(Locale.ROOT, "%s %.2f", parts.get(part), mean));
    }
    report.add("longest " + Math.round(longestNanos / 1e6));
    Arrays.fill(nanos, 0);
    longestNanos = 0;
    count = 0;
    return report.toString();
  }
}
