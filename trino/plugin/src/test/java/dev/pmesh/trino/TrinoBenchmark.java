package dev.pmesh.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the plug-in with stock Trino, each with a coordinator and two workers. It starts both in
 * the folder that it is given, and then does what each line of its input says:
 *
 * <pre>
 * load tpch|tpcds SCALE   as sf1, or tiny
 * time tpch|tpcds ROUNDS [QUERY-PATTERN]
 * tables COUNT            makes so many empty tables
 * joins                   times the check of 20 and of 100 of those
 * worlds SEED STEPS       the two-worlds test
 * </pre>
 */
public final class TrinoBenchmark {
  private static final int TABLES = 25_000;
  private static final int SEEDS = 20;

  /** The columns that the analyst may not have. Each twentieth customer has withdrawn from ads. */
  private static final Map<String, String> MARKED =
      Map.of("tpch", "c_mktsegment|c_phone", "tpcds", "cd_marital_status|c_birth_country");

  private static final Map<String, String> MEMBERS =
      Map.of(
          "tpch.customer",
          "c_custkey",
          "tpch.orders",
          "o_custkey",
          "tpcds.customer",
          "c_customer_sk",
          "tpcds.store_sales",
          "ss_customer_sk",
          "tpcds.web_sales",
          "ws_bill_customer_sk",
          "tpcds.catalog_sales",
          "cs_bill_customer_sk");

  private final Mesh mesh;
  private final StockTrino stock;
  private int tables;

  private TrinoBenchmark(Mesh mesh, StockTrino stock) {
    this.mesh = mesh;
    this.stock = stock;
  }

  public static void main(String[] args) throws IOException, SQLException {
    Path dir = Files.createDirectories(Path.of(args[0]).toAbsolutePath());
    try (Mesh mesh = new Mesh(dir, "", policy())) {
      mesh.up(0);
      Path choices =
          Files.write(
              dir.resolve("choices.csv"),
              Stream.concat(
                      Stream.of("member,purpose,choice"),
                      IntStream.rangeClosed(1, 7500).mapToObj(i -> i * 20 + ",ads,withdraw"))
                  .toList());
      mesh.pmesh("consent", "import", choices.toString());
      mesh.trinoUp("--workers", "2", "--sample-data", "--heap", "4g");
      try (StockTrino stock = new StockTrino(mesh, dir.resolve("stock"));
          BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
        TrinoBenchmark benchmark = new TrinoBenchmark(mesh, stock);
        System.out.println("ready");
        for (String line = in.readLine(); line != null; line = in.readLine()) {
          try {
            benchmark.obey(Splitter.on(' ').omitEmptyStrings().splitToList(line));
          } catch (SQLException | AssertionError e) {
            System.out.println("FAILED: " + e.getMessage());
          }
          System.out.println("done: " + line);
        }
      }
    }
  }

  private static String policy() {
    StringBuilder policy =
        new StringBuilder(
            """
        purposes: [product, analytics, ads]
        categories:
          religion: {owner: privacy, allow: [product, ads]}
        consent: {ads: opt_out}
        destinations:
          trino:    {kind: service, carrier: true}
          etl:      {kind: sink, purposes: [product], stateless: true}
          analyst:  {kind: sink, purposes: [analytics], stateless: true}
          ads:      {kind: sink, purposes: [ads], stateless: true}
          "lake.*": {kind: table, carrier: true}
        subjects:
          lake.tpcds.customer_demographics: none
        """);
    MEMBERS.forEach((table, column) -> policy.append("  lake.%s: %s\n".formatted(table, column)));
    policy.append("sources:\n  etl: []\n");
    Stream.of(
            Stream.of(
                "tpch.customer.c_mktsegment",
                "tpch.customer.c_phone",
                "tpcds.customer.c_birth_country",
                "tpcds.customer_demographics.cd_marital_status"),
            IntStream.range(0, TABLES).mapToObj(i -> "many.t" + i + ".faith"),
            IntStream.range(0, SEEDS)
                .boxed()
                .flatMap(
                    seed -> Stream.of("one" + seed + ".members.b", "two" + seed + ".members.b")))
        .flatMap(names -> names)
        .forEach(
            name ->
                policy.append(
                    "  lake.%s: {categories: [religion], absent: true}\n".formatted(name)));
    return policy.toString();
  }

  private void obey(List<String> words) throws IOException, SQLException {
    switch (words.get(0)) {
      case "load" -> load(words.get(1), words.get(2));
      case "time" ->
          time(
              words.get(1), Integer.parseInt(words.get(2)), words.size() > 3 ? words.get(3) : ".*");
      case "tables" -> tables(Integer.parseInt(words.get(1)));
      case "joins" -> joins();
      case "worlds" ->
          System.out.println(
              new TwoWorlds(Long.parseLong(words.get(1)))
                  .run(
                      mesh,
                      "one" + words.get(1),
                      "two" + words.get(1),
                      Integer.parseInt(words.get(2))));
      default -> throw new AssertionError("no such command");
    }
  }

  /** Stock Trino also gets a schema without those who have withdrawn, to check answers against. */
  private void load(String suite, String scale) throws SQLException {
    try (Connection etl = mesh.connect("etl", "lake");
        Connection plain = stock.connect("lake")) {
      Tpc.load(etl, suite + "." + scale, suite);
      Mesh.run(plain, "CREATE SCHEMA " + suite + "_left");
      for (String table : Mesh.run(plain, "SHOW TABLES FROM " + suite)) {
        String member = MEMBERS.get(suite + "." + table);
        Mesh.run(
            plain,
            "CREATE VIEW %1$s_left.%2$s AS SELECT * FROM %1$s.%2$s WHERE %3$s"
                .formatted(suite, table, member == null ? "true" : member + " % 20 <> 0"));
      }
    }
  }

  /** With no rounds it only compares the answers. */
  private void time(String suite, int rounds, String names) throws IOException, SQLException {
    Map<String, String> queries = Maps.filterKeys(Tpc.queries(suite), name -> name.matches(names));
    try (Connection plain = stock.connect("lake/" + suite);
        Connection left = stock.connect("lake/" + suite + "_left");
        Connection etl = mesh.connect("etl", "lake/" + suite);
        Connection ads = mesh.connect("ads", "lake/" + suite);
        Connection analyst = mesh.connect("analyst", "lake/" + suite)) {
      for (Map.Entry<String, String> query :
          rounds > 0 ? Set.<Map.Entry<String, String>>of() : queries.entrySet()) {
        String sql = query.getValue();
        String expected = answer(plain, sql);
        boolean marked = Pattern.compile(MARKED.get(suite)).matcher(sql).find();
        System.out.printf(
            "%s: %s; allowed %s; under consent %s; marked %s, blocked %s%n",
            query.getKey(),
            expected.startsWith("[") ? "runs" : expected,
            same(expected, answer(etl, sql)),
            same(answer(left, sql), answer(ads, sql)),
            marked,
            answer(analyst, "EXPLAIN (TYPE VALIDATE) " + sql).contains("blocked by policy"));
      }
      List<Connection> sides = List.of(plain, etl, ads);
      for (int round = 0; round < rounds; round++) {
        double[] seconds = new double[sides.size()];
        int turn = round;
        for (String sql : queries.values()) {
          turn++;
          for (int i = 0; i < sides.size(); i++) {
            int side = (turn + i) % sides.size();
            seconds[side] += millis(sides.get(side), sql) / 1000;
          }
        }
        System.out.printf(
            "%d queries: stock %.1f s; guarded %.1f s, %.3f; under consent %.1f s, %.3f%n",
            queries.size(),
            seconds[0],
            seconds[1],
            seconds[1] / seconds[0],
            seconds[2],
            seconds[2] / seconds[0]);
      }
    }
  }

  private static String same(String expected, String answer) {
    return expected.equals(answer) ? "same" : "DIFFERS: " + Ascii.truncate(answer, 100, "...");
  }

  private static String answer(Connection connection, String sql) {
    try {
      return Mesh.run(connection, sql).stream().sorted().toList().toString();
    } catch (SQLException e) {
      return e.getMessage().replaceAll("#\\w+", "");
    }
  }

  private static double millis(Connection connection, String sql) throws SQLException {
    long start = System.nanoTime();
    Mesh.run(connection, sql);
    return (System.nanoTime() - start) / 1e6;
  }

  private void tables(int count) throws SQLException {
    mesh.sql("etl", "CREATE SCHEMA IF NOT EXISTS many");
    long start = System.nanoTime();
    AtomicInteger next = new AtomicInteger(tables);
    Stream.generate(
            () ->
                CompletableFuture.runAsync(
                    () -> {
                      try (Connection etl = mesh.connect("etl", "lake/many")) {
                        for (int i = next.getAndIncrement();
                            i < count;
                            i = next.getAndIncrement()) {
                          Mesh.run(
                              etl,
                              "CREATE TABLE IF NOT EXISTS t"
                                  + i
                                  + " (id bigint, city varchar, faith varchar)");
                        }
                      } catch (SQLException e) {
                        throw new IllegalStateException(e);
                      }
                    },
                    Thread::startVirtualThread))
        .limit(8)
        .toList()
        .forEach(CompletableFuture::join);
    System.out.printf(
        "%.0f tables a second%n", (count - tables) / ((System.nanoTime() - start) / 1e9));
    tables = count;
  }

  /** Times analysis alone, through the driver. Each join has tables that were drawn anew. */
  private void joins() throws SQLException {
    Random random = new Random();
    try (Connection plain = stock.connect("lake/many");
        Connection etl = mesh.connect("etl", "lake/many")) {
      for (int width : List.of(20, 100)) {
        List<Double> stocks = new ArrayList<>();
        List<Double> added = new ArrayList<>();
        for (int i = 0; i < 2000 / width + 20; i++) {
          int[] drawn = random.ints(0, tables).distinct().limit(width).toArray();
          String sql =
              "EXPLAIN (TYPE VALIDATE) SELECT x0.city FROM t"
                  + drawn[0]
                  + " x0"
                  + IntStream.range(1, width)
                      .mapToObj(
                          n ->
                              " JOIN t%d x%d ON x%2$d.id = x0.id AND x%2$d.faith <> ''"
                                  .formatted(drawn[n], n))
                      .collect(Collectors.joining());
          double first = millis(i % 2 == 0 ? plain : etl, sql);
          double second = millis(i % 2 == 0 ? etl : plain, sql);
          stocks.add(i % 2 == 0 ? first : second);
          added.add(i % 2 == 0 ? second - first : first - second);
        }
        System.out.printf(
            "%d of %d tables: stock %.1f ms, and %.1f ms more, at the median%n",
            width, tables, Quantiles.median().compute(stocks), Quantiles.median().compute(added));
      }
    }
  }
}
