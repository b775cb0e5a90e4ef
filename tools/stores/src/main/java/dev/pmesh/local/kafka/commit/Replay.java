package dev.pmesh.local.kafka.commit;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * Writes the journal back into the partitions, before anything reads them. Bytes go where they
 * were, so doing it twice is harmless. Kafka then rebuilds the indexes, as after any crash.
 */
final class Replay {
  /** Only a partition's newest segment is ever appended to. */
  private final Map<String, FileChannel> newest = new HashMap<>();

  private final Map<String, Integer> voidsAhead = new HashMap<>();

  private Replay() {}

  /**
   * Leaves every partition durable to its end. That includes what a killed process had appended and
   * not yet journaled, which the broker is about to count as its own.
   *
   * @param files the earlier one first
   */
  static void into(Path logs, List<JournalFile> files, Disk disk) throws IOException {
    Replay replay = new Replay();
    try {
      replay.open(logs);
      for (JournalFile file : files) {
        file.forEach(replay::countVoid);
      }
      for (JournalFile file : files) {
        file.forEach(replay::apply);
      }
      for (var segment : replay.newest.entrySet()) {
        disk.force(logs.resolve(segment.getKey()), segment.getValue(), true);
      }
    } finally {
      Utils.closeAll(replay.newest.values().toArray(FileChannel[]::new));
    }
  }

  private void open(Path logs) throws IOException {
    for (Path partition : list(logs).stream().filter(Files::isDirectory).toList()) {
      Optional<Path> segment =
          list(partition).stream()
              .filter(file -> file.toString().endsWith(".log"))
              .max(Comparator.naturalOrder());
      if (segment.isPresent()) {
        newest.put(Group.nameOf(segment.get()), FileChannel.open(segment.get(), WRITE));
      }
    }
  }

  private void countVoid(String segment, int position, ByteBuffer unused) {
    if (position == Group.VOID) {
      voidsAhead.merge(segment, 1, Integer::sum);
    }
  }

  /** Writes even what seems to be there, since a failed sync leaves it in memory alone. */
  private void apply(String segment, int position, ByteBuffer bytes) throws IOException {
    if (position == Group.VOID) {
      voidsAhead.merge(segment, -1, Integer::sum);
      return;
    }
    FileChannel file = newest.get(segment);
    // A file that ends before the entry was restored or damaged. It stays short, with no gap.
    if (voidsAhead.getOrDefault(segment, 0) == 0 && file != null && position <= file.size()) {
      Utils.writeFully(file.position(position), bytes);
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
