package dev.pmesh.stores.keeper;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.postgresql.replication.LogSequenceNumber;

/** PostgreSQL's timelines by number, each with a checksum of its history file. */
record Timelines(Map<Integer, Integer> checksums) {
  static Timelines in(Path data) throws IOException {
    Map<Integer, Integer> checksums = new HashMap<>();
    files(data).forEach((timeline, text) -> checksums.put(timeline, text.hashCode()));
    return new Timelines(checksums);
  }

  /** Two primaries in a row may number their timelines alike, and PostgreSQL cannot tell. */
  boolean rival(Map<Integer, Integer> primarys) {
    int newest = Collections.max(primarys.keySet());
    return checksums.entrySet().stream()
        .anyMatch(
            own ->
                own.getKey() > newest
                    || !own.getValue().equals(primarys.getOrDefault(own.getKey(), own.getValue())));
  }

  /** Where a data folder's log leaves these, if it has a timeline that is not among them. */
  OptionalLong leftBy(Path data) throws IOException {
    // A new primary may lack the files of timelines that were given up before its own.
    int newest = Collections.max(checksums.keySet());
    return files(data).entrySet().stream()
        .filter(own -> own.getKey() >= newest)
        .filter(
            own -> !Integer.valueOf(own.getValue().hashCode()).equals(checksums.get(own.getKey())))
        .mapToLong(own -> start(own.getValue()))
        .min();
  }

  /** The last line of a history has the parent, and the position at which that was left. */
  private static long start(String history) {
    String line = history.strip().substring(history.strip().lastIndexOf('\n') + 1);
    return LogSequenceNumber.valueOf(Splitter.on('\t').splitToList(line).get(1)).asLong();
  }

  private static Map<Integer, String> files(Path data) throws IOException {
    Map<Integer, String> texts = new HashMap<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(data.resolve("pg_wal"), "????????.history")) {
      for (Path file : files) {
        int timeline = Integer.parseInt(file.getFileName().toString().substring(0, 8), 16);
        texts.put(timeline, Files.readString(file));
      }
    }
    return texts;
  }
}
