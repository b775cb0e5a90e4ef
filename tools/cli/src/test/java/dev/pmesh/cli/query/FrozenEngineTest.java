package dev.pmesh.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cli.Main;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The fence at a query node in a process of its own, with a real control plane and database. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class FrozenEngineTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final int SSL_REQUEST = 80877103;

  /** So that the fence ends as early as it can. */
  private static final Shape NO_RESERVES = Shape.local(3, 1, 0, 0, false).withLeases(5000, 0);

  private static final String POLICY =
      """
      purposes: [analytics]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        query: {kind: service, carrier: true}
        members: {kind: table, carrier: true}
        analyst: {kind: sink, purposes: [analytics]}
      sources:
        members: [religion]
      """;

  /** Far more than the sockets' buffers hold. */
  private static final String QUERY =
      "SELECT repeat(faith, 200) FROM members, generate_series(1, 500000) n";

  @Test
  void aNodeStoppedInAHandOverDoesNotWakeAfterTheFence(@TempDir Path dir) throws Exception {
    ClusterFolder folder = new ClusterFolder(dir.resolve("cluster"));
    try (Cluster cluster = new Cluster(Topology.of(NO_RESERVES), 0, folder)) {
      cluster.start();
      cluster.awaitReady();
      Credentials store = folder.credentials(new Identity(Role.STORE, "db"));
      PostgresNode warehouse = PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), store);
      warehouse.create();
      try (Child database = warehouse.start();
          Connection operator = warehouse.admin();
          Statement sql = operator.createStatement();
          AdminClient admin =
              new AdminClient(folder.credentials(Role.ADMIN), folder.controlAddresses())) {
        admin.apply(POLICY.formatted("analytics"));
        sql.execute("CREATE TABLE public.members AS SELECT 'quaker'::text AS faith");
        Enrolment.enrol(operator, "warehouse");
        Roles.follow(operator, Policy.EMPTY.next(POLICY.formatted("analytics")));

        int port = Ports.free();
        List<String> args =
            List.of(
                "query",
                "serve",
                "--cluster=" + dir.resolve("cluster"),
                "--warehouse=" + warehouse.address(),
                "--listen=127.0.0.1:" + port);
        try (Child engine = Child.start(Jvm.launch("query", dir, 256, Main.class.getName(), args));
            Socket client = ask(port, folder.credentials(new Identity(Role.PLAIN, "analyst")))) {
          assertThat(new String(client.getInputStream().readNBytes(10_000), UTF_8))
              .contains("quaker");
          await().atMost(PATIENCE).until(() -> hasStoppedFetching(sql));
          engine.pause();
          admin.apply(POLICY.formatted(""));
          engine.resume();

          await().atMost(PATIENCE).until(() -> !engine.alive());
          assertThat(engine.exitCode()).as("killed by the kernel").isEqualTo(128 + 9);
        }
      }
    }
  }

  private static boolean hasStoppedFetching(Statement sql) throws SQLException {
    try (ResultSet idle =
        sql.executeQuery(
            "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction'"
                + " AND state_change < clock_timestamp() - interval '5 s'")) {
      return idle.next();
    }
  }

  /** Sends the query by hand, since a driver would go on to read its whole result. */
  private static Socket ask(int port, Credentials credentials) throws IOException {
    Socket tcp =
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .until(() -> new Socket(InetAddress.getLoopbackAddress(), port), Objects::nonNull);
    send(tcp, SSL_REQUEST, "");
    assertThat(tcp.getInputStream().read()).isEqualTo('S');
    Socket tls =
        credentials
            .sslContext(peer -> true)
            .getSocketFactory()
            .createSocket(tcp, "127.0.0.1", port, true);
    send(tls, 3 << 16, "user\0analyst\0\0");
    DataOutputStream out = new DataOutputStream(tls.getOutputStream());
    out.writeByte('Q');
    out.writeInt(Integer.BYTES + QUERY.length() + 1);
    out.writeBytes(QUERY + "\0");
    return tls;
  }

  private static void send(Socket socket, int code, String rest) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(2 * Integer.BYTES + rest.length());
    out.writeInt(code);
    out.writeBytes(rest);
  }
}
