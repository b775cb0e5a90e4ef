package dev.pmesh.stores.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** When {@code pg_rewind} is of use. See journal/bugs/rewind-outlasts-log.md. */
final class Rewinds {
  /** So little log takes less time than a copy's many files. */
  private static final long SHORT_LOG_BYTES = 256L << 20;

  /** A rewind fetches the primary's whole log and the pages that it changed, and replays it. */
  private static final int PASSES = 3;

  private static final Pattern FIRST_FILE = Pattern.compile("START WAL LOCATION: .*file (\\w+)");

  private Rewinds() {}

  /** A copy is made beside the old data, and log goes on arriving meanwhile. */
  static boolean beatsACopy(long logBytes, long dataBytes, long freeBytes) {
    return freeBytes < dataBytes + logBytes
        || logBytes <= Math.max(SHORT_LOG_BYTES, dataBytes / PASSES);
  }

  /** Whether rewound data lacks a file of its log, which the primary had removed by then. */
  static boolean lacksLog(Path data) throws IOException {
    Path label = data.resolve("backup_label");
    Matcher start = FIRST_FILE.matcher(Files.exists(label) ? Files.readString(label) : "");
    if (!start.find()) {
      return false;
    }
    long size = data.resolve("pg_wal").resolve(start.group(1)).toFile().length();
    if (size == 0) {
      return true;
    }
    long first = number(start.group(1), size);
    try (Stream<Path> files = Files.list(data.resolve("pg_wal"))) {
      LongSummaryStatistics found =
          files
              .map(file -> file.toFile().getName())
              .filter(name -> name.matches("[0-9A-F]{24}"))
              .mapToLong(name -> number(name, size))
              .filter(number -> number >= first)
              .distinct()
              .summaryStatistics();
      return found.getCount() <= found.getMax() - first;
    }
  }

  /** A file's name is its timeline, which 4 GB it lies in, and its place in those. */
  private static long number(String name, long size) {
    return Long.parseLong(name, 8, 16, 16) * ((1L << 32) / size) + Long.parseLong(name, 16, 24, 16);
  }
}
