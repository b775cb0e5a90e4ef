package dev.pmesh.local.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.local.Ports;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revocations among authorities that a store's ca.pem does not list. */
class IntermediatesTest {
  @TempDir Path dir;

  @Test
  void aKeeperConfirmsARevocationOnlyOnceItsOwnIssuerHasSignedIt() throws Exception {
    Authority root = Authority.open(dir.resolve("root"));
    Authority issuing = Authority.open(dir.resolve("issuing"));
    RevokedClients database = database(root);
    Revocations earlier = issuing.endorse(root.endorse(revoking(issuing, 1)));
    database.shutOut(earlier);

    Revocations later = root.endorse(RevocationLists.union(earlier, revoking(issuing, 2)));
    assertThatThrownBy(() -> database.shutOut(later))
        .hasMessageContaining(RevocationLists.name(issuing.name()));
    database.shutOut(issuing.endorse(later));
  }

  @Test
  void aStoresWordProvesOnlyWhatATrustedAuthorityHasSigned() {
    Authority root = Authority.open(dir.resolve("root"));
    Authority stranger = Authority.open(dir.resolve("stranger"));
    Revocations signed = root.endorse(revoking(root, 1));
    Revocations claimed =
        RevocationLists.union(
            RevocationLists.union(signed, revoking(root, 2)),
            stranger.endorse(revoking(stranger, 3)));
    var trusted = List.of(database(root).node().credentials().trustManager().getAcceptedIssuers());
    assertThat(RevocationLists.proved(claimed, trusted)).isEqualTo(signed);
  }

  /** With a list in force, PostgreSQL refuses every client of an intermediate that has none. */
  @Test
  void theFirstListOfARootThatMayHaveIntermediatesNeedsAnAdminsWord() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("company"));
    KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Principal name = new X500Principal("CN=company");
    Instant now = Instant.now();
    var draft =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(now.minus(Duration.ofDays(1))),
                Date.from(now.plus(Duration.ofDays(900))),
                name,
                pair.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate());
    OwnAuthorityTest.write(
        folder.resolve("ca.pem"), "CERTIFICATE", draft.build(signer).getEncoded());
    OwnAuthorityTest.write(
        folder.resolve("ca-key.pem"), "PRIVATE KEY", pair.getPrivate().getEncoded());
    Authority root = Authority.open(folder);

    assertThat(root.mayLockOutIntermediates(revoking(root, 1))).isTrue();
    assertThat(root.mayLockOutIntermediates(root.endorse(revoking(root, 1)))).isFalse();
    assertThat(Authority.open(dir.resolve("own")).mayLockOutIntermediates(revoking(root, 1)))
        .isFalse();
  }

  private RevokedClients database(Authority root) {
    Credentials store = root.issue(new Identity(Role.STORE, "db"), dir.resolve("store"));
    return new RevokedClients(
        PostgresNode.of("db", dir.resolve("db"), "127.0.0.1", Ports.free(), store));
  }

  private static Revocations revoking(Authority issuer, long serial) {
    return Revocations.newBuilder()
        .addCertificates(RevocationLists.entry(issuer.name(), BigInteger.valueOf(serial)))
        .build();
  }
}
