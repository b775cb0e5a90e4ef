package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  private static final int MORE_THAN_A_SOCKET_HOLDS = 64 << 20;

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
      PowerCut.dropAllThatArrives(dead);
      toDead.setSoTimeout(60_000);
      toDead.getOutputStream().write(1);
      assertThatThrownBy(() -> toDead.getInputStream().read()).isInstanceOf(SocketException.class);

      busy.getInputStream().skipNBytes(MORE_THAN_A_SOCKET_HOLDS);
      assertThat(large.get()).isTrue();
    }
  }
}
