package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import dev.pmesh.cli.control.AdminCommandsTest;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.cluster.Shape;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import io.grpc.StatusRuntimeException;
import java.io.DataInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** An operator's key is stolen. It opens control nodes, brokers and databases. */
class RevocationTest extends WholeSite {
  @Test
  void aStolenKeyIsShutOutEverywhereOnceTheCommandReturnsAndItsNamesakeIsNot() throws Exception {
    up(1, 1);
    apply("matchmaking");
    ClusterFolder folder = cluster.folder();
    Credentials honest = folder.credentials(Role.OPERATOR);
    Credentials stolen = folder.authority().issue(honest.identity(), dir.resolve("stolen"));
    List<Place> copies = cluster.places(Kind.DATABASE);
    List<Place> brokers = cluster.places(Kind.BROKER);
    Stream.concat(copies.stream(), brokers.stream())
        .parallel()
        .forEach(store -> awaitWitnessed(List.of(store)));
    List<SSLSocket> open = new ArrayList<>();
    for (Place broker : brokers) {
      open.add(connect(broker, stolen));
      ask(Iterables.getLast(open));
    }
    List<Connection> sessions = new ArrayList<>();
    for (Place copy : copies) {
      eventually(() -> sessions.add(logIn(copy, stolen)));
    }
    String file = stolen.certFile().toString();

    cluster.child(brokers.get(0)).pause();
    eventually(
        () ->
            assertThat(pmesh(3, "control", "revoke", file, "--timeout=2"))
                .endsWith("confirmed by kafka/queue0/" + brokers.get(0).address() + "\n"));
    cluster.child(brokers.get(0)).resume();
    assertThat(pmesh(0, "control", "revoke", file))
        .contains(stolen.certificate().getSerialNumber().toString(16) + " is shut out: admin");

    for (Connection session : sessions) {
      assertThat(session.isValid(0)).isFalse();
    }
    for (Place copy : copies) {
      assertThatThrownBy(() -> logIn(copy, stolen)).isInstanceOf(SQLException.class);
      eventually(() -> logIn(copy, honest).close());
    }
    for (SSLSocket broker : open) {
      assertThatThrownBy(() -> ask(broker)).isInstanceOf(IOException.class);
    }
    for (Place broker : brokers) {
      assertThatThrownBy(() -> ask(connect(broker, stolen))).isInstanceOf(IOException.class);
      eventually(() -> ask(connect(broker, honest)));
    }
    try (var thief = new AdminClient(stolen, folder.controlAddresses(), Duration.ofSeconds(1));
        var operator = new AdminClient(honest, folder.controlAddresses())) {
      assertThatThrownBy(thief::version).isInstanceOf(StatusRuntimeException.class);
      assertThat(operator.version()).isOne();
    }
    apply("");
    assertThat(admin.version()).isEqualTo(2);
  }

  @Test
  void aDatabaseWithNoKeeperShutsAStolenKeyOutToo() throws Exception {
    up(Shape.local(3, 1, 0, 1, false));
    apply("matchmaking");
    Credentials honest = cluster.folder().credentials(Role.OPERATOR);
    Credentials stolen =
        cluster.folder().authority().issue(honest.identity(), dir.resolve("stolen"));
    Place server = Iterables.getOnlyElement(cluster.places(Kind.DATABASE));
    try (Connection session = logIn(server, stolen)) {
      Place away = Iterables.getLast(cluster.places(Kind.CONTROL));
      kill(List.of(away));
      String file = stolen.certFile().toString();
      eventually(
          () ->
              assertThat(pmesh(3, "control", "revoke", file, "--timeout=5"))
                  .endsWith("confirmed by " + away.name() + "\n"));
      assertThat(session.isValid(0)).isFalse();
    }
    assertThatThrownBy(() -> logIn(server, stolen)).isInstanceOf(SQLException.class);
    logIn(server, honest).close();
    pmesh(
        0,
        "control",
        "revoke",
        "--without",
        Iterables.getLast(cluster.places(Kind.CONTROL)).name());

    cluster.database(server).backup(dir.resolve("backup"));
    kill(cluster.places());
    cluster.close();
    MoreFiles.deleteRecursively(
        cluster.folder().nodeDir(server), RecursiveDeleteOption.ALLOW_INSECURE);
    cluster.database(server).restore(dir.resolve("backup"));
    cluster = new Cluster(cluster.folder().topology(), 0, cluster.folder());
    cluster.start();
    assertThatThrownBy(() -> logIn(server, stolen)).isInstanceOf(SQLException.class);
    logIn(server, honest).close();
  }

  @Test
  void aDatabaseConfirmsNothingUntilARootThatMayHaveIntermediatesHasAnAdminsWord()
      throws Exception {
    AdminCommandsTest.writeUnconstrainedRoot(
        new ClusterFolder(dir.resolve("cluster")).authorityDir());
    up(Shape.local(3, 1, 0, 1, false));
    Credentials honest = cluster.folder().credentials(Role.OPERATOR);
    Credentials stolen =
        cluster.folder().authority().issue(honest.identity(), dir.resolve("stolen"));
    Place server = Iterables.getOnlyElement(cluster.places(Kind.DATABASE));
    String file = stolen.certFile().toString();

    assertThat(pmesh(3, "control", "revoke", file))
        .contains("not yet confirmed by " + server.name());
    assertThat(cluster.folder().nodeDir(server).resolve("conf/revoked.conf")).isEmptyFile();
    logIn(server, honest).close();

    pmesh(0, "control", "revoke", file, "--intermediates-listed");
    assertThatThrownBy(() -> logIn(server, stolen)).isInstanceOf(SQLException.class);
    logIn(server, honest).close();
  }

  private static SSLSocket connect(Place node, Credentials as) throws IOException {
    HostAndPort address = HostAndPort.fromString(node.address());
    var socket =
        (SSLSocket)
            as.sslContext(peer -> true)
                .getSocketFactory()
                .createSocket(address.getHost(), address.getPort());
    socket.startHandshake();
    return socket;
  }

  /** Asks a broker for its API's versions, and throws unless it answers. */
  private static void ask(SSLSocket broker) throws IOException {
    broker.getOutputStream().write(new byte[] {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, -1, -1});
    DataInputStream in = new DataInputStream(broker.getInputStream());
    in.skipNBytes(in.readInt());
  }

  private static Connection logIn(Place copy, Credentials as) throws SQLException {
    var source = Postgres.dataSource(List.of(copy.address()), as);
    source.setTargetServerType("any");
    return source.getConnection();
  }
}
