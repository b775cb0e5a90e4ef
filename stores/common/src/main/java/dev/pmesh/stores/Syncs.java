package dev.pmesh.stores;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Puts many files on disk, and no others. Each sync flushes the disk's cache, and those that wait
 * together share a flush, so it makes many at once.
 */
public final class Syncs {
  private static final int AT_ONCE = 64;

  private Syncs() {}

  /** A folder and all that is in it, also behind links. */
  public static void tree(Path root) throws IOException {
    try (Stream<Path> all =
        Files.find(
            root,
            Integer.MAX_VALUE,
            (path, found) -> found.isRegularFile() || found.isDirectory(),
            FileVisitOption.FOLLOW_LINKS)) {
      each(all.toList());
    }
  }

  public static void each(Collection<Path> paths) throws IOException {
    Queue<Path> left = new ConcurrentLinkedQueue<>(paths);
    Callable<Boolean> worker =
        () -> {
          for (Path path = left.poll(); path != null; path = left.poll()) {
            try (FileChannel file = FileChannel.open(path)) {
              file.force(true);
            } catch (NoSuchFileException deleted) {
              // Nothing of it is left to lose.
            }
          }
          return true;
        };
    ExecutorService pool = Executors.newFixedThreadPool(AT_ONCE);
    try {
      List<Future<Boolean>> workers =
          Stream.generate(() -> pool.submit(worker))
              .limit(Math.min(AT_ONCE, paths.size()))
              .toList();
      for (Future<Boolean> one : workers) {
        Futures.getChecked(one, IOException.class);
      }
    } finally {
      pool.shutdownNow();
    }
  }
}
