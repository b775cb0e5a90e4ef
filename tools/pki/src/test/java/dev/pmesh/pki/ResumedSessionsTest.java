package dev.pmesh.pki;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that keeps its sessions, as stock TLS libraries do, gains nothing by them. */
class ResumedSessionsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path dir;
  private Credentials own;
  private Credentials peer;
  private SSLContext stock;

  @BeforeEach
  void issue() throws GeneralSecurityException {
    Authority authority = Authority.open(dir.resolve("ca"));
    own = authority.issue(new Identity(Role.SERVICE, "own"), dir.resolve("own"));
    peer = authority.issue(new Identity(Role.SERVICE, "peer"), dir.resolve("peer"));
    stock = SSLContext.getInstance("TLS");
    stock.init(new KeyManager[] {peer.keyManager()}, new TrustManager[] {resuming()}, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void aServerOfTheJdkTurnsAwayAClientWhoseAuthorityWasRemoved(String protocol) throws IOException {
    try (SSLServerSocket server = greeter(own.sslContext(anyone -> true))) {
      assertOnlyUntilRemoval(stock, server.getLocalPort(), protocol);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void aGrpcServerDoesToo(String protocol) throws IOException {
    Server server = GrpcTls.server(new InetSocketAddress(LOOPBACK, 0), own).build().start();
    try {
      assertOnlyUntilRemoval(stock, server.getPort(), protocol);
    } finally {
      server.shutdownNow();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void aClientLeavesAServerWhoseAuthorityWasRemoved(String protocol) throws IOException {
    try (SSLServerSocket server = greeter(stock)) {
      assertOnlyUntilRemoval(own.sslContext(anyone -> true), server.getLocalPort(), protocol);
    }
  }

  private void assertOnlyUntilRemoval(SSLContext client, int port, String protocol)
      throws IOException {
    assertThat(isGreeted(client, port, protocol)).isTrue();
    assertThat(isGreeted(client, port, protocol)).isTrue();
    Authority.open(dir.resolve("other"));
    Files.move(dir.resolve("other/ca.pem"), own.caFile(), StandardCopyOption.ATOMIC_MOVE);
    X509Certificate[] chain = peer.keyManager().getCertificateChain("self");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !chain[0].getIssuerX500Principal().equals(trusted()));
    assertThat(isGreeted(client, port, protocol)).isFalse();
  }

  private Object trusted() {
    return own.trustManager().getAcceptedIssuers()[0].getSubjectX500Principal();
  }

  /** An HTTP/2 server speaks first, too. */
  private static boolean isGreeted(SSLContext client, int port, String protocol) {
    try (var socket = (SSLSocket) client.getSocketFactory().createSocket(LOOPBACK, port)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setProtocols(new String[] {protocol});
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(60_000);
      return socket.getInputStream().readNBytes(2).length == 2;
    } catch (IOException refused) {
      return false;
    }
  }

  private static SSLServerSocket greeter(SSLContext context) throws IOException {
    var server =
        (SSLServerSocket) context.getServerSocketFactory().createServerSocket(0, 5, LOOPBACK);
    server.setNeedClientAuth(true);
    new Thread(
            () -> {
              while (!server.isClosed()) {
                try (Socket accepted = server.accept()) {
                  // Keeping a value with a session has the JDK send another ticket.
                  var unused = Identity.of(((SSLSocket) accepted).getSession());
                  accepted.getOutputStream().write(1);
                  accepted.getOutputStream().write(2);
                  accepted.getInputStream().readAllBytes();
                } catch (IOException | IllegalArgumentException refusedOrClosed) {
                  // The client reports it.
                }
              }
            })
        .start();
    return server;
  }

  /** Checks chains as the mesh does, but never sees a session. */
  private X509TrustManager resuming() {
    X509TrustManager chains = peer.trustManager();
    return new X509TrustManager() {
      @Override
      public void checkClientTrusted(X509Certificate[] chain, String type)
          throws CertificateException {
        chains.checkClientTrusted(chain, type);
      }

      @Override
      public void checkServerTrusted(X509Certificate[] chain, String type)
          throws CertificateException {
        chains.checkServerTrusted(chain, type);
      }

      @Override
      public X509Certificate[] getAcceptedIssuers() {
        return chains.getAcceptedIssuers();
      }
    };
  }
}
