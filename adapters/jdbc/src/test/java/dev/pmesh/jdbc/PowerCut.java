package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jna.Library;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import dev.pmesh.jdbc.internal.store.SilentPeers;
import java.net.Socket;

/** Makes a socket as silent as that of a machine without power. */
public final class PowerCut {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final short BPF_RETURN = 6;

  interface Libc extends Library {
    int setsockopt(int descriptor, int level, int name, Pointer value, int length);
  }

  private PowerCut() {}

  /** With a filter on the test's own socket, which needs no privilege. */
  public static void dropAllThatArrives(Socket socket) {
    Libc libc = Native.load(Platform.C_LIBRARY_NAME, Libc.class);
    int descriptor = SilentPeers.descriptor(socket);
    int size = 2 * Native.POINTER_SIZE;
    try (Memory returnNothing = new Memory(8);
        Memory program = new Memory(size)) {
      returnNothing.clear();
      returnNothing.setShort(0, BPF_RETURN);
      program.setShort(0, (short) 1);
      program.setPointer(Native.POINTER_SIZE, returnNothing);
      assertThat(libc.setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, program, size)).isZero();
    }
  }
}
