package dev.pmesh.benchmarks.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import dev.pmesh.cli.Main;
import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.QueryClient;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/**
 * One engine node, as a process of its own with a real control plane, in front of 25,000 tables:
 * how soon it answers, what joins take through it and directly, and how much memory it holds.
 */
public final class EngineBenchmark {
  /** As in the script {@code pmesh}: a heap that starts small and has room to grow. */
  private static final List<String> HEAP = List.of("-Xms128m", "-Xmn64m");

  private static final int HEAP_MB = 16_384;
  private static final int BATCH = 250;
  private static final int STREAMED_ROWS = 2_000_000;
  private static final String POLICY =
      """
      purposes: [analytics]
      categories:
        activity: {owner: product, allow: ["*"]}
      destinations:
        query: {kind: service, carrier: true}
        analyst: {kind: sink, purposes: [analytics]}
        "w*": {kind: table, carrier: true}
      sources:
      """;

  private EngineBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path dir = Files.createTempDirectory("pmesh-engine");
    ClusterFolder folder = new ClusterFolder(dir.resolve("cluster"));
    Topology topology = Topology.of(Shape.local(3, 1, 0, 1, false));
    try (Cluster cluster = new Cluster(topology, 0, folder)) {
      cluster.start();
      cluster.awaitReady();
      DataSource direct = Postgres.dataSource(topology.shard(0), folder.credentials(Role.OPERATOR));
      load(direct, folder);
      String address = "127.0.0.1:" + Ports.free();
      DataSource engine =
          QueryClient.dataSource(
              "query", List.of(address), folder.credentials(new Identity(Role.PLAIN, "analyst")));
      List<String> serve =
          List.of("query", "serve", "--cluster", folder.dir().toString(), "--listen", address);
      folder.credentials(new Identity(Role.SERVICE, "query"));
      for (int start = 1; start <= 3; start++) {
        long began = System.nanoTime();
        try (Child node =
            Child.start(
                Jvm.launch(
                    "query", dir.resolve("query"), HEAP_MB, HEAP, Main.class.getName(), serve))) {
          node.await("listening", Duration.ofMinutes(1), () -> answers(engine));
          System.out.printf("start to first answer: %.2f s%n", (System.nanoTime() - began) / 1e9);
          if (start == 3) {
            measure(engine, direct, node);
          }
        }
      }
    } finally {
      MoreFiles.deleteRecursively(dir);
    }
  }

  private static void load(DataSource direct, ClusterFolder folder) throws SQLException {
    StringBuilder policy = new StringBuilder(POLICY);
    try (Connection operator = direct.getConnection();
        Statement statement = operator.createStatement();
        AdminClient admin =
            new AdminClient(folder.credentials(Role.ADMIN), folder.controlAddresses())) {
      for (int table = 0; table < Warehouse.TABLES; table++) {
        policy.append("  w").append(table).append(": [activity]\n");
        statement.addBatch(Warehouse.ddl(table));
        statement.addBatch(
            "INSERT INTO public.w%d SELECT n, n + %1$d FROM generate_series(1, %d) n"
                .formatted(table, Warehouse.ROWS));
        if ((table + 1) % BATCH == 0) {
          statement.executeBatch();
        }
      }
      Enrolment.enrol(operator, "warehouse", direct::getConnection);
      Roles.admit(operator, List.of("query"));
      admin.apply(policy.toString());
    }
  }

  private static boolean answers(DataSource engine) {
    try (Connection connection = engine.getConnection()) {
      join(connection, List.of(0, 1));
      return true;
    } catch (SQLException notYet) {
      return false;
    }
  }

  private static void measure(DataSource engine, DataSource direct, Child node)
      throws SQLException, IOException {
    try (Connection guarded = engine.getConnection();
        Connection plain = direct.getConnection();
        Statement path = plain.createStatement()) {
      path.execute("SET search_path = public");
      System.out.printf(
          "first use of all tables: %.0f s (direct %.0f)%n", touchAll(guarded), touchAll(plain));
      SplittableRandom random = new SplittableRandom(1);
      for (int width : List.of(2, 20, 64, 130)) {
        List<Integer> repeated = Warehouse.draw(random, width);
        List<List<Double>> millis =
            List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int round = 0; round < 600 / width + 1; round++) {
          millis.get(0).add(join(guarded, Warehouse.draw(random, width)));
          millis.get(1).add(join(plain, Warehouse.draw(random, width)));
          millis.get(2).add(join(guarded, repeated));
          millis.get(3).add(join(plain, repeated));
        }
        List<Double> medians = millis.stream().map(Quantiles.median()::compute).toList();
        System.out.printf(
            "%3d inputs, median ms: new %.2f (direct %.2f), repeated %.2f (direct %.2f)%n",
            width, medians.get(0), medians.get(1), medians.get(2), medians.get(3));
      }
      System.out.printf("streaming: %.0f MB/s (direct %.0f)%n", stream(guarded), stream(plain));
    }
    Files.readAllLines(Path.of("/proc/" + node.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .forEach(line -> System.out.println("peak resident memory: " + line.substring(6).strip()));
  }

  /** Fills the caches that grow with the number of tables, and returns the seconds that it took. */
  private static double touchAll(Connection connection) throws SQLException {
    long began = System.nanoTime();
    try (Statement statement = connection.createStatement()) {
      for (int first = 0; first < Warehouse.TABLES; first += 25) {
        String sum =
            IntStream.range(first, first + 25)
                .mapToObj(t -> "(SELECT count(*) FROM w" + t + ")")
                .collect(joining(" + ", "SELECT ", ""));
        ResultSet count = statement.executeQuery(sum);
        require(count.next() && count.getInt(1) == 25 * Warehouse.ROWS);
      }
    }
    return (System.nanoTime() - began) / 1e9;
  }

  /** Runs a join, checks every value, and returns the milliseconds that it took. */
  private static double join(Connection connection, List<Integer> tables) throws SQLException {
    String sql = Warehouse.join(tables);
    long began = System.nanoTime();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setLong(1, 1);
      statement.setLong(2, Warehouse.ROWS);
      int count = 0;
      for (ResultSet rows = statement.executeQuery(); rows.next(); count++) {
        for (int i = 0; i < tables.size(); i++) {
          require(rows.getLong(i + 1) - tables.get(i) == rows.getLong(1) - tables.get(0));
        }
      }
      require(count == Warehouse.ROWS);
    }
    return (System.nanoTime() - began) / 1e6;
  }

  /** Reads 2 GB, four times what the node may hold, and returns the megabytes a second. */
  private static double stream(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    long began = System.nanoTime();
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(10_000);
      long bytes = 0;
      String sql =
          "SELECT repeat('x', 1000) FROM w0, generate_series(1, %d)"
              .formatted(STREAMED_ROWS / Warehouse.ROWS);
      for (ResultSet rows = statement.executeQuery(sql); rows.next(); ) {
        bytes += rows.getString(1).length();
      }
      require(bytes == 1000L * STREAMED_ROWS);
      return bytes * 1e3 / (System.nanoTime() - began);
    }
  }

  private static void require(boolean right) {
    if (!right) {
      throw new AssertionError("a wrong answer");
    }
  }
}
