package dev.pmesh.weaver.files;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import dev.pmesh.weaver.runtime.Internals;
import java.io.FileDescriptor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Asks Linux about an open file by its descriptor. The JDK can only ask by a path, and one through
 * /proc takes longer than the write that it is asked for.
 */
final class Inode {
  static final int UNKNOWN = -1;

  private static final int AT_EMPTY_PATH = 0x1000;
  private static final int TYPE_AND_LINKS = 0x5;
  private static final int TYPE = 0xF000;
  private static final int REGULAR = 0x8000;

  // Of struct statx, which is alike on all processors. An empty path follows it.
  private static final int LINKS = 16;
  private static final int MODE = 28;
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
  }
}
