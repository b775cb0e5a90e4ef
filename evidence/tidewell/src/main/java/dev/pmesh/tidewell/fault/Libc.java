package dev.pmesh.tidewell.fault;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Pointer;

/** The few calls to Linux that faults need and Java lacks. */
public interface Libc extends Library {
  int O_RDONLY = 0;
  int O_RDWR_CLOEXEC = 2 | 0x80000;

  static Libc load() {
    return Native.load("c", Libc.class);
  }

  int open(String path, int flags) throws LastErrorException;

  int ioctl(int descriptor, NativeLong request, Object... arguments) throws LastErrorException;

  NativeLong read(int descriptor, Pointer buffer, NativeLong length);

  NativeLong write(int descriptor, byte[] buffer, NativeLong length);

  int close(int descriptor);

  int kill(int process, int signal);
}
