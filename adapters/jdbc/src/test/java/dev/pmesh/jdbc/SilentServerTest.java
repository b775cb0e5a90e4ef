package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.jna.Library;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import dev.pmesh.jdbc.internal.store.SilentPeers;
import dev.pmesh.jdbc.internal.store.StoreSocketFactory;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The driver's sockets give up on a server that answers nothing, and not on one that is busy. */
class SilentServerTest {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final short BPF_RETURN = 6;
  private static final int MORE_THAN_A_SOCKET_HOLDS = 64 << 20;

  interface Libc extends Library {
    int setsockopt(int descriptor, int level, int name, Pointer value, int length);
  }

  @Test
  void statementSentIntoSilenceFailsWhileALargeOneWaitsForItsReader() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (TestMesh mesh = TestMesh.start(Site.POLICY);
        ServerSocket listener = new ServerSocket(0, 2, loopback);
        Socket toBusy = new Socket(loopback, listener.getLocalPort());
        Socket busy = listener.accept();
        Socket toDead = new Socket(loopback, listener.getLocalPort());
        Socket dead = listener.accept()) {
      StoreSocketFactory factory =
          new StoreSocketFactory(mesh.credentials(Role.SERVICE, "app").dir().toString());
      factory.createSocket(toBusy, "db", listener.getLocalPort(), false);
      FutureTask<Boolean> large =
          new FutureTask<>(
              () -> {
                toBusy.getOutputStream().write(new byte[MORE_THAN_A_SOCKET_HOLDS]);
                return true;
              });
      new Thread(large).start();
      Site.patiently().until(() -> busy.getInputStream().available() > 0);

      factory.createSocket(toDead, "db", listener.getLocalPort(), false);
      dropAllThatArrives(dead);
      toDead.setSoTimeout(60_000);
      toDead.getOutputStream().write(1);
      assertThatThrownBy(() -> toDead.getInputStream().read()).isInstanceOf(SocketException.class);

      busy.getInputStream().skipNBytes(MORE_THAN_A_SOCKET_HOLDS);
      assertThat(large.get()).isTrue();
    }
  }

  /** With a filter on the test's own socket, which needs no privilege. */
  private static void dropAllThatArrives(Socket socket) {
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
