package dev.pmesh.audit.store;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * A log or an index, which is packed once it is finished and then has a {@code z} after its name.
 * The original goes last, so wherever it is still there, it counts. Reads may run beside the
 * packing.
 */
final class SegmentFile implements Disk.File {
  private static final String PACKED = "z";

  private final Disk disk;
  private final String name;
  private final ReadWriteLock replacing = new ReentrantReadWriteLock();
  private volatile Disk.File file;
  private volatile @Nullable PackedFile packed;

  /** {@code existing} are the names on the disk. */
  SegmentFile(Disk disk, String name, Set<String> existing) throws IOException {
    this.disk = disk;
    this.name = name;
    boolean onlyPacked = !existing.contains(name) && existing.contains(name + PACKED);
    file = disk.open(onlyPacked ? name + PACKED : name);
    packed = onlyPacked ? new PackedFile(file) : null;
  }

  static boolean exists(String name, Set<String> existing) {
    return existing.contains(name) || existing.contains(name + PACKED);
  }

  static void delete(Disk disk, String name) throws IOException {
    disk.delete(name + PACKED);
    disk.delete(name);
  }

  boolean isPacked() {
    return packed != null;
  }

  /** Larger blocks pack better, and cost a lone read more. */
  void pack(int blockBytes) throws IOException {
    if (packed != null) {
      return;
    }
    Disk.File target = disk.open(name + PACKED);
    PackedFile copy;
    try {
      PackedFile.write(file, target, blockBytes);
      requireSame(new PackedFile(target), blockBytes);
      copy = new PackedFile(target);
    } catch (IOException e) {
      target.close();
      disk.delete(name + PACKED);
      throw e;
    }
    replace(target, copy);
    disk.delete(name);
  }

  private void requireSame(PackedFile copy, int blockBytes) throws IOException {
    for (long at = 0; at < file.size(); at += blockBytes) {
      if (!copy.read(at, blockBytes).equals(file.read(at, blockBytes))) {
        throw new IOException(name + PACKED + " does not read back");
      }
    }
  }

  private void replace(Disk.File next, @Nullable PackedFile reader) throws IOException {
    replacing.writeLock().lock();
    try (Disk.File old = file) {
      file = next;
      packed = reader;
    } finally {
      replacing.writeLock().unlock();
    }
  }

  private interface Reading<T> {
    T from(@Nullable PackedFile packed) throws IOException;
  }

  private <T> T steadily(Reading<T> reading) throws IOException {
    replacing.readLock().lock();
    try {
      return reading.from(packed);
    } finally {
      replacing.readLock().unlock();
    }
  }

  long bytesOnDisk() throws IOException {
    return steadily(unused -> file.size());
  }

  @Override
  public long size() throws IOException {
    return steadily(reader -> reader == null ? file.size() : reader.size());
  }

  @Override
  public ByteBuffer read(long position, int length) throws IOException {
    return steadily(
        reader -> reader == null ? file.read(position, length) : reader.read(position, length));
  }

  @Override
  public void write(long position, ByteBuffer bytes) throws IOException {
    Preconditions.checkState(packed == null, "%s is packed", name);
    file.write(position, bytes);
  }

  /** A packed file can only be emptied, to be written anew. */
  @Override
  public void truncate(long size) throws IOException {
    if (packed != null) {
      Preconditions.checkState(size == 0, "%s is packed", name);
      replace(disk.open(name), null);
    }
    file.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
