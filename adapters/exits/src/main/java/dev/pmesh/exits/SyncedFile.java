package dev.pmesh.exits;

import dev.pmesh.enforcer.exits.Pass;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One opening of a sink's file. Writers that wait for the disk at the same time share a sync. */
final class SyncedFile implements Closeable {
  private static final int KIND_BITS = 0xF000;
  private static final int PIPE = 0x1000;

  private final FileChannel channel;
  private final boolean pipe;

  /** Null unless the file is on a disk. Not the channel, which any writer's interrupt closes. */
  private final @Nullable FileOutputStream disk;

  private final AtomicLong requested = new AtomicLong();
  private long synced;
  private @Nullable IOException failure;

  SyncedFile(Path path) throws IOException {
    try (Pass opening = Pass.withoutData()) {
      boolean isNew = Files.notExists(path);
      channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      try {
        boolean unix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
        if (unix && isNew) {
          try (FileChannel folder = FileChannel.open(path.toRealPath().getParent())) {
            folder.force(true);
          }
        }
        pipe = unix && ((Integer) Files.getAttribute(path, "unix:mode") & KIND_BITS) == PIPE;
        disk = Files.isRegularFile(path) ? new FileOutputStream(path.toFile(), true) : null;
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    }
  }

  FileChannel channel() {
    return channel;
  }

  boolean isPipe() {
    return pipe;
  }

  /** Stands for all that has been written by now. */
  long mark() {
    return requested.incrementAndGet();
  }

  /** Returns once all before the mark is on the disk, with the file's label. */
  synchronized void sync(long mark) throws IOException {
    if (disk == null || synced >= mark) {
      return;
    }
    // Linux drops the pages that it could not write, and the next sync would succeed.
    if (failure != null) {
      throw new IOException("an earlier sync failed", failure);
    }
    long covered = requested.get();
    try {
      disk.getFD().sync();
    } catch (IOException e) {
      failure = e;
      throw e;
    }
    synced = covered;
  }

  @Override
  public synchronized void close() throws IOException {
    try (disk) {
      channel.close();
      sync(mark());
      synced = Long.MAX_VALUE;
    }
  }
}
