package dev.pmesh.audit;

import dev.pmesh.audit.store.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/** A disk that can fill up, fail a sync, decay and lose power. */
public final class MemoryDisk implements Disk {
  private final Map<String, MemoryFile> files = new ConcurrentSkipListMap<>();
  public volatile boolean full;
  public volatile boolean failSync;
  public volatile boolean nearlyFull;

  /** What a new process finds after a power cut: the synced bytes, and some junk after them. */
  public MemoryDisk afterPowerLoss(RandomGenerator random) {
    MemoryDisk next = new MemoryDisk();
    files.forEach((name, file) -> next.open(name).survive(file, random));
    return next;
  }

  public void flip(String name, int position) {
    files.get(name).flip(position);
  }

  /** Reads that touch this byte fail from now on. */
  public void makeUnreadable(String name, int position) {
    files.get(name).unreadable = position;
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public MemoryFile open(String name) {
    return files.computeIfAbsent(name, key -> new MemoryFile());
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public boolean hasRoom() {
    return !nearlyFull;
  }

  public final class MemoryFile implements File {
    private byte[] bytes = {};
    private byte[] synced = {};
    private volatile int unreadable = -1;

    private void survive(MemoryFile old, RandomGenerator random) {
      synchronized (old) {
        int unsynced = Math.max(0, old.bytes.length - old.synced.length);
        int kept = random.nextInt(unsynced + 1);
        bytes = Arrays.copyOf(old.synced, old.synced.length + random.nextInt(kept, unsynced + 1));
        if (kept > 0) {
          System.arraycopy(old.bytes, old.synced.length, bytes, old.synced.length, kept);
        }
        // Of what was written over synced bytes, any part may have reached the disk.
        for (int at = 0; at < Math.min(old.bytes.length, old.synced.length); at++) {
          if (old.bytes[at] != old.synced[at] && random.nextInt(20) > 0) {
            bytes[at] = old.bytes[at];
          }
        }
        synced = bytes.clone();
      }
    }

    private synchronized void flip(int position) {
      bytes[position] ^= 0x10;
      synced = bytes.clone();
    }

    @Override
    public synchronized long size() {
      return bytes.length;
    }

    @Override
    public synchronized ByteBuffer read(long position, int length) throws IOException {
      if (position <= unreadable && unreadable < position + length) {
        throw new IOException("Input/output error");
      }
      int from = (int) Math.min(position, bytes.length);
      return ByteBuffer.wrap(
          Arrays.copyOfRange(bytes, from, Math.min(from + length, bytes.length)));
    }

    @Override
    public synchronized void write(long position, ByteBuffer source) throws IOException {
      int length = full ? source.remaining() / 2 : source.remaining();
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length, (int) position + length));
      source.get(bytes, (int) position, length);
      if (full) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public synchronized void truncate(long size) throws IOException {
      if (failSync) {
        throw new IOException("Input/output error");
      }
      bytes = Arrays.copyOf(bytes, (int) Math.min(size, bytes.length));
    }

    @Override
    public synchronized void sync() throws IOException {
      if (failSync) {
        throw new IOException("Input/output error");
      }
      synced = bytes.clone();
    }

    @Override
    public void close() {}
  }
}
