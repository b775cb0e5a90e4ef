package dev.pmesh.stores.kafka.commit;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * Writes the journal back into the partitions, before anything reads them. Bytes go where they
 * were, so doing it twice is harmless. Kafka then rebuilds the indexes, as after any crash.
 */
final class Replay {
  private static final int SYNCS_AT_ONCE = 32;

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
      replay.syncAll(logs, disk);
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

  /** Side by side, so that the file system shares its commits among them. */
  private void syncAll(Path logs, Disk disk) throws IOException {
    ExecutorService threads = Executors.newFixedThreadPool(SYNCS_AT_ONCE);
    try {
      List<Future<?>> syncs = new ArrayList<>();
      newest.forEach(
          (name, file) ->
              syncs.add(
                  threads.submit(
                      () -> {
                        disk.force(logs.resolve(name), file, true);
                        return file;
                      })));
      for (Future<?> sync : syncs) {
        Futures.getChecked(sync, IOException.class);
      }
    } finally {
      threads.shutdown();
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
