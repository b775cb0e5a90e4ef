package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import io.grpc.Deadline;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** How an enforcer looks for control nodes while it can reach none. */
class RediscoveryTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aNodeThatRefusesConnectionsIsDownForEveryClientOfTheProcessUntilItListens()
      throws IOException {
    var credentials =
        Authority.open(dir.resolve("ca")).issue(new Identity(Role.SERVICE, "a"), dir.resolve("a"));
    int port = Ports.free();
    String address = "127.0.0.1:" + port;
    try (Channels one = new Channels(credentials);
        Channels other = new Channels(credentials)) {
      assertThat(other.isDown(address)).isFalse();
      Deadline deadline = Deadline.after(1, TimeUnit.MINUTES);
      one.missed(address, catchThrowable(() -> Directories.discover(one.to(address), deadline)));
      assertThat(other.isDown(address)).isTrue();

      try (var node = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        node.setSoTimeout((int) Plane.LONG.toMillis());
        try (Socket knock = node.accept()) {
          assertThat(knock.getInputStream().read()).as("a knock starts no handshake").isEqualTo(-1);
        }
        await().atMost(Plane.LONG).until(() -> !other.isDown(address));
      }
    }
  }

  @Test
  void anEnforcerFindsACellThatWasAddedAfterAllItsWardensHadDied() throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(3))) {
      plane.admin.apply(TIGHT);
      List<String> first = plane.addCell("first");
      new CellRetirement(plane.admin, "cell0", "first").run(step -> {});
      Enforcer gateway = plane.enforcer("gateway");
      first.forEach(warden -> plane.node(warden).kill());
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.REFUSED);

      plane.addCell("second");
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.ALLOWED);
    }
  }
}
