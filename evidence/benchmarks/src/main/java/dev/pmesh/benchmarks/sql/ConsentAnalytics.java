package dev.pmesh.benchmarks.sql;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import com.google.common.math.Quantiles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * TPC-H for a purpose from which one customer in 20 has withdrawn, beside plain PostgreSQL on a
 * copy without those customers and their orders. It fails unless the answers are equal. Arguments:
 * the scale (0.2) and the number of turns (3).
 */
public final class ConsentAnalytics {
  private static final int ONE_IN = 20;
  private static final String POLICY =
      """
      purposes: [analytics]
      categories:
        sales: {owner: product, allow: ["*"]}
      destinations:
        analyst: {kind: service, purposes: [analytics]}
      """
          + forTables("  %s: {kind: table, carrier: true}\n")
          + "sources:\n  job: []\n"
          + forTables("  %s: [sales]\n")
          + "consent: {analytics: opt_out}\nsubjects:\n"
          + forTables("  %s: none\n")
              .replace("customer: none", "customer: c_custkey")
              .replace("orders: none", "orders: o_custkey");

  private static final Map<String, String> KEYS =
      Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");

  private ConsentAnalytics() {}

  private static String forTables(String format) {
    return TpchTable.getTables().stream()
        .map(table -> format.formatted(table.getTableName()))
        .collect(joining());
  }

  public static void main(String[] args) throws Exception {
    double scale = args.length > 0 ? Double.parseDouble(args[0]) : 0.2;
    int turns = args.length > 1 ? Integer.parseInt(args[1]) : 3;
    Path dir = Files.createTempDirectory("pmesh-tpch");
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      PostgresNode node =
          PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"));
      node.set("shared_buffers", "2GB").set("work_mem", "64MB").set("max_wal_size", "8GB").create();
      try (Child server = node.start()) {
        fill(mesh, node, scale);
        mesh.chooseAsync(
                IntStream.rangeClosed(1, (int) (150_000 * scale) / ONE_IN)
                    .mapToObj(n -> Choice.withdraw("" + ONE_IN * n, "analytics"))
                    .toList())
            .join();
        compare(mesh, node, turns);
      }
    } finally {
      MoreFiles.deleteRecursively(dir);
    }
  }

  private static void compare(TestMesh mesh, PostgresNode node, int turns)
      throws SQLException, IOException {
    Enforcer enforcer = mesh.enforcer("analyst");
    try (var guard = new GuardedDataSource(enforcer, source(mesh, node, Role.SERVICE, "pmesh"));
        Connection guarded = guard.getConnection();
        Connection plain = source(mesh, node, Role.SERVICE, "plain").getConnection()) {
      System.out.println("query  plain ms  guarded ms  ratio");
      for (int number = 1; number <= 22; number++) {
        String query = query(number);
        List<Long> plainNanos = new ArrayList<>();
        List<Long> guardedNanos = new ArrayList<>();
        for (int turn = 0; turn <= turns; turn++) {
          try (Scope zone = enforcer.enter("job")) {
            verify(rows(plain, query, plainNanos).equals(rows(guarded, query, guardedNanos)));
          }
        }
        // The first turn warms up.
        double without = Quantiles.median().compute(plainNanos.subList(1, turns + 1)) / 1e6;
        double with = Quantiles.median().compute(guardedNanos.subList(1, turns + 1)) / 1e6;
        System.out.printf("%5d %9.0f %11.0f %6.2f%n", number, without, with, with / without);
      }
    }
  }

  /** One makes a view first, which here is a part of it. */
  private static String query(int number) throws IOException {
    return Resources.toString(
            Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"), UTF_8)
        .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
  }

  private static List<String> rows(Connection connection, String query, List<Long> nanos)
      throws SQLException {
    long start = System.nanoTime();
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery(query);
      for (int width = rows.getMetaData().getColumnCount(); rows.next(); ) {
        for (int column = 1; column <= width; column++) {
          values.add(rows.getString(column));
        }
      }
    }
    nanos.add(System.nanoTime() - start);
    return values;
  }

  private static void fill(TestMesh mesh, PostgresNode node, double scale)
      throws SQLException, IOException {
    try (Connection admin = node.admin();
        Statement sql = admin.createStatement()) {
      for (TpchTable<?> table : TpchTable.getTables()) {
        String name = table.getTableName();
        String columns =
            table.getColumns().stream().map(ConsentAnalytics::column).collect(joining(", "));
        String key = KEYS.getOrDefault(name, table.getColumns().get(0).getColumnName());
        sql.execute("CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(name, columns, key));
        String lines =
            Streams.stream(table.createGenerator(scale, 1, 1))
                .map(row -> row.toLine().substring(0, row.toLine().length() - 1) + "\n")
                .collect(joining());
        admin
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + name + " FROM STDIN (DELIMITER '|')", new StringReader(lines));
      }
      sql.execute("CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON orders (o_custkey)");
      sql.execute("CREATE DATABASE plain TEMPLATE pmesh");
      Enrolment.enrol(admin, "tpch");
      Roles.follow(admin, mesh.policy());
      sql.execute("VACUUM ANALYZE");
    }
    try (Connection operator = source(mesh, node, Role.OPERATOR, "plain").getConnection();
        Statement sql = operator.createStatement()) {
      sql.execute("DELETE FROM customer WHERE c_custkey % " + ONE_IN + " = 0");
      sql.execute("DELETE FROM orders WHERE o_custkey % " + ONE_IN + " = 0");
      Roles.grantAll(operator);
      Roles.follow(operator, mesh.policy());
      sql.execute("VACUUM ANALYZE");
    }
  }

  private static String column(TpchColumn<?> column) {
    return column.getColumnName()
        + switch (column.getType().getBase()) {
          case IDENTIFIER -> " bigint NOT NULL";
          case DOUBLE -> " numeric(15, 2)";
          default -> " " + Ascii.toLowerCase(column.getType().getBase().name());
        };
  }

  private static PGSimpleDataSource source(
      TestMesh mesh, PostgresNode node, Role role, String database) {
    var source = Postgres.dataSource(List.of(node.address()), mesh.credentials(role, "analyst"));
    source.setDatabaseName(database);
    return source;
  }
}
