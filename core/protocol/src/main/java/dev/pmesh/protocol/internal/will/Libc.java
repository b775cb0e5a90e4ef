package dev.pmesh.protocol.internal.will;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;

/**
 * Java's own file locks would not do: a process loses them when any of its code closes the same
 * file. The agent would also take these writes for the service's.
 */
final class Libc {
  static final int READ = 02000000; // O_RDONLY | O_CLOEXEC
  static final int CREATE = READ | 01 | 0100 | 0200; // O_WRONLY | O_CREAT | O_EXCL
  static final int TRY_SHARED = 1 | 4; // LOCK_SH | LOCK_NB
  static final int TRY_EXCLUSIVE = 2 | 4; // LOCK_EX | LOCK_NB

  static {
    Native.register(Libc.class, NativeLibrary.getProcess());
  }

  private Libc() {}

  static native int geteuid();

  static native int mkdir(String path, int mode);

  static native int open(String path, int flags, int mode);

  static native int flock(int file, int operation);

  static native long read(int file, byte[] bytes, long count);

  static native long write(int file, byte[] bytes, long count);

  static native int rename(String from, String to);

  static native int unlink(String path);

  static native int close(int file);
}
