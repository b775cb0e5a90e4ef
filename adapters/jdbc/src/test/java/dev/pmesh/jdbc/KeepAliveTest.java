package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.internal.store.StoreSocketFactory;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class KeepAliveTest {
  @Test
  void theDriversSocketsGiveUpOnASilentPeerWithinTenSeconds() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (TestMesh mesh = TestMesh.start(Site.POLICY);
        ServerSocket peer = new ServerSocket(0, 1, loopback);
        Socket plain = new Socket(loopback, peer.getLocalPort())) {
      String keys = mesh.credentials(Role.SERVICE, "app").dir().toString();
      new StoreSocketFactory(keys).createSocket(plain, "db", peer.getLocalPort(), true);
      int probing =
          plain.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
              * plain.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT);
      assertThat(plain.getOption(ExtendedSocketOptions.TCP_KEEPIDLE) + probing).isEqualTo(10);
    }
  }
}
