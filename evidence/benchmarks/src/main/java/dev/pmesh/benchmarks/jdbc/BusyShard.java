package dev.pmesh.benchmarks.jdbc;

import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.pipeline.BatchWriter;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * One shard with a standby, to which many consumers upsert small batches at a fixed rate, with a
 * few keys far busier than the rest. Halfway through, all that they would send in some seconds
 * comes at once. A batch that fails is sent again.
 *
 * <p>Arguments: {@code guarded} or {@code plain}, then any server settings as {@code name=value}.
 * The properties {@code rows}, {@code writers}, {@code rate} (batches a second), {@code seconds}
 * and {@code burst} (seconds) change the load.
 */
public final class BusyShard {
  private static final int ROWS = Integer.getInteger("rows", 1_000_000);
  private static final int WRITERS = Integer.getInteger("writers", 72);
  private static final int RATE = Integer.getInteger("rate", 2000);
  private static final int SECONDS = Integer.getInteger("seconds", 40);
  private static final int BURST = Integer.getInteger("burst", 4);
  private static final int ROWS_A_BATCH = 5;
  private static final int REPORT_SECONDS = 4;
  private static final String SERVICE = "matcher";
  private static final String UPSERT =
      "INSERT INTO tastes (id, payload) VALUES (?, ?)"
          + " ON CONFLICT (id) DO UPDATE SET payload = excluded.payload";
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      destinations:
        matcher: {kind: service, purposes: [matchmaking]}
        tastes: {kind: table, purposes: [matchmaking]}
      sources: {request: [basics], tastes: [basics]}
      categories:
        basics: {owner: o, allow: ["*"]}
      """;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<BatchWriter> writers = new ArrayList<>();
  private final Queue<Long> waits = new ConcurrentLinkedQueue<>();
  private final Queue<Due> failed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger open = new AtomicInteger();
  private final @Nullable Enforcer enforcer;

  private record Due(BatchWriter writer, List<Long> keys, long at) {}

  private BusyShard(@Nullable Enforcer enforcer) {
    this.enforcer = enforcer;
  }

  public static void main(String[] args) throws Exception {
    boolean guarded = args[0].equals("guarded");
    Path dir = Files.createTempDirectory("pmesh-shard");
    List<Child> servers = new ArrayList<>();
    List<SqlClient> clients = new ArrayList<>();
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      PostgresNode primary = node(mesh, dir, "primary", args).standbyNames(List.of("standby"));
      PostgresNode standby = node(mesh, dir, "standby", args);
      primary.create();
      servers.add(primary.start());
      try (Connection admin = primary.admin()) {
        fill(admin, guarded, mesh);
        standby.cloneFrom(primary.address());
        servers.add(standby.start());
        BusyShard bench = new BusyShard(guarded ? mesh.enforcer(SERVICE) : null);
        for (int i = 0; i < WRITERS; i++) {
          clients.add(bench.connect(mesh, primary));
        }
        bench.run(admin, servers);
      }
    } finally {
      clients.forEach(SqlClient::close);
      Collections.reverse(servers);
      servers.forEach(Child::kill);
      MoreFiles.deleteRecursively(dir);
    }
  }

  private static PostgresNode node(TestMesh mesh, Path dir, String name, String[] args) {
    PostgresNode node =
        PostgresNode.of(
            name, dir.resolve(name), "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, name));
    for (String setting : List.of(args).subList(1, args.length)) {
      int split = setting.indexOf('=');
      node.set(setting.substring(0, split), setting.substring(split + 1));
    }
    return node;
  }

  private static void fill(Connection admin, boolean guarded, TestMesh mesh) throws SQLException {
    try (Statement sql = admin.createStatement()) {
      sql.execute("SET synchronous_commit = local");
      sql.execute("CREATE TABLE tastes (id bigint PRIMARY KEY, payload bytea)");
      sql.execute(
          "INSERT INTO tastes SELECT i, repeat('x', 200 + i % 600)::bytea FROM generate_series(0, "
              + ROWS
              + ") i");
      if (guarded) {
        Enrolment.enrol(admin, "bench");
      } else {
        Roles.grantAll(admin);
      }
      Roles.follow(admin, mesh.policy());
      sql.execute("VACUUM ANALYZE tastes");
    }
  }

  private SqlClient connect(TestMesh mesh, PostgresNode primary) {
    PGSimpleDataSource source =
        Postgres.dataSource(List.of(primary.address()), mesh.credentials(Role.SERVICE, SERVICE));
    source.setReWriteBatchedInserts(enforcer == null);
    SqlClient.Builder builder = SqlClient.newBuilder(source).timeout(Duration.ofSeconds(2));
    SqlClient client = enforcer == null ? builder.buildUnguarded() : builder.build(enforcer);
    writers.add(client.newWriter(UPSERT));
    return client;
  }

  private void run(Connection admin, List<Child> servers) throws SQLException {
    // The first batches connect, and compile the code.
    for (int i = 0; i < 3 * RATE; i++) {
      offer(System.nanoTime());
      while (open.get() > WRITERS / 4) {
        retry();
      }
    }
    System.out.println("  s  rows/s  p50 ms  p99 ms  behind  log B/row  CPU us/row  waiting for");
    long start = System.nanoTime();
    long offered = 0;
    for (int second = REPORT_SECONDS; second <= SECONDS; second += REPORT_SECONDS) {
      waits.clear();
      long log = logBytes(admin);
      long cpu = cpuNanos(servers);
      long from = System.nanoTime();
      for (long now = from; now - start < second * 1_000_000_000L; now = System.nanoTime()) {
        double elapsed = (now - start) / 1e9;
        for (; offered < RATE * (elapsed + (elapsed > SECONDS / 2.0 ? BURST : 0)); offered++) {
          offer(now);
        }
        retry();
      }
      List<Long> done = waits.isEmpty() ? List.of(0L) : List.copyOf(waits);
      double rows = done.size() * (double) ROWS_A_BATCH;
      System.out.printf(
          "%3d %7.0f %7.0f %7.0f %7d %10.0f %11.0f  %s%n",
          second,
          rows * 1e9 / (System.nanoTime() - from),
          Quantiles.median().compute(done) / 1e6,
          Quantiles.percentiles().index(99).compute(done) / 1e6,
          open.get(),
          (logBytes(admin) - log) / rows,
          (cpuNanos(servers) - cpu) / 1e3 / rows,
          backends(admin));
    }
  }

  private void offer(long now) {
    // Zipf's law with an exponent of a half.
    List<Long> keys =
        random
            .doubles()
            .mapToLong(u -> (long) (u * u * ROWS))
            .distinct()
            .limit(ROWS_A_BATCH)
            .boxed()
            .toList();
    open.incrementAndGet();
    send(new Due(writers.get(random.nextInt(WRITERS)), keys, now));
  }

  private void retry() {
    for (int left = failed.size(); left > 0; left--) {
      send(failed.remove());
    }
    LockSupport.parkNanos(500_000);
  }

  private void send(Due due) {
    try (Scope zone = enforcer == null ? null : enforcer.enter("request")) {
      BatchWriter.Batch batch = due.writer.newBatch();
      for (long key : due.keys) {
        batch.add(key, new byte[200 + random.nextInt(600)]);
      }
      var unused =
          batch
              .send()
              .whenComplete(
                  (none, error) -> {
                    if (error == null) {
                      open.decrementAndGet();
                      waits.add(System.nanoTime() - due.at);
                    } else {
                      failed.add(due);
                    }
                  });
    }
  }

  private static long cpuNanos(List<Child> servers) {
    return Warehouse.cpuNanos(servers.stream().flatMap(server -> server.handle().descendants()));
  }

  private static long logBytes(Connection admin) throws SQLException {
    try (Statement sql = admin.createStatement();
        ResultSet row = sql.executeQuery("SELECT pg_current_wal_lsn() - '0/0'")) {
      row.next();
      return row.getLong(1);
    }
  }

  private static String backends(Connection admin) throws SQLException {
    TreeMap<String, Integer> counts = new TreeMap<>();
    try (Statement sql = admin.createStatement();
        ResultSet rows =
            sql.executeQuery(
                "SELECT coalesce(nullif(wait_event, 'ClientRead'), state) FROM pg_stat_activity"
                    + " WHERE backend_type = 'client backend' AND state <> 'idle'"
                    + " AND pid <> pg_backend_pid()")) {
      while (rows.next()) {
        counts.merge(rows.getString(1), 1, Integer::sum);
      }
    }
    return counts.toString();
  }
}
