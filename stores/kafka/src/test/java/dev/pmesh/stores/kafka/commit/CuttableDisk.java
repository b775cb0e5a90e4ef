package dev.pmesh.stores.kafka.commit;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Remembers what each file held at its last sync, which is all that a power cut must leave. */
final class CuttableDisk implements Disk {
  final AtomicInteger journalSyncs = new AtomicInteger();

  /** The journal's syncs wait for this, and fail if it does. */
  volatile CompletableFuture<Void> turning = CompletableFuture.completedFuture(null);

  private final Map<Object, byte[]> synced = new HashMap<>();

  @Override
  public void force(Path file, FileChannel channel, boolean metadata) throws IOException {
    if (isJournal(file)) {
      journalSyncs.incrementAndGet();
      if (turning.handle((done, error) -> error != null).join()) {
        throw new IOException("No space left on device");
      }
    }
    try {
      remember(file);
    } catch (NoSuchFileException moved) {
      // A real sync of an open file succeeds all the same. This one keeps nothing more.
    }
  }

  synchronized void remember(Path file) throws IOException {
    if (!Files.isDirectory(file)) {
      synced.put(identity(file), Files.readAllBytes(file));
    }
  }

  /**
   * Copies a node's folder as a cut could leave it: each file as synced, or partly written back.
   */
  synchronized void cut(Path node, Path copy, SplittableRandom random) throws IOException {
    try (Stream<Path> files = Files.walk(node)) {
      for (Path file : files.filter(CuttableDisk::matters).toList()) {
        byte[] left = synced.getOrDefault(identity(file), new byte[0]);
        if (random.nextInt(3) == 0) {
          byte[] now = Files.readAllBytes(file);
          int written = random.nextInt(now.length + 1) / 512 * 512;
          left = Arrays.copyOf(left, Math.max(left.length, written));
          System.arraycopy(now, 0, left, 0, written);
        }
        Path target = copy.resolve(node.relativize(file));
        Files.createDirectories(target.getParent());
        Files.write(target, left);
      }
    }
  }

  private static boolean matters(Path file) {
    return isJournal(file) || file.toString().endsWith(".log");
  }

  private static boolean isJournal(Path file) {
    return file.getParent().endsWith("journal") && Files.isRegularFile(file);
  }

  /** Survives a rename, and tells a new file from an earlier one of the same name. */
  private static Object identity(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }
}
