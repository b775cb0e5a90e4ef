import io.r2dbc.postgresql.PostgresqlConnectionConfiguration;
import io.r2dbc.postgresql.PostgresqlConnectionFactory;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.pgclient.PgConnectOptions;
import io.vertx.pgclient.PgConnection;
import io.vertx.sqlclient.Tuple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Compares drivers ("reads") or ways to pipeline writes ("writes") under Poisson arrivals. */
public class Drivers {
  static final int PORT = 15999;
  static final String READ = "SELECT payload FROM members WHERE id = $1";
  static final String ADD = "INSERT INTO log VALUES ($1, repeat('x', 200)::bytea)";
  static final Vertx VERTX = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
  static final Random RANDOM = new Random(1);
  static final AtomicLong IDS = new AtomicLong(System.nanoTime());

  static PgConnection connect() {
    return PgConnection.connect(VERTX, new PgConnectOptions().setHost("127.0.0.1").setPort(PORT)
        .setUser("postgres").setDatabase("postgres").setCachePreparedStatements(true)).await();
  }

  public static void main(String[] args) throws Exception {
    Map<String, Consumer<Runnable>> ways = new LinkedHashMap<>();
    boolean reads = args[0].equals("reads");
    if (reads) {
      PgConnection vertx = connect();
      ways.put("vertx", done -> vertx.preparedQuery(READ).execute(Tuple.of((long) RANDOM.nextInt(100_000)))
          .onSuccess(rows -> { rows.iterator().next().getBuffer(0).getBytes(); done.run(); }));
      var r2dbc = new PostgresqlConnectionFactory(PostgresqlConnectionConfiguration.builder()
          .host("127.0.0.1").port(PORT).username("postgres").build()).create().block();
      ways.put("r2dbc", done -> r2dbc.createStatement(READ).bind(0, (long) RANDOM.nextInt(100_000)).execute()
          .flatMap(result -> result.map(row -> row.get(0, byte[].class))).subscribe(bytes -> {}, Throwable::printStackTrace, done));
    } else {
      for (int count : new int[] {1, 2, 4, 8}) {
        ways.put(count + " pipes", pipes(count, false));
      }
      ways.put("1 shared", pipes(1, true));
      ways.put("4 shared", pipes(4, true));
    }
    for (int turn = reads ? -1 : 0; turn < 3; turn++) {
      for (String rate : Arrays.copyOfRange(args, 1, args.length)) {
        ways.forEach((name, way) -> run(name, way, Integer.parseInt(rate), reads ? 2 : 1));
      }
    }
    System.exit(0);
  }

  /** If shared, all that waited while the pipes were busy commit together. */
  static Consumer<Runnable> pipes(int count, boolean shared) {
    PgConnection[] pipes = new PgConnection[count];
    Arrays.setAll(pipes, i -> connect());
    int[] depth = new int[count];
    List<Runnable> waiting = new ArrayList<>();
    var context = VERTX.getOrCreateContext();
    Runnable drain = new Runnable() {
      public void run() {
        int least = 0;
        for (int i = 0; i < count; i++) {
          least = depth[i] < depth[least] ? i : least;
        }
        int best = least;
        if (waiting.isEmpty() || (shared && depth[best] > 0)) {
          return;
        }
        List<Runnable> all = List.copyOf(waiting);
        waiting.clear();
        depth[best]++;
        pipes[best].preparedQuery(ADD).executeBatch(new ArrayList<>(all.stream().map(one -> Tuple.of(IDS.incrementAndGet())).toList()))
            .onSuccess(rows -> { depth[best]--; all.forEach(Runnable::run); run(); });
      }
    };
    return done -> context.runOnContext(none -> { waiting.add(done); drain.run(); });
  }

  static void run(String name, Consumer<Runnable> way, int rate, int seconds) {
    Semaphore room = new Semaphore(200);
    List<Long> waits = java.util.Collections.synchronizedList(new ArrayList<>());
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    long cpu = Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
    long start = System.nanoTime();
    for (long due = start; System.nanoTime() - start < seconds * 1e9; due += (long) (RANDOM.nextExponential() * 1e9 / rate)) {
      LockSupport.parkNanos(due - System.nanoTime());
      room.acquireUninterruptibly();
      long from = due;
      way.accept(() -> { waits.add(System.nanoTime() - from); room.release(); });
    }
    room.acquireUninterruptibly(200);
    double took = (System.nanoTime() - start) / 1e9;
    cpu = Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum() - cpu;
    waits.sort(null);
    int n = waits.size();
    System.out.printf("%6d offered %-9s %7.0f/s  p50 %7.2f  p99 %7.2f ms  %5.1f us%n",
        rate, name, n / took, waits.get(n / 2) / 1e6, waits.get(n * 99 / 100) / 1e6, cpu / 1e3 / n);
  }
}
