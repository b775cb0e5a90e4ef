package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A list of revoked certificates on real servers, and on the connections between them. */
class ListsInForceTest {
  private static final Duration LONG = Duration.ofMinutes(2);

  private final Path dir;
  private final Authority authority;

  ListsInForceTest(@TempDir Path dir) {
    this.dir = dir;
    authority = Authority.open(dir.resolve("ca"));
  }

  @Test
  void noListIsConfirmedWhileTheServerCannotReloadItsKey() throws Exception {
    PostgresNode node = node("db");
    HostAndPort address = HostAndPort.fromString(node.address());
    Credentials stolen = issue(Role.OPERATOR, "thief");
    node.create();
    try (Child server = node.start()) {
      Path key = node.dir().resolve("conf/key.pem");
      Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-rw-rw-"));
      Revocations all = revoking(stolen);
      assertThatThrownBy(() -> new RevokedClients(node).shutOut(all))
          .hasMessageContaining("keeps its former list");
      assertThat(new Endpoint(address, stolen).answers()).isTrue();

      Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
      new RevokedClients(node).shutOut(all);
      assertThat(new Endpoint(address, stolen).answers()).isFalse();
      assertThat(new Endpoint(address, issue(Role.OPERATOR, "ops")).answers()).isTrue();
    }
  }

  @Test
  void aServerWhoseFolderHasMovedStartsWithItsList() throws Exception {
    PostgresNode before = node("db");
    Credentials stolen = issue(Role.OPERATOR, "thief");
    before.create();
    new RevokedClients(before).shutOut(revoking(stolen));

    Files.move(before.dir(), dir.resolve("data-moved"));
    PostgresNode moved = node("moved");
    try (Child server = moved.start()) {
      assertThat(new Endpoint(HostAndPort.fromString(moved.address()), stolen).answers()).isFalse();
    }
  }

  @Test
  void aStandbyNeitherFollowsNorCopiesNorAsksAServerWhoseCertificateIsRevoked() throws Exception {
    PostgresNode primary = node("db-a");
    PostgresNode standby = node("db-b");
    primary.create();
    try (Child first = primary.start()) {
      standby.cloneFrom(primary.address());
      Revocations anothers = revoking(issue(Role.OPERATOR, "thief"));
      obey(standby, anothers);
      try (Child second = standby.start()) {
        await().atMost(LONG).until(() -> isFollowed(primary));
        assertThat(standby.reaches(primary.address())).isTrue();
      }

      obey(
          standby,
          authority.endorse(RevocationLists.union(anothers, revoking(primary.credentials()))));
      try (Child second = standby.start()) {
        await()
            .atMost(LONG)
            .until(
                () ->
                    Files.readString(second.launch().log()).contains("certificate verify failed"));
      }
      assertThat(standby.reaches(primary.address())).isFalse();
      assertThatThrownBy(() -> standby.cloneFrom(primary.address()))
          .isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void twoAuthoritiesOfOneNameEachHaveTheirOwnList() throws Exception {
    Authority old = namesake("old");
    Authority renewed = namesake("renewed");
    Credentials store = old.issue(new Identity(Role.STORE, "db"), dir.resolve("db"));
    Files.write(
        store.caFile(),
        Files.readAllBytes(dir.resolve("renewed/ca.pem")),
        StandardOpenOption.APPEND);
    Credentials stolen = old.issue(new Identity(Role.OPERATOR, "thief"), dir.resolve("thief"));
    Revocations first = old.endorse(RevocationLists.of(stolen.certificate()));
    PostgresNode node =
        PostgresNode.of("db", dir.resolve("data"), "127.0.0.1", Ports.free(), store);
    HostAndPort address = HostAndPort.fromString(node.address());
    node.create();
    try (Child server = node.start()) {
      new RevokedClients(node).shutOut(renewed.endorse(first));

      assertThat(new Endpoint(address, stolen).answers()).isFalse();
      for (Authority issuer : List.of(old, renewed)) {
        Path folder = Files.createTempDirectory(dir, "ops");
        Files.copy(store.caFile(), folder.resolve("ca.pem"));
        Credentials honest = issuer.issue(new Identity(Role.OPERATOR, "ops"), folder);
        assertThat(new Endpoint(address, honest).answers()).isTrue();
      }
    }
  }

  @Test
  void theShortListOfAnIntermediatesFormerKeyIsNotLeftInForce() throws Exception {
    Authority old = namesake("old");
    Authority renewed = namesake("renewed");
    RevokedClients server = new RevokedClients(node("db"));
    Path loaded = server.node().dir().resolve("conf").resolve(RevokedClients.FOR_LIBPQ);
    Revocations both = renewed.endorse(old.endorse(revoking(issue(Role.OPERATOR, "thief"))));
    server.shutOut(both);
    assertThat(Files.readAllLines(loaded)).filteredOn(line -> line.contains("BEGIN")).hasSize(3);

    Credentials stolen = old.issue(new Identity(Role.OPERATOR, "eve"), dir.resolve("eve"));
    Revocations later =
        renewed.endorse(RevocationLists.union(both, RevocationLists.of(stolen.certificate())));
    server.shutOut(later);
    assertThat(Files.readAllLines(loaded)).filteredOn(line -> line.contains("BEGIN")).hasSize(2);
    server.shutOut(old.endorse(later));
    assertThat(Files.readAllLines(loaded)).filteredOn(line -> line.contains("BEGIN")).hasSize(3);
  }

  @Test
  void aLostAuthorityThatIsNoLongerTrustedHoldsUpNoLaterRevocation() throws Exception {
    Authority lost = Authority.open(dir.resolve("lost"));
    Identity thief = new Identity(Role.OPERATOR, "eve");
    Credentials signedFor = lost.issue(thief, dir.resolve("first"));
    Credentials unsigned = lost.issue(thief, dir.resolve("second"));
    Credentials stolen = issue(Role.OPERATOR, "thief");
    Revocations earlier =
        RevocationLists.union(
            lost.endorse(RevocationLists.of(signedFor.certificate())),
            RevocationLists.of(unsigned.certificate()));
    Revocations all = RevocationLists.union(earlier, revoking(stolen));
    PostgresNode node = node("db");
    HostAndPort address = HostAndPort.fromString(node.address());
    node.create();
    try (Child server = node.start()) {
      new RevokedClients(node).shutOut(all);
      assertThat(new Endpoint(address, stolen).answers()).isFalse();
      assertThat(new Endpoint(address, issue(Role.OPERATOR, "ops")).answers()).isTrue();
    }
    // Its short list would admit the second certificate, were it trusted again.
    Path loaded = node.dir().resolve("conf").resolve(RevokedClients.FOR_LIBPQ);
    assertThat(Files.readAllLines(loaded)).filteredOn(line -> line.contains("BEGIN")).hasSize(1);

    Credentials store = lost.issue(new Identity(Role.STORE, "old"), dir.resolve("old"));
    PostgresNode trusting =
        PostgresNode.of("old", dir.resolve("data-old"), "127.0.0.1", Ports.free(), store);
    assertThatThrownBy(() -> new RevokedClients(trusting).shutOut(all))
        .hasMessageContaining(RevocationLists.name(lost.name()));
  }

  private Authority namesake(String folder) throws IOException {
    return unconstrained(dir.resolve(folder));
  }

  /** An authority that may have intermediates. All have one name. */
  static Authority unconstrained(Path home) throws IOException {
    Files.createDirectory(home);
    Programs.run(
        List.of(
            "sh",
            "-c",
            "cd \"$0\" && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
                + " -subj /CN=one -keyout ca-key.pem -out ca.pem",
            home.toString()));
    return Authority.open(home);
  }

  private static void obey(PostgresNode node, Revocations all) throws IOException {
    Revoked.obey(all);
    new RevokedClients(node).shutOut(all);
  }

  private static boolean isFollowed(PostgresNode primary) throws SQLException {
    try (Connection admin = primary.admin();
        Statement sql = admin.createStatement()) {
      return sql.executeQuery("SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'").next();
    }
  }

  private Revocations revoking(Credentials stolen) {
    return authority.endorse(RevocationLists.of(stolen.certificate()));
  }

  private PostgresNode node(String name) {
    return PostgresNode.of(
        name, dir.resolve("data-" + name), "127.0.0.1", Ports.free(), issue(Role.STORE, name));
  }

  private Credentials issue(Role role, String name) {
    return authority.issue(new Identity(role, name), dir.resolve(name));
  }
}
