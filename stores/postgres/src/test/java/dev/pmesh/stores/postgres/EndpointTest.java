package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndpointTest {
  private static final Identity STORE = new Identity(Role.STORE, "db");

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFailedHandshakeIsRepeatedOnlyIfARenewalMetIt(int renewals, @TempDir Path dir)
      throws Exception {
    Authority authority = Authority.open(dir.resolve("ca"));
    Credentials own = authority.issue(STORE, dir.resolve("db"));
    Files.setLastModifiedTime(own.certFile(), FileTime.fromMillis(0));
    CompletableFuture<Integer> handshakes;

    try (ServerSocket server = new ServerSocket(0, 5, InetAddresses.forString("127.0.0.1"))) {
      IntConsumer renew =
          number -> {
            if (number < renewals) {
              authority.issue(STORE, own.dir());
            }
          };
      handshakes = CompletableFuture.supplyAsync(() -> hangUpOnAll(server, renew));
      var endpoint = new Endpoint(HostAndPort.fromParts("127.0.0.1", server.getLocalPort()), own);
      assertThatThrownBy(endpoint::connect).isInstanceOf(SQLException.class);
    }

    assertThat(handshakes.join()).isEqualTo(renewals + 1);
  }

  private static int hangUpOnAll(ServerSocket server, IntConsumer meanwhile) {
    for (int callers = 0; ; callers++) {
      try (Socket caller = server.accept()) {
        meanwhile.accept(callers);
      } catch (IOException closed) {
        return callers;
      }
    }
  }
}
