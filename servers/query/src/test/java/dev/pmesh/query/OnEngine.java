package dev.pmesh.query;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.Binaries;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** An engine in front of a real PostgreSQL. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class OnEngine extends Fixtures {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final int CONNECTIONS = 4;
  static final String POLICY =
      CATEGORIES
          + """
      destinations:
        query:      {kind: service, carrier: true}
        app:        {kind: service, carrier: true}
        targeter:   {kind: service, purposes: [ads]}
        matchmaker: {kind: sink, purposes: [matchmaking], stateless: true}
        marketer:   {kind: sink, purposes: [ads]}
        visitor:    {kind: sink, purposes: [product]}
        model:      {kind: sink, purposes: [matchmaking]}
        model_two:  {kind: sink, purposes: [matchmaking]}
        members:    {kind: table, carrier: true}
        "t_*":      {kind: table, carrier: true}
        "ads_*":    {kind: table, purposes: [ads]}
      sources:
        job: []
        matchmaker: [profile]
        marketer: []
        model: []
        model_two: []
        members: [profile]
        members.faith: [religion]
        members.city: [location]
        t_grown.tag: []
      """;

  static final String TIGHTER = tighter(POLICY);

  private static final String SCHEMA =
      MEMBERS
          + """
      CREATE VIEW quakers AS SELECT id FROM members WHERE faith = 'quaker';
      CREATE VIEW some_quakers AS SELECT * FROM quakers LIMIT 5;
      CREATE TABLE ads_picks (id bigint PRIMARY KEY);
      CREATE TABLE t_notes (id serial PRIMARY KEY, body text);
      CREATE TABLE t_clicks (id bigint PRIMARY KEY, page text);
      """;

  static TestMesh mesh;
  static PostgresNode warehouse;
  static QueryEngine engine;
  private static Child server;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    mesh = TestMesh.start(POLICY, Duration.ofMinutes(1));
    warehouse =
        PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"))
            .set("jit", "off");
    warehouse.create();
    server = warehouse.start();
    try (Connection admin = warehouse.admin()) {
      enrol(admin, "warehouse", SCHEMA, mesh.policy());
    }
    engine = startEngine(CONNECTIONS);
  }

  static QueryEngine startEngine(int connections) throws IOException {
    return startEngine(mesh, warehouse, connections);
  }

  static QueryEngine startEngine(TestMesh mesh, PostgresNode warehouse, int connections)
      throws IOException {
    return QueryEngine.start(
        mesh.enforcer("query"),
        Postgres.dataSource(List.of(warehouse.address()), mesh.credentials(Role.SERVICE, "query")),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        connections);
  }

  @AfterEach
  void restore() {
    mesh.restoreLeases();
    mesh.restoreAudit();
    mesh.apply(POLICY);
  }

  @AfterAll
  static void stop() {
    try (TestMesh closedLast = mesh;
        Child database = server) {
      engine.close();
    }
  }

  static List<String> addresses() {
    return List.of("127.0.0.1:" + engine.port());
  }

  static PGSimpleDataSource source(Role role, String name) {
    return QueryClient.dataSource("query", addresses(), mesh.credentials(role, name));
  }

  static Connection connect(String plainClient) throws SQLException {
    return source(Role.PLAIN, plainClient).getConnection();
  }

  static List<String> ask(String plainClient, String sql) throws SQLException {
    try (Connection connection = connect(plainClient)) {
      return run(connection, sql);
    }
  }

  static String psql(String client, String script) throws Exception {
    assumeTrue(Binaries.find().has("psql"), "psql is not installed");
    Credentials keys = mesh.credentials(Role.PLAIN, client);
    String target =
        "host=127.0.0.1 port=%d client_encoding=utf8 sslmode=verify-ca sslrootcert=%s sslcert=%s sslkey=%s"
            .formatted(engine.port(), keys.caFile(), keys.certFile(), keys.keyFile());
    Process psql =
        new ProcessBuilder(Binaries.find().path("psql"), "-XAt", target)
            .redirectErrorStream(true)
            .start();
    try (var in = psql.getOutputStream()) {
      in.write(script.getBytes(StandardCharsets.UTF_8));
    }
    return new String(psql.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  /** Runs SQL in the warehouse itself. */
  static List<String> direct(String sql) throws SQLException {
    try (Connection admin = warehouse.admin()) {
      return run(admin, sql);
    }
  }

  static List<AuditEvent> audit(AuditEvent.Kind kind, String destination) {
    return mesh.audit().stream()
        .filter(e -> e.kind() == kind && e.destination().equals(destination))
        .toList();
  }

  /** The states of the warehouse's sessions whose last statement had a marker in it. */
  static List<String> backends(String marker) throws SQLException {
    return direct(
        "SELECT state FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND query LIKE '%"
            + marker
            + "%'");
  }
}
