package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import io.grpc.util.CertificateUtils;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGProperty;
import org.postgresql.ds.PGSimpleDataSource;

/** Certificates as a company's own tools write them. */
class OwnAuthorityTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path dir;
  private Authority authority;
  private int issued;

  @BeforeEach
  void found() {
    authority = Authority.open(dir.resolve("ca"));
  }

  @Test
  void aDatabaseTakesAMountedSecretWithRsaKeysAndSubjectsWithOtherFieldsInAnyOrder()
      throws Exception {
    Credentials store = Credentials.load(asASecret(issue("O=Tidewell,OU=store,CN=db,C=NO", DAY)));
    PostgresNode node = PostgresNode.of("db", dir.resolve("db"), "127.0.0.1", Ports.free(), store);
    node.create();
    try (Child server = Child.start(node.launch())) {
      Endpoint endpoint = new Endpoint(HostAndPort.fromString(node.address()), store);
      server.await("taking connections", Duration.ofMinutes(1), endpoint::answers);
      try (Connection admin = node.admin();
          Statement sql = admin.createStatement()) {
        sql.execute("CREATE ROLE \"service:ads\" LOGIN");
      }
      assertThat(logsIn(node, "CN=ads,OU=service,O=Tidewell\\, Inc.", "service:ads")).isTrue();
      assertThat(logsIn(node, "OU=service,L=Oslo,CN=ads", "service:ads")).isTrue();
      assertThat(logsIn(node, "CN=other,OU=service,O=ads", "service:ads")).isFalse();
      assertThat(logsIn(node, "CN=ads,OU=service,O=x\\,OU=operator", "postgres")).isFalse();
      assertThat(logsIn(node, "CN=ads,OU=service,OU=operator", "postgres")).isFalse();
    }
  }

  @Test
  void anExpiredCertificateIsNamedAndItsAuthorityRenewsOnlyThat() throws Exception {
    Identity ads = new Identity(Role.SERVICE, "ads");
    Path expired = issue("CN=ads,OU=service", Duration.ofMinutes(-1));
    assertThatThrownBy(() -> Credentials.load(expired)).hasMessageContaining("cert.pem expired at");
    assertThatThrownBy(() -> Authority.open(dir.resolve("other")).keepIssued(ads, expired))
        .hasMessageContaining("expired at");
    assertThat(authority.keepIssued(ads, expired).identity()).isEqualTo(ads);

    Path valid = issue("CN=ads,OU=service", DAY);
    byte[] before = Files.readAllBytes(valid.resolve("cert.pem"));
    assertThat(authority.keepIssued(ads, valid).certFile()).hasBinaryContent(before);
  }

  /** With cert-manager's names, its PKCS#1, and Kubernetes' default mode. */
  private static Path asASecret(Path folder) throws Exception {
    byte[] key = Credentials.load(folder).keyManager().getPrivateKey("").getEncoded();
    Path file = Files.move(folder.resolve("key.pem"), folder.resolve("tls.key"));
    write(file, "RSA PRIVATE KEY", PrivateKeyInfo.getInstance(key).getPrivateKey().getOctets());
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    Files.move(folder.resolve("cert.pem"), folder.resolve("tls.crt"));
    Files.move(folder.resolve("ca.pem"), folder.resolve("ca.crt"));
    return folder;
  }

  private boolean logsIn(PostgresNode node, String subject, String user) throws Exception {
    Path keys = issue(subject, DAY);
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + node.address() + "/pmesh?sslmode=require");
    source.setSslCert(keys.resolve("cert.pem").toString());
    source.setSslKey(keys.resolve("key.pem").toString());
    source.setProperty(PGProperty.PEM_KEY_ALGORITHM, "RSA");
    try (Connection connection = source.getConnection(user, null)) {
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("28000");
      return false;
    }
  }

  private Path issue(String subject, Duration left) throws Exception {
    Path folder = Files.createDirectory(dir.resolve("keys" + ++issued));
    Path ca = Files.copy(dir.resolve("ca/ca.pem"), folder.resolve("ca.pem"));
    KeyPair pair = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    try (InputStream certificate = Files.newInputStream(ca);
        InputStream key = Files.newInputStream(dir.resolve("ca/ca-key.pem"))) {
      var draft =
          new JcaX509v3CertificateBuilder(
              CertificateUtils.getX509Certificates(certificate)[0],
              BigInteger.valueOf(issued),
              Date.from(Instant.now().minus(DAY)),
              Date.from(Instant.now().plus(left)),
              new X500Principal(subject),
              pair.getPublic());
      var signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(CertificateUtils.getPrivateKey(key));
      write(folder.resolve("cert.pem"), "CERTIFICATE", draft.build(signer).getEncoded());
    }
    write(folder.resolve("key.pem"), "PRIVATE KEY", pair.getPrivate().getEncoded());
    return folder;
  }

  static void write(Path file, String kind, byte[] der) throws Exception {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    Files.writeString(
        file, "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(kind, body));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }
}
