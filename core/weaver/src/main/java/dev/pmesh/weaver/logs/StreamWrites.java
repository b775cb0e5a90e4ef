package dev.pmesh.weaver.logs;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.enforcer.internal.deadlines.KernelTimer;
import dev.pmesh.weaver.runtime.Internals;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Writes to a {@link FileOutputStream}, which nothing can abort once it blocks. So a pipe, terminal
 * or socket is waited for with no timer set, and then given no more than it is sure to take.
 */
public final class StreamWrites {
  /** PIPE_BUF: what Linux takes without blocking once it has said that there is room. */
  private static final int PIECE_BYTES = 4096;

  private static final int SEEK_CUR = 1;
  private static final int POLLOUT = 4;

  /** Between the wait and the write, nobody else in this process may take the room. */
  private static final Lock ROOM = new ReentrantLock();

  private StreamWrites() {}

  /** Says whether all was written. If not, the hand-over has an obstacle. */
  public static boolean write(FileOutputStream out, ByteBuffer bytes, HandOver handOver)
      throws IOException {
    int number = KernelTimer.AVAILABLE ? Internals.number(out.getFD()) : -1;
    boolean waits = number >= 0 && Libc.lseek(number, 0, SEEK_CUR) < 0;
    boolean allowed = true;
    while (allowed && bytes.hasRemaining()) {
      if (!waits) {
        allowed = writePiece(out, bytes, bytes.remaining(), handOver);
      } else if (hasRoom(number, -1)) {
        ROOM.lock();
        try {
          allowed = !hasRoom(number, 0) || writePiece(out, bytes, PIECE_BYTES, handOver);
        } finally {
          ROOM.unlock();
        }
      }
    }
    return allowed;
  }

  private static boolean writePiece(
      FileOutputStream out, ByteBuffer bytes, int most, HandOver handOver) throws IOException {
    if (!handOver.wake()) {
      return false;
    }
    int length = Math.min(most, bytes.remaining());
    try (Pass checked = Pass.withoutData()) {
      Internals.write(out, bytes.array(), bytes.arrayOffset() + bytes.position(), length);
    } finally {
      handOver.rest();
    }
    bytes.position(bytes.position() + length);
    return true;
  }

  /** An error on the file counts as room, so that the write reports it. */
  private static boolean hasRoom(int number, int millis) {
    ByteBuffer pollfd = ByteBuffer.allocate(8).order(ByteOrder.nativeOrder());
    return Libc.poll(pollfd.putInt(number).putShort((short) POLLOUT).array(), 1, millis) > 0;
  }

  private static final class Libc {
    static {
      Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    static native long lseek(int file, long offset, int whence);

    static native int poll(byte[] files, long count, int millis);
  }
}
