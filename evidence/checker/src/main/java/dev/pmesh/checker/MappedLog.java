package dev.pmesh.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Appends frames to a file through a moving memory map. An append makes no system call, and is the
 * operating system's as soon as it returns, so killing the process loses nothing.
 */
final class MappedLog {
  private static final int WINDOW_BYTES = 1 << 20;

  private final Path file;
  private final CRC32C crc = new CRC32C();
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;

  MappedLog(Path file) {
    this.file = file;
  }

  void append(byte[] body, int length) {
    if (window.remaining() < Entry.FRAME_BYTES + length) {
      windowStart += window.position();
      window = map();
    }
    crc.reset();
    crc.update(body, 0, length);
    window.putShort((short) length);
    // With the length stored first, a reader knows how far a torn frame can reach.
    VarHandle.storeStoreFence();
    window.putInt((int) crc.getValue()).put(body, 0, length);
  }

  /** An interrupt closes a channel, and must cost neither the entry nor the caller's interrupt. */
  private ByteBuffer map() {
    boolean interrupted = false;
    try {
      while (true) {
        try (var channel =
            FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
          return channel.map(FileChannel.MapMode.READ_WRITE, windowStart, WINDOW_BYTES);
        } catch (ClosedByInterruptException e) {
          interrupted |= Thread.interrupted();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
