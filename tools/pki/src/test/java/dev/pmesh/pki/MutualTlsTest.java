package dev.pmesh.pki;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  void aRenewalThatWasCutShortLeavesTheOldPairOrTheNew() throws IOException {
    Credentials folder = issue("ca", RANKER);
    byte[] oldKey = Files.readAllBytes(folder.keyFile());
    byte[] oldCertificate = Files.readAllBytes(folder.certFile());
    // A folder in the way stops the renewal between the key and the certificate.
    Files.delete(folder.certFile());
    Files.createDirectory(folder.certFile());
    assertThatThrownBy(() -> issue("ca", RANKER)).hasMessageContaining("cannot write");
    Files.delete(folder.certFile());
    Files.write(folder.certFile(), oldCertificate);
    byte[] newKey = Files.readAllBytes(folder.keyFile());

    Files.write(folder.keyFile(), oldKey);
    assertThat(Credentials.load(folder.dir()).certFile()).hasBinaryContent(oldCertificate);
    Files.write(folder.keyFile(), newKey);
    assertThat(Files.readAllBytes(Credentials.load(folder.dir()).certFile()))
        .isNotEqualTo(oldCertificate);
  }

  @Test
  void processesThatFirstNeedCredentialsTogetherShareOnePair() throws Exception {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            MutualTlsTest.class.getName(),
            dir.toString());
    List<Process> all = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      all.add(new ProcessBuilder(command).redirectError(Redirect.DISCARD).start());
    }
    for (Process process : all) {
      assertThat(process.inputReader().readLine()).isEqualTo("ready");
    }
    for (Process process : all) {
      process.getOutputStream().close();
    }
    Set<String> serials = new HashSet<>();
    for (Process process : all) {
      serials.add(process.inputReader().readLine());
      assertThat(process.waitFor()).isZero();
    }
    assertThat(serials).containsExactly(serial(Credentials.load(dir.resolve("ranker"))));
  }

  /** One of those processes. It begins when its input ends. */
  public static void main(String[] args) throws IOException {
    System.out.println("ready");
    System.in.readAllBytes();
    Authority authority = Authority.open(Path.of(args[0], "ca"));
    System.out.println(serial(authority.keepIssued(RANKER, Path.of(args[0], "ranker"))));
  }

  private static String serial(Credentials credentials) {
    return credentials.keyManager().getCertificateChain("self")[0].getSerialNumber().toString();
  }

  @Test
  void aChangeOfAuthorityTurnsAwayAStolenKeysNextConnection() throws Exception {
    Credentials stolen = Authority.open(dir.resolve("ca")).issue(ADS, dir.resolve("stolen"));
    Credentials server = issue("ca", RANKER);
    assertThat(callerSeenBy(server, stolen, RANKER)).isEqualTo(ADS);

    issue("next", RANKER);
    Credentials renewed = issue("next", ADS);
    // The thief trusts any server.
    Files.write(stolen.caFile(), Files.readAllBytes(renewed.caFile()), StandardOpenOption.APPEND);
    Credentials thief = Credentials.load(stolen.dir());
    await().ignoreExceptions().until(() -> callerSeenBy(server, renewed, RANKER).equals(ADS));
    assertThatThrownBy(() -> callerSeenBy(server, thief, RANKER))
        .isInstanceOfAny(ExecutionException.class, IOException.class);
    assertThatThrownBy(
            () ->
                server
                    .trustManager()
                    .checkClientTrusted(thief.keyManager().getCertificateChain("self"), "EC"))
        .hasMessageContaining("PKIX");
  }

  @Test
  void issuedCertificatesPassStrictVerification() throws Exception {
    issue("ca", RANKER);
    for (String purpose : List.of("sslclient", "sslserver")) {
      openssl("verify -x509_strict -purpose " + purpose + " -CAfile ca/ca.pem ranker/cert.pem");
    }
  }

  @Test
  void secretsWorkAsKubernetesMountsAndRenewsThem() throws Exception {
    Credentials ads = issue("ca", ADS);
    String request = "-subj /O=Tidewell/OU=service/CN=ranker";
    Credentials mounted = Credentials.load(mount("ecparam -genkey -name prime256v1", request));
    assertThat(callerSeenBy(mounted, ads, RANKER)).isEqualTo(ADS);

    mount("genrsa -traditional", request);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> mounted.keyManager().getPrivateKey("").getAlgorithm().equals("RSA"));
    assertThat(callerSeenBy(ads, mounted, ADS)).isEqualTo(RANKER);
  }

  @Test
  void aSpiffeIdIsAnIdentityThatKeepsNamespacesApart() throws Exception {
    Credentials ranker = issue("ca", RANKER);

    assertThat(callerSeenBy(ranker, spiffe("pmesh/auditor/ada"), RANKER))
        .isEqualTo(new Identity(Role.AUDITOR, "ada"));
    Identity pod = new Identity(Role.SERVICE, "ads.test");
    assertThat(callerSeenBy(spiffe("ns/test/sa/ads"), ranker, pod)).isEqualTo(RANKER);
    assertThatThrownBy(() -> spiffe("admin/ada")).hasMessageContaining("/pmesh/ROLE/NAME");
  }

  private Credentials spiffe(String path) throws Exception {
    String request = "-subj / -addext subjectAltName=critical,URI:spiffe://example.org/" + path;
    return Credentials.load(mount("ecparam -genkey -name secp384r1", request));
  }

  /** As the kubelet does it: links through one link, which a renewal replaces. */
  private Path mount(String makeKey, String request) throws Exception {
    Path volume = Files.createDirectories(dir.resolve("secret"));
    Path files = Files.createTempDirectory(volume, "..");
    openssl(makeKey + " -out tls.key");
    openssl("req -new -key tls.key -out request " + request);
    openssl(
        "x509 -req -in request -copy_extensions copy -CA ca/ca.pem -CAkey ca/ca-key.pem -out tls.crt");
    Files.copy(dir.resolve("ca/ca.pem"), dir.resolve("ca.crt"));
    for (String name : List.of("ca.crt", "tls.crt", "tls.key")) {
      Files.move(dir.resolve(name), files.resolve(name));
      if (!Files.isSymbolicLink(volume.resolve(name))) {
        Files.createSymbolicLink(volume.resolve(name), Path.of("..data", name));
      }
    }
    Path next = Files.createSymbolicLink(volume.resolve("..data_tmp"), files.getFileName());
    Files.move(next, volume.resolve("..data"), StandardCopyOption.ATOMIC_MOVE);
    return volume;
  }

  private void openssl(String arguments) throws Exception {
    Process run =
        new ProcessBuilder(("openssl " + arguments).split(" ", -1))
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .start();
    String said = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(run.waitFor()).as(said).isZero();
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
