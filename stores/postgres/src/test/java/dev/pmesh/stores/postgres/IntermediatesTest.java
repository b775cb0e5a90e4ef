package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.stores.Ports;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revocations among authorities that a store's ca.pem does not list. */
class IntermediatesTest {
  @TempDir Path dir;

  @Test
  void aKeeperConfirmsARevocationOnlyOnceItsOwnIssuerHasSignedIt() throws Exception {
    Authority root = ListsInForceTest.unconstrained(dir.resolve("root"));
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
