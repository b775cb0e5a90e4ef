package dev.pmesh.benchmarks.jdbc;

import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import dev.pmesh.benchmarks.jdbc.Operations.Operation;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.internal.guard.CachedCheck;
import dev.pmesh.jdbc.internal.guard.Guard;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Guarded JDBC against plain JDBC, in alternating turns on one server with TLS and fsync.
 * Arguments: the number of tables (25000), of threads (4) and of turns (15), and a pattern for the
 * operations.
 */
public final class JdbcThroughput {
  private static final long TURN_NANOS = 400_000_000;
  private static final int WARM_UP_TURNS = 6;
  private static final int RUNS_TO_PLAN = 12;

  private final Warehouse warehouse;
  private final ExecutorService pool;

  private record Turn(double perSecond, double clientMicros, double serverMicros) {}

  private JdbcThroughput(Warehouse warehouse, ExecutorService pool) {
    this.warehouse = warehouse;
    this.pool = pool;
  }

  public static void main(String[] args) throws Exception {
    int tables = args.length > 0 ? Integer.parseInt(args[0]) : 25_000;
    int threads = args.length > 1 ? Integer.parseInt(args[1]) : 4;
    int turns = args.length > 2 ? Integer.parseInt(args[2]) : 15;
    String chosen = args.length > 3 ? args[3] : ".*";
    ExecutorService pool = Executors.newCachedThreadPool();
    try (Warehouse warehouse = new Warehouse(tables)) {
      Future<Double> enrolment = pool.submit(() -> warehouse.fill(true));
      warehouse.fill(false);
      System.out.printf("enrolling %d tables: %.1f s%n", tables, enrolment.get());
      new JdbcThroughput(warehouse, pool).run(threads, turns, chosen);
    } finally {
      pool.shutdownNow();
    }
  }

  private void run(int threads, int turns, String chosen) throws Exception {
    Enforcer enforcer = warehouse.mesh.enforcer(Warehouse.SERVICE);
    DataSource enrolled = warehouse.source(true, Role.SERVICE);
    for (int width : List.of(2, 20, 64, 130)) {
      String sql = Operations.join(width, warehouse.tables, new SplittableRandom(width));
      double nanos =
          CachedCheck.nanos(
              enforcer,
              enrolled,
              sql,
              name -> warehouse.label(Integer.parseInt(name.substring(1))));
      System.out.printf("label and check a cached %d-way join: %.2f us%n", width, nanos / 1000);
    }
    analyse(enforcer, enrolled);
    System.out.println(
        "operation       plain/s  guarded/s  ratio (quartiles)  CPU us, client+server: plain, guarded");
    try (GuardedDataSource source = new GuardedDataSource(enforcer, enrolled)) {
      for (Map.Entry<String, Operation> operation : Operations.all(warehouse.tables).entrySet()) {
        if (operation.getKey().matches(chosen)) {
          List<Connection> plain = connect(warehouse.source(false, Role.SERVICE), threads);
          List<Connection> guarded = connect(source, threads);
          prepare(operation.getValue(), plain, guarded, enforcer);
          List<Turn> plainTurns = new ArrayList<>();
          List<Turn> guardedTurns = new ArrayList<>();
          for (int i = -WARM_UP_TURNS; i < turns; i++) {
            plainTurns.add(turn(operation.getValue(), plain, null));
            guardedTurns.add(turn(operation.getValue(), guarded, enforcer));
          }
          print(operation.getKey(), plainTurns, guardedTurns);
          plain.addAll(guarded);
          for (Connection connection : plain) {
            connection.close();
          }
        }
      }
    }
  }

  /**
   * The driver prepares a statement on its fifth run, and the server keeps a plan five runs later.
   */
  private void prepare(
      Operation operation, List<Connection> plain, List<Connection> guarded, Enforcer enforcer)
      throws InterruptedException, ExecutionException {
    List<Callable<Void>> loops = new ArrayList<>();
    for (Connection connection : Iterables.concat(plain, guarded)) {
      loops.add(
          () -> {
            try (Scope zone = enforcer.enter("request")) {
              for (int i = 0; i < RUNS_TO_PLAN; i++) {
                operation.run(connection, new SplittableRandom());
              }
            }
            return null;
          });
    }
    for (Future<Void> loop : pool.invokeAll(loops)) {
      loop.get();
    }
  }

  private Turn turn(Operation operation, List<Connection> connections, @Nullable Enforcer enforcer)
      throws InterruptedException, ExecutionException {
    long server = warehouse.serverCpuNanos();
    long client = clientCpuNanos();
    long start = System.nanoTime();
    List<Callable<Long>> loops = new ArrayList<>();
    for (Connection connection : connections) {
      loops.add(
          () -> {
            SplittableRandom random = new SplittableRandom(ThreadLocalRandom.current().nextLong());
            long done = 0;
            for (; System.nanoTime() - start < TURN_NANOS; done++) {
              try (Scope zone = enforcer == null ? null : enforcer.enter("request")) {
                operation.run(connection, random);
              }
            }
            return done;
          });
    }
    long done = 0;
    for (Future<Long> loop : pool.invokeAll(loops)) {
      done += loop.get();
    }
    return new Turn(
        done * 1e9 / (System.nanoTime() - start),
        (clientCpuNanos() - client) / 1e3 / done,
        (warehouse.serverCpuNanos() - server) / 1e3 / done);
  }

  private void analyse(Enforcer enforcer, DataSource enrolled) throws SQLException {
    int width = 20;
    List<String> joins = new ArrayList<>();
    for (int first = 0; first + width <= warehouse.tables; first += width) {
      joins.add(Operations.join(IntStream.range(first, first + width).toArray()));
    }
    try (Database database = new Database(enrolled, enforcer.gate())) {
      Guard guard = new Guard(enforcer.gate(), database, false);
      System.out.printf(
          "analyse a new 20-way join: %.2f ms on tables never used before, %.2f ms on others%n",
          CachedCheck.analysisMillis(guard, joins), CachedCheck.analysisMillis(guard, joins));
    }
  }

  private static long clientCpuNanos() {
    return Warehouse.cpuNanos(Stream.of(ProcessHandle.current()));
  }

  private static void print(String name, List<Turn> plain, List<Turn> guarded) {
    List<Double> ratios = new ArrayList<>();
    for (int i = WARM_UP_TURNS; i < plain.size(); i++) {
      ratios.add(guarded.get(i).perSecond / plain.get(i).perSecond);
    }
    Map<Integer, Double> ratio = Quantiles.quartiles().indexes(1, 2, 3).compute(ratios);
    Turn before = median(plain);
    Turn after = median(guarded);
    System.out.printf(
        "%-14s %8.1f %10.1f   %.2f (%.2f-%.2f)   %.0f+%.0f, %.0f+%.0f%n",
        name,
        before.perSecond,
        after.perSecond,
        ratio.get(2),
        ratio.get(1),
        ratio.get(3),
        before.clientMicros,
        before.serverMicros,
        after.clientMicros,
        after.serverMicros);
  }

  private static Turn median(List<Turn> turns) {
    List<Turn> timed = turns.subList(WARM_UP_TURNS, turns.size());
    return new Turn(
        Quantiles.median().compute(timed.stream().map(Turn::perSecond).toList()),
        Quantiles.median().compute(timed.stream().map(Turn::clientMicros).toList()),
        Quantiles.median().compute(timed.stream().map(Turn::serverMicros).toList()));
  }

  private static List<Connection> connect(DataSource source, int count) throws SQLException {
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < count) {
      connections.add(source.getConnection());
    }
    return connections;
  }
}
