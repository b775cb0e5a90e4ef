package dev.pmesh.stores.kafka.commit;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The journal's two files, in {@code journal/} beside Kafka's logs. While one fills, the segments
 * behind the other are synced in the background, which frees it. One thread at a time may write.
 */
final class JournalFiles implements Closeable {
  /** A file grows to this many times its size while the other is not free. Then writes wait. */
  private static final int OVERRUN = 4;

  private final long fileBytes;
  private JournalFile current;
  private JournalFile other;
  private CompletableFuture<Void> otherFree = CompletableFuture.completedFuture(null);

  /** Replays what the last process left, and starts empty. */
  JournalFiles(Path logs, long fileBytes, Disk disk) throws IOException {
    this.fileBytes = fileBytes;
    Path folder = Files.createDirectories(logs.resolveSibling("journal"));
    List<JournalFile> files =
        Stream.of(
                new JournalFile(folder.resolve("a"), disk),
                new JournalFile(folder.resolve("b"), disk))
            .sorted(Comparator.comparingLong(JournalFile::turn))
            .toList();
    Replay.into(logs, files, disk);
    current = files.get(0);
    other = files.get(1);
    // The earlier goes first. Alone, it would lack the entries that void some of its own.
    current.recycle(other.turn() + 1);
    other.recycle(current.turn() + 1);
    disk.sync(folder);
    disk.sync(folder.resolve(".."));
  }

  /** Makes the group durable, and leaves it empty. */
  void write(Group group) throws IOException {
    if (current.size() >= fileBytes * (otherFree.isDone() ? 1 : OVERRUN)) {
      swap();
    }
    group.moveTo(current);
  }

  private void swap() {
    otherFree.join();
    JournalFile full = current;
    current = other;
    other = full;
    long nextTurn = current.turn() + 1;
    otherFree =
        CompletableFuture.runAsync(
            () -> {
              try {
                full.recycle(nextTurn);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            task -> new Thread(task, "journal-recycle").start());
  }

  /** Leaves both files empty, so that the partitions' folders are complete by themselves. */
  @Override
  public void close() throws IOException {
    swap();
    otherFree.join();
    current.close();
    other.close();
  }
}
