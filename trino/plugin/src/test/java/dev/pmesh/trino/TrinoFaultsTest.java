package dev.pmesh.trino;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Maps;
import com.google.common.io.CountingOutputStream;
import dev.pmesh.stock.SeaweedServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The fence and the lake's labels while nodes are frozen and killed, with the lake in S3. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TrinoFaultsTest {
  private static final String POLICY =
      """
      purposes: [product, matchmaking, analytics]
      categories:
        religion: {owner: privacy, allow: [product, matchmaking]}
      destinations:
        trino:    {kind: service, carrier: true}
        etl:      {kind: sink, purposes: [product], stateless: true}
        analyst:  {kind: sink, purposes: [analytics]}
        paging:   {kind: sink, stateless: true, purposes: [matchmaking]}
        stalled:  {kind: sink, stateless: true, purposes: [matchmaking]}
        worker:   {kind: sink, stateless: true, purposes: [matchmaking]}
        frozen:   {kind: sink, stateless: true, purposes: [matchmaking]}
        "lake.*": {kind: table, carrier: true}
      sources:
        etl: []
        lake.dw.members.faith: [religion]
      """;
  private static final String EXPORT =
      "SELECT %s, n, m FROM lake.dw.members CROSS JOIN UNNEST(sequence(1, 1000)) t(n) CROSS JOIN UNNEST(sequence(1, 1000)) u(m)";

  @TempDir static Path dir;
  static SeaweedServer s3;
  static Mesh mesh;

  @BeforeAll
  static void start() throws IOException, SQLException {
    assumeTrue(SeaweedServer.isInstalled(), "SeaweedFS is not installed");
    s3 = new SeaweedServer(dir.resolve("s3"));
    try (var client = Bucket.client(s3)) {
      client.createBucket(bucket -> bucket.bucket("lake"));
    }
    Path storage =
        Files.writeString(
            dir.resolve("storage.properties"),
            """
        s3.endpoint=%s
        s3.path-style-access=true
        s3.region=local
        s3.aws-access-key=%s
        s3.aws-secret-key=%s
        """
                .formatted(s3.endpoint(), SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY));
    mesh = new Mesh(dir, Mesh.SMALL, POLICY);
    mesh.up(0);
    mesh.trinoUp(
        "--workers",
        "2",
        "--heap",
        "1g",
        "--lake",
        "s3://lake/mesh",
        "--storage",
        storage.toString());
    mesh.sql(
        "etl",
        "CREATE SCHEMA dw",
        "CREATE TABLE members AS SELECT id, 'f' || cast(id % 3 AS varchar) faith FROM UNNEST(sequence(1, 100)) t(id)");
  }

  @AfterAll
  static void stop() {
    try (SeaweedServer server = s3;
        Mesh started = mesh) {
      // Either may be null.
    }
  }

  private static void forbid(String client) throws IOException {
    String entry =
        "%-9s {kind: sink, stateless: true, purposes: [matchmaking".formatted(client + ":");
    mesh.change(entry, entry + ", analytics");
  }

  @Test
  void aTighteningStopsOnlyTheQueriesThatItForbids() throws Exception {
    Pages faiths = new Pages(mesh, "paging", EXPORT.formatted("faith"));
    Pages ids = new Pages(mesh, "paging", EXPORT.formatted("id"));
    URI delivered = faiths.untilRows();
    ids.untilRows();

    forbid("paging");

    assertThat(faiths.get(delivered).has("data")).isFalse();
    assertThat(faiths.untilError()).contains("blocked by policy");
    ids.untilRows();
    ids.cancel();
  }

  @Test
  void aClientThatStopsReadingAPageHoldsUpNoFenceAndLosesItsRest() throws Exception {
    Pages pages =
        new Pages(
            mesh,
            "stalled",
            "SELECT transform(sequence(1, 30), i -> rpad(faith, 1000000, faith)) FROM lake.dw.members WHERE id = 1");
    URI large = pages.untilRows();
    try (Socket socket =
        mesh.credentials("stalled").sslContext(anyone -> true).getSocketFactory().createSocket()) {
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(large.getHost(), large.getPort()));
      socket
          .getOutputStream()
          .write(
              "GET %s HTTP/1.1\r\nHost: trino\r\nConnection: close\r\n\r\n"
                  .formatted(large.getPath())
                  .getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(1000), UTF_8)).contains("200 OK");

      forbid("stalled");

      var rest = new CountingOutputStream(OutputStream.nullOutputStream());
      try {
        socket.getInputStream().transferTo(rest);
      } catch (IOException cutOff) {
        // It may end either way.
      }
      assertThat(rest.getCount()).as("only what the kernel had").isLessThan(15_000_000);
    }
    assertThat(mesh.sql("stalled", "SELECT count(id) FROM members")).containsExactly("100");
  }

  @Test
  void theFenceHoldsWithFrozenWorkers() throws Exception {
    Pages pages = new Pages(mesh, "worker", EXPORT.formatted("faith"));
    pages.untilRows();
    mesh.signal("STOP", "trino-worker-1");
    mesh.signal("STOP", "trino-worker-2");
    try {
      forbid("worker");
    } finally {
      mesh.signal("CONT", "trino-worker-1");
      mesh.signal("CONT", "trino-worker-2");
    }
    assertThat(pages.untilError()).contains("blocked by policy");
  }

  @Test
  void theDoctorFindsABucketThatAnybodyCanRead() {
    assertThat(mesh.pmesh("doctor")).contains("The lake: only");
    try (var client = Bucket.client(s3)) {
      client.putBucketPolicy(
          request ->
              request
                  .bucket("lake")
                  .policy(
                      """
          {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:ListBucket"], "Resource": ["arn:aws:s3:::lake", "arn:aws:s3:::lake/*"]}]}"""));
      assertThat(mesh.tryPmesh("doctor").output()).contains("anybody can read s3://lake/mesh");
      client.deleteBucketPolicy(request -> request.bucket("lake"));
    }
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void theFenceHoldsWithAFrozenCoordinator() throws Exception {
    Pages pages = new Pages(mesh, "frozen", EXPORT.formatted("faith"));
    pages.untilRows();
    mesh.signal("STOP", "trino-coordinator");
    Future<String> asked;
    try {
      asked = Executors.newVirtualThreadPerTaskExecutor().submit(pages::untilError);
      forbid("frozen");
    } finally {
      mesh.signal("CONT", "trino-coordinator");
    }
    assertThat(asked.get()).containsPattern("blocked by policy|holds no lease");
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(mesh.sql("frozen", "SELECT count(id) FROM members"))
                    .containsExactly("100"));
    mesh.assertBlocked("frozen", "SELECT faith FROM members");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void labelsOutliveACrashAndARestoreOfEitherCopy() throws Exception {
    try (var client = Bucket.client(s3)) {
      mesh.sql(
          "etl",
          "CREATE TABLE dropped AS SELECT id, faith f FROM members",
          "CREATE TABLE filled (id bigint, f varchar)");
      Map<String, byte[]> backup = Bucket.read(client, "mesh/");
      mesh.sql("etl", "INSERT INTO filled SELECT * FROM members", "DROP TABLE dropped");
      mesh.signal("KILL", "trino-coordinator");
      mesh.signal("KILL", "trino-worker-1");
      // The registry has forgotten one table, and the files have the other's labels from before its
      // rows.
      Bucket.write(client, Maps.filterKeys(backup, key -> !key.contains("/filled")));
    }
    mesh.trinoUp();

    assertThat(mesh.sql("analyst", "SELECT count(*) FROM dropped JOIN filled USING (id)"))
        .containsExactly("100");
    mesh.assertBlocked("analyst", "SELECT f FROM dropped", "SELECT f FROM filled");
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void withoutThePolicysWordAnEngineWithNoAgentHasNoLease() throws Exception {
    mesh.change(
        "{kind: service, carrier: true}", "{kind: service, carrier: true, no_agent: false}");
    assertThatThrownBy(() -> mesh.sql("analyst", "SELECT count(id) FROM members"))
        .hasMessageContaining("holds no lease");
    assertThat(mesh.tryPmesh("trino", "up").output()).contains("no_agent: true");
    mesh.change("no_agent: false", "no_agent: true", "privacy");
    assertThat(mesh.sql("analyst", "SELECT count(id) FROM members")).containsExactly("100");
  }
}
