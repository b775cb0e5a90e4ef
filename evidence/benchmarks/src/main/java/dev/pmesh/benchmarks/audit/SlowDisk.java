package dev.pmesh.benchmarks.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.audit.store.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** A real disk whose every sync takes longer by a fixed time. */
record SlowDisk(Disk disk, Duration delay) implements Disk {
  @Override
  public List<String> list() throws IOException {
    return disk.list();
  }

  @Override
  public File open(String name) throws IOException {
    return new SlowFile(disk.open(name), delay);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public boolean hasRoom() throws IOException {
    return disk.hasRoom();
  }

  private record SlowFile(File file, Duration delay) implements File {
    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public ByteBuffer read(long position, int length) throws IOException {
      return file.read(position, length);
    }

    @Override
    public void write(long position, ByteBuffer bytes) throws IOException {
      file.write(position, bytes);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      Uninterruptibles.sleepUninterruptibly(delay);
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
