package dev.pmesh.audit.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A folder on this machine. Its users must not be interrupted, which would close the files. */
public final class LocalDisk implements Disk {
  private static final long MAX_RESERVE_BYTES = 256 << 20;

  /** The reserve is far more than can be written meanwhile. */
  private static final long BETWEEN_LOOKS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Path dir;
  private final long reserveBytes;
  private volatile long roomyUntilNanos = System.nanoTime();

  /** Creates the folder if need be. */
  public LocalDisk(Path dir) throws IOException {
    this.dir = dir.toAbsolutePath();
    Path existing = this.dir;
    while (!Files.exists(existing)) {
      existing = existing.resolve("..").normalize();
    }
    Files.createDirectories(this.dir);
    for (Path parent = this.dir.getParent();
        parent != null && parent.startsWith(existing);
        parent = parent.getParent()) {
      sync(parent);
    }
    reserveBytes = Math.min(MAX_RESERVE_BYTES, this.dir.toFile().getTotalSpace() / 20);
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public File open(String name) throws IOException {
    Path path = dir.resolve(name);
    FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      if (channel.size() == 0) {
        sync(dir);
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return new LocalFile(channel);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(dir.resolve(name));
  }

  @Override
  public boolean hasRoom() {
    long now = System.nanoTime();
    if (now - roomyUntilNanos >= 0 && dir.toFile().getUsableSpace() > reserveBytes) {
      roomyUntilNanos = now + BETWEEN_LOOKS_NANOS;
    }
    return now - roomyUntilNanos < 0;
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private record LocalFile(FileChannel channel) implements File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public ByteBuffer read(long position, int length) throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      for (int read = 0; bytes.hasRemaining() && read >= 0; ) {
        read = channel.read(bytes, position + bytes.position());
      }
      return bytes.flip();
    }

    @Override
    public void write(long position, ByteBuffer bytes) throws IOException {
      for (long at = position; bytes.hasRemaining(); ) {
        at += channel.write(bytes, at);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
