package dev.pmesh.benchmarks.jdbc;

import com.google.common.io.MoreFiles;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Loader;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * One server with the same tables in two databases, of which one is enrolled. The service and the
 * tables have purposes, so writes pay for deadlines and ceilings.
 */
final class Warehouse implements AutoCloseable {
  static final String SERVICE = "matcher";
  static final int MEMBERS = 200_000;
  static final int ROWS = 100;
  static final int PAYLOAD_BYTES = 200;
  private static final int CATEGORIES = 40;
  private static final int TABLES_PER_TRANSACTION = 250;

  final TestMesh mesh = TestMesh.start(policy());
  final int tables;
  private final Path dir = Files.createTempDirectory("pmesh-jdbc");
  private final PostgresNode node;
  private final Child server;

  Warehouse(int tables) throws IOException {
    this.tables = tables;
    node =
        PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"));
    // Searching for a join order would take seconds on both sides, and hide what the guard costs.
    node.set("join_collapse_limit", "1");
    node.set("shared_buffers", "2GB").set("max_wal_size", "8GB").create();
    server = node.start();
  }

  /** Gives the seconds that enrolment took. */
  double fill(boolean guarded) throws SQLException {
    try (Connection admin = node.admin()) {
      run(admin, "CREATE DATABASE " + database(guarded));
    }
    try (Connection operator = source(guarded, Role.OPERATOR).getConnection()) {
      String columns = " (id bigint PRIMARY KEY, n int NOT NULL, payload bytea);";
      run(operator, "CREATE TABLE members" + columns + "CREATE TABLE log" + columns);
      forTables(operator, i -> "CREATE TABLE w" + i + " (id bigint PRIMARY KEY, n int);");
      long start = System.nanoTime();
      if (guarded) {
        Enrolment.enrol(operator, "bench", source(true, Role.OPERATOR)::getConnection);
      } else {
        Roles.grantAll(operator);
      }
      double seconds = (System.nanoTime() - start) / 1e9;
      Roles.follow(operator, mesh.policy());
      if (guarded) {
        Map<String, Label> highWater = new HashMap<>(Map.of("members", label(0).join(label(1))));
        IntStream.range(0, tables)
            .forEach(i -> highWater.put("w" + i, label(i).join(label(i + 1))));
        new Loader(operator, mesh.enforcer(SERVICE)).raise(highWater);
      }
      String payload = ", repeat('x', " + PAYLOAD_BYTES + ")::bytea";
      run(operator, insert("members", payload + labels(guarded, 0), MEMBERS));
      forTables(operator, i -> insert("w" + i, labels(guarded, i), ROWS));
      run(operator, "VACUUM ANALYZE");
      return seconds;
    }
  }

  PGSimpleDataSource source(boolean guarded, Role role) {
    var source = Postgres.dataSource(List.of(node.address()), mesh.credentials(role, SERVICE));
    source.setDatabaseName(database(guarded));
    return source;
  }

  void requireConsent(String purpose) {
    mesh.apply(
        "consent: {"
            + purpose
            + ": opt_out}\nsubjects: {members: id, log: id, request: none}\n"
            + policy());
  }

  /** What some of a table's rows have. The others have the next table's. */
  Label label(int table) {
    return mesh.label("basics", "c" + table % CATEGORIES);
  }

  /** Of the server's living processes. */
  long serverCpuNanos() {
    return cpuNanos(server.handle().descendants());
  }

  static long cpuNanos(Stream<ProcessHandle> processes) {
    return processes
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  @Override
  public void close() throws IOException {
    server.stop();
    mesh.close();
    MoreFiles.deleteRecursively(dir);
  }

  private String labels(boolean guarded, int table) {
    return guarded
        ? ", CASE WHEN i %% 5 < 3 THEN '%s' ELSE '%s' END"
            .formatted(StoredLabel.text(label(table)), StoredLabel.text(label(table + 1)))
        : "";
  }

  private static String insert(String table, String more, int rows) {
    return "INSERT INTO %s SELECT i, i%s FROM generate_series(0, %d) i;"
        .formatted(table, more, rows - 1);
  }

  private void forTables(Connection operator, IntFunction<String> sql) throws SQLException {
    for (int from = 0; from < tables; from += TABLES_PER_TRANSACTION) {
      int to = Math.min(tables, from + TABLES_PER_TRANSACTION);
      run(operator, IntStream.range(from, to).mapToObj(sql).collect(Collectors.joining()));
    }
  }

  private static void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String database(boolean guarded) {
    return guarded ? "guarded" : "plain";
  }

  private static String policy() {
    String categories =
        IntStream.range(0, CATEGORIES)
            .mapToObj(i -> "  c" + i + ": {owner: o, allow: [matchmaking]}\n")
            .collect(Collectors.joining());
    return """
        purposes: [matchmaking, ads]
        destinations:
          matcher: {kind: service, purposes: [matchmaking]}
          members: {kind: table, purposes: [matchmaking]}
          log: {kind: table, purposes: [matchmaking]}
          "w*": {kind: table, purposes: [matchmaking]}
        sources:
          request: [basics]
        categories:
          basics: {owner: o, allow: ["*"]}
        """
        + categories;
  }
}
