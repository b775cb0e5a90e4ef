package dev.pmesh.weaver.files;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import dev.pmesh.weaver.runtime.Internals;
import java.io.FileDescriptor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Asks Linux about an open file by its descriptor. The JDK can only ask by a path, and one through
 * /proc takes longer than the write that it is asked for.
 */
final class Inode {
  static final int UNKNOWN = -1;

  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int AT_FDCWD = -100;
  private static final int BASICS = 0x7FF;
  private static final int LOCK_SH = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int LOCK_UN = 8;
  private static final int EWOULDBLOCK = 11;
  private static final long PATIENCE_NANOS = 5_000_000_000L;
  private static final int TYPE_AND_LINKS = 0x5;
  private static final int TYPE = 0xF000;
  private static final int REGULAR = 0x8000;

  // Of struct statx, which is alike on all processors. An empty path follows it.
  private static final int LINKS = 16;
  private static final int MODE = 28;
  private static final int SIZE = 40;
  private static final int MODIFIED = 112;
  private static final int BYTES = 256;

  private static final ThreadLocal<Inode> OWN = ThreadLocal.withInitial(Inode::new);

  private final ByteBuffer answer =
      ByteBuffer.allocateDirect(BYTES + 1).order(ByteOrder.nativeOrder());
  private final long address = Pointer.nativeValue(Native.getDirectBufferPointer(answer));

  private Inode() {}

  /** The number of names of a regular file, 0 for any other, or {@link #UNKNOWN}. */
  static int names(FileDescriptor open) {
    return StoredLabel.isAvailable() && Libc.FOUND ? OWN.get().ask(open) : UNKNOWN;
  }

  /** A regular file's size and time of change, no bytes if it has none, or null if unknown. */
  static byte @Nullable [] version(FileDescriptor open) {
    Inode own = StoredLabel.isAvailable() && Libc.FOUND ? OWN.get() : null;
    return own == null
        ? null
        : own.version(
            Libc.statx(
                Internals.number(open), own.address + BYTES, AT_EMPTY_PATH, BASICS, own.address));
  }

  static byte @Nullable [] version(String path) {
    Inode own = StoredLabel.isAvailable() && Libc.FOUND ? OWN.get() : null;
    return own == null
        ? null
        : own.version(Libc.statx(AT_FDCWD, StoredLabel.bytesOf(path), 0, BASICS, own.address));
  }

  /** A regular file's first bytes, with its position left alone. Null for any other file. */
  static byte @Nullable [] head(FileDescriptor open, int most) {
    Inode own = StoredLabel.isAvailable() && Libc.FOUND ? OWN.get() : null;
    int file = Internals.number(open);
    if (own == null
        || Libc.statx(file, own.address + BYTES, AT_EMPTY_PATH, BASICS, own.address) != 0
        || (own.answer.getShort(MODE) & TYPE) != REGULAR) {
      return null;
    }
    // The files under /proc have no size, and to read one may use it up.
    long count = own.answer.getLong(SIZE) == 0 ? 0 : Libc.pread(file, own.address, most, 0);
    if (count < 0) {
      return null;
    }
    byte[] head = new byte[(int) count];
    own.answer.get(0, head);
    return head;
  }

  private byte @Nullable [] version(int result) {
    if (result != 0) {
      return null;
    }
    long size = (answer.getShort(MODE) & TYPE) == REGULAR ? answer.getLong(SIZE) : 0;
    return size == 0
        ? new byte[0]
        : ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(size)
            .putLong(answer.getLong(MODIFIED))
            .putInt(answer.getInt(MODIFIED + Long.BYTES))
            .array();
  }

  /**
   * Takes the file's own lock, which Java's locks leave alone. It gives up on a holder that may be
   * paused.
   */
  static void lock(FileDescriptor open, boolean shared) {
    long end = System.nanoTime() + PATIENCE_NANOS;
    while (StoredLabel.isAvailable()
        && Libc.FOUND
        && Libc.flock(Internals.number(open), (shared ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0
        && Native.getLastError() == EWOULDBLOCK
        && System.nanoTime() - end < 0) {
      int unused = Libc.usleep(100);
    }
  }

  static void unlock(FileDescriptor open) {
    if (StoredLabel.isAvailable() && Libc.FOUND) {
      int unused = Libc.flock(Internals.number(open), LOCK_UN);
    }
  }

  private int ask(FileDescriptor open) {
    if (Libc.statx(Internals.number(open), address + BYTES, AT_EMPTY_PATH, TYPE_AND_LINKS, address)
        != 0) {
      return UNKNOWN;
    }
    return (answer.getShort(MODE) & TYPE) == REGULAR ? answer.getInt(LINKS) : 0;
  }

  private static final class Libc {
    static final boolean FOUND = register();

    private static boolean register() {
      try {
        Native.register(Libc.class, Platform.C_LIBRARY_NAME);
        return true;
      } catch (UnsatisfiedLinkError olderLibrary) {
        return false;
      }
    }

    static native int statx(int file, long path, int flags, int wanted, long answer);

    static native long pread(int file, long into, long count, long offset);

    static native int flock(int file, int operation);

    static native int usleep(int micros);

    static native int statx(int folder, byte[] path, int flags, int wanted, long answer);
  }
}
