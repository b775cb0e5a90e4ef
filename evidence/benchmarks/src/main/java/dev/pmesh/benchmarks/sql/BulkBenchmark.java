package dev.pmesh.benchmarks.sql;

import static com.google.common.base.Verify.verify;

import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.QueryClient;
import dev.pmesh.query.QueryEngine;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Statements over many rows, through the guard or the engine and on plain PostgreSQL in turn.
 * Arguments: the number of rows (500000) and of turns (3), and a pattern for the statements' names.
 */
public final class BulkBenchmark {
  private static final String POLICY =
      """
      purposes: [analytics]
      categories:
        activity: {owner: product, allow: ["*"]}
      destinations:
        query: {kind: service, carrier: true}
        analyst: {kind: sink, purposes: [analytics]}
        "t_*": {kind: table, carrier: true}
      sources:
        job: [activity]
        analyst: []
      """;

  private static final String SCHEMA =
      """
      CREATE TABLE t_events (id bigint PRIMARY KEY, member int, page text, at timestamp);
      CREATE TABLE t_expiring (LIKE t_events INCLUDING ALL);
      """;

  private static final String EVENTS =
      "SELECT i, i %% 1000, 'page ' || i %% 50, '2026-01-01' FROM generate_series(1, %d) i";

  private final int rows;
  private final int turns;
  private final String chosen;

  private interface Work {
    /** Gives the number of rows. */
    long on(Connection connection, int turn) throws SQLException;
  }

  private BulkBenchmark(String[] args) {
    rows = args.length > 0 ? Integer.parseInt(args[0]) : 500_000;
    turns = args.length > 1 ? Integer.parseInt(args[1]) : 3;
    chosen = args.length > 2 ? args[2] : ".*";
  }

  public static void main(String[] args) throws Exception {
    Path dir = Files.createTempDirectory("pmesh-bulk");
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      PostgresNode node =
          PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"));
      node.set("shared_buffers", "2GB").set("max_wal_size", "8GB").create();
      try (Child server = node.start()) {
        new BulkBenchmark(args).run(mesh, node);
      }
    } finally {
      MoreFiles.deleteRecursively(dir);
    }
  }

  private void run(TestMesh mesh, PostgresNode node) throws Exception {
    Enforcer enforcer = mesh.enforcer("query");
    create(mesh, node, "plain");
    create(mesh, node, "guarded");
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    List<String> lines = new ArrayList<>();
    try (var guard = new GuardedDataSource(enforcer, source(mesh, node, Role.SERVICE, "guarded"));
        var engine =
            QueryEngine.start(enforcer, source(mesh, node, Role.SERVICE, "guarded"), loopback, 4);
        Connection plain = source(mesh, node, Role.SERVICE, "plain").getConnection();
        Connection guarded = guard.getConnection();
        Connection relayed =
            QueryClient.dataSource(
                    "query",
                    List.of("127.0.0.1:" + engine.port()),
                    mesh.credentials(Role.PLAIN, "analyst"))
                .getConnection()) {
      Work none = (connection, turn) -> 0;
      Work fill = inZone(enforcer, "INSERT INTO t_events " + EVENTS.formatted(rows));
      verify(fill.on(plain, 0) == rows && fill.on(guarded, 0) == rows);
      for (String database : List.of("plain", "guarded")) {
        try (Connection operator = source(mesh, node, Role.OPERATOR, database).getConnection()) {
          run(operator, "VACUUM ANALYZE t_events");
        }
      }
      List<Connection> viaGuard = List.of(plain, guarded);
      List<Connection> viaEngine = List.of(plain, relayed);
      String sums = "SELECT page, count(*), avg(member) FROM t_events GROUP BY page";
      lines.add(time("engine-aggregate", viaEngine, none, (c, turn) -> run(c, sums)));
      lines.add(time("engine-export", viaEngine, none, (c, turn) -> export(c)));
      Work append = (c, turn) -> run(c, "INSERT INTO t_log" + turn + " SELECT * FROM t_events");
      lines.add(time("engine-append", viaEngine, none, append));
      String csv =
          IntStream.range(0, rows)
              .mapToObj(i -> i + "," + i % 1000 + ",page " + i % 50 + ",2026-01-01 12:00:00\n")
              .collect(Collectors.joining());
      lines.add(time("engine-load", viaEngine, none, (c, turn) -> load(c, "t_load" + turn, csv)));
      Work refill =
          inZone(enforcer, "INSERT INTO t_expiring SELECT id + @, member, page, at FROM t_events");
      lines.add(
          time(
              "delete",
              viaGuard,
              refill,
              inZone(enforcer, "DELETE FROM t_expiring WHERE at < '2027-01-01'")));
      // One in 100 of 60 million members withdraws. None has events, so the answers stay the same.
      mesh.apply("consent: {analytics: opt_out}\nsubjects: {t_events: member}\n" + POLICY);
      mesh.chooseAsync(
              IntStream.range(10, 600_010)
                  .mapToObj(n -> Choice.withdraw("" + 100 * n, "analytics"))
                  .toList())
          .join();
      lines.add(time("consent-aggregate", viaEngine, none, (c, turn) -> run(c, sums)));
      lines.add(time("consent-export", viaEngine, none, (c, turn) -> export(c)));
    }
    System.out.printf(
        "statement         plain ms  guarded ms  ratio of times (range)%n%s",
        String.join("", lines));
  }

  /** In the text, {@code @} is a number of rows that no other turn has. */
  private Work inZone(Enforcer enforcer, String sql) {
    return (connection, turn) -> {
      try (Scope zone = enforcer.enter("job")) {
        return run(connection, sql.replace("@", Long.toString((long) turn * rows)));
      }
    };
  }

  private String time(String name, List<Connection> sides, Work before, Work work)
      throws SQLException {
    if (!name.matches(chosen)) {
      return "";
    }
    List<List<Double>> millis = List.of(new ArrayList<>(), new ArrayList<>());
    List<Double> ratios = new ArrayList<>();
    // The first turn warms up.
    for (int turn = 0; turn <= turns; turn++) {
      long[] counts = new long[2];
      double[] taken = new double[2];
      for (int side = 0; side < 2; side++) {
        before.on(sides.get(side), turn);
        long start = System.nanoTime();
        counts[side] = work.on(sides.get(side), turn);
        taken[side] = (System.nanoTime() - start) / 1e6;
      }
      verify(counts[0] > 0 && counts[0] == counts[1]);
      if (turn > 0) {
        millis.get(0).add(taken[0]);
        millis.get(1).add(taken[1]);
        ratios.add(taken[1] / taken[0]);
      }
    }
    return "%-17s %8.0f %11.0f  %.2f (%.2f-%.2f)%n"
        .formatted(
            name,
            median(millis.get(0)),
            median(millis.get(1)),
            median(ratios),
            Collections.min(ratios),
            Collections.max(ratios));
  }

  private static double median(List<Double> values) {
    return Quantiles.median().compute(values);
  }

  private void create(TestMesh mesh, PostgresNode node, String database) throws SQLException {
    try (Connection admin = node.admin()) {
      run(admin, "CREATE DATABASE " + database);
    }
    try (Connection operator = source(mesh, node, Role.OPERATOR, database).getConnection()) {
      run(operator, SCHEMA);
      for (int turn = 0; turn <= turns; turn++) {
        run(operator, "CREATE TABLE t_log" + turn + " (LIKE t_events INCLUDING ALL)");
        run(operator, "CREATE TABLE t_load" + turn + " (LIKE t_events INCLUDING ALL)");
      }
      if (database.equals("guarded")) {
        Enrolment.enrol(operator, "bulk");
      } else {
        Roles.grantAll(operator);
      }
      Roles.follow(operator, mesh.policy());
    }
  }

  private static PGSimpleDataSource source(
      TestMesh mesh, PostgresNode node, Role role, String database) {
    var source = Postgres.dataSource(List.of(node.address()), mesh.credentials(role, "query"));
    source.setDatabaseName(database);
    return source;
  }

  private static long load(Connection connection, String table, String csv) throws SQLException {
    try {
      return connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(csv));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long export(Connection connection) throws SQLException {
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY t_events TO STDOUT (FORMAT csv)");
    long bytes = 0;
    for (byte[] line; (line = copy.readFromCopy()) != null; ) {
      bytes += line.length;
    }
    return bytes;
  }

  @CanIgnoreReturnValue
  private static long run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return statement.getLargeUpdateCount();
      }
      long count = 0;
      for (ResultSet result = statement.getResultSet(); result.next(); ) {
        count++;
      }
      return count;
    }
  }
}
