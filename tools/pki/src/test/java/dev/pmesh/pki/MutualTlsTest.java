package dev.pmesh.pki;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
  private static final Identity RANKER = new Identity(Role.SERVICE, "ranker");
  private static final Identity ADS = new Identity(Role.SERVICE, "ad_picker, OU=admin");

  @TempDir Path dir;

  @Test
  void eachSideLearnsWhoTheOtherIs() throws Exception {
    assertThat(callerSeenBy(issue("ca", RANKER), issue("ca", ADS), RANKER)).isEqualTo(ADS);
  }

  @Test
  void aServerWithAnotherNameIsRejected() {
    assertThatThrownBy(() -> callerSeenBy(issue("ca", ADS), issue("ca", RANKER), RANKER))
        .hasMessageContaining("not expected here");
  }

  @Test
  void anotherAuthorityIsRejected() {
    assertThatThrownBy(() -> callerSeenBy(issue("other", RANKER), issue("ca", ADS), RANKER))
        .hasMessageContaining("PKIX");
  }

  @Test
  void replacedFilesAreUsedWithoutReloading() {
    Credentials running = issue("ca", RANKER);
    var before = running.keyManager().getCertificateChain("self")[0];
    issue("ca", RANKER);
    await().until(() -> !running.keyManager().getCertificateChain("self")[0].equals(before));
  }

  @Test
  void aHandshakeKeepsTheKeyAndTheChainThatItChoseThroughARenewal() {
    var keys = issue("ca", RANKER).keyManager();
    String alias = keys.chooseServerAlias("EC", null, null);
    var chain = keys.getCertificateChain(alias);
    var key = keys.getPrivateKey(alias);
    issue("ca", RANKER);
    await().until(() -> !keys.chooseServerAlias("EC", null, null).equals(alias));

    assertThat(keys.getCertificateChain(alias)).isEqualTo(chain);
    assertThat(keys.getPrivateKey(alias)).isEqualTo(key);
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsNamed() throws IOException {
    Credentials first = issue("ca", RANKER);
    byte[] earlier = Files.readAllBytes(first.certFile());
    issue("ca", RANKER);
    Files.write(first.certFile(), earlier);

    assertThatThrownBy(() -> Credentials.load(first.dir()))
        .hasMessageContaining("key.pem is not the key of");
  }

  @Test
  void aMissingFileIsNamed() {
    assertThatThrownBy(() -> Credentials.load(dir)).hasMessageContaining("ca.pem is missing");
  }

  private Credentials issue(String authority, Identity identity) {
    return Authority.open(dir.resolve(authority)).issue(identity, dir.resolve(identity.name()));
  }

  private static Identity callerSeenBy(Credentials server, Credentials client, Identity expected)
      throws IOException, InterruptedException, ExecutionException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var listeners = server.sslContext(peer -> true).getServerSocketFactory();
    var sockets = client.sslContext(expected::equals).getSocketFactory();
    try (var listener = (SSLServerSocket) listeners.createServerSocket(0, 1, loopback);
        var socket = (SSLSocket) sockets.createSocket(loopback, listener.getLocalPort())) {
      listener.setNeedClientAuth(true);
      FutureTask<Identity> seen =
          new FutureTask<>(
              () -> {
                try (var accepted = (SSLSocket) listener.accept()) {
                  return Identity.of(accepted.getSession());
                }
              });
      new Thread(seen).start();
      socket.startHandshake();
      return seen.get();
    }
  }
}
