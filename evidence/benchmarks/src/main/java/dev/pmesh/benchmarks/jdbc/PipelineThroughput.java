package dev.pmesh.benchmarks.jdbc;

import com.google.common.math.Quantiles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The guarded {@link SqlClient} against the unguarded one, in alternating turns on one server with
 * TLS and fsync. Arguments: how many statements are under way (32), and the number of turns (7).
 */
public final class PipelineThroughput {
  private static final long TURN_NANOS = 700_000_000;
  private static final int WARM_UP_TURNS = 6;
  private static final String INSERT = "INSERT INTO %s (id, n, payload) VALUES (?, 1, ?)";
  private static final String APPEND = INSERT.formatted("log");
  private static final String UPSERT =
      INSERT.formatted("members") + " ON CONFLICT (id) DO UPDATE SET payload = excluded.payload";
  private static final byte[] PAYLOAD = new byte[Warehouse.PAYLOAD_BYTES];

  private enum Kind {
    LOOKUP,
    INSERT,
    UPSERT;

    CompletionStage<?> run(SqlClient client) {
      // A few members are far busier than the rest.
      long member =
          (long) (Warehouse.MEMBERS * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
      return switch (this) {
        case LOOKUP -> client.query("SELECT n, payload FROM members WHERE id = ?", member);
        case INSERT -> client.update(APPEND, System.nanoTime(), PAYLOAD);
        case UPSERT -> client.update(PipelineThroughput.UPSERT, member, PAYLOAD);
      };
    }
  }

  private record Side(
      Warehouse warehouse, SqlClient client, @Nullable Enforcer enforcer, List<double[]> turns) {
    void turn(Kind kind, int underWay) {
      Semaphore room = new Semaphore(underWay);
      AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
      long own = ownCpuNanos();
      long server = warehouse.serverCpuNanos();
      long start = System.nanoTime();
      int count = 0;
      for (; System.nanoTime() - start < TURN_NANOS; count++) {
        room.acquireUninterruptibly();
        try (Scope zone = enforcer == null ? null : enforcer.enter("request")) {
          var unused =
              kind.run(client)
                  .whenComplete(
                      (result, error) -> {
                        failure.compareAndSet(null, error);
                        room.release();
                      });
        }
      }
      room.acquireUninterruptibly(underWay);
      if (failure.get() != null) {
        throw new IllegalStateException(failure.get());
      }
      turns.add(
          new double[] {
            count * 1e9 / (System.nanoTime() - start),
            (ownCpuNanos() - own) / 1e3 / count,
            (warehouse.serverCpuNanos() - server) / 1e3 / count
          });
    }

    double median(int figure) {
      return Quantiles.median()
          .compute(turns.stream().skip(WARM_UP_TURNS).map(turn -> turn[figure]).toList());
    }
  }

  private PipelineThroughput() {}

  private static long ownCpuNanos() {
    return Warehouse.cpuNanos(Stream.of(ProcessHandle.current()));
  }

  public static void main(String[] args) throws Exception {
    int underWay = args.length > 0 ? Integer.parseInt(args[0]) : 32;
    int turns = args.length > 1 ? Integer.parseInt(args[1]) : 7;
    try (Warehouse warehouse = new Warehouse(0)) {
      warehouse.fill(true);
      warehouse.fill(false);
      Enforcer enforcer = warehouse.mesh.enforcer(Warehouse.SERVICE);
      System.out.println(
          "statement  plain/s  guarded/s  ratio  CPU us, client+server: plain, guarded");
      for (Kind kind : Kind.values()) {
        try (SqlClient bare =
                SqlClient.newBuilder(warehouse.source(false, Role.SERVICE)).buildUnguarded();
            SqlClient ours =
                SqlClient.newBuilder(warehouse.source(true, Role.SERVICE)).build(enforcer)) {
          Side plain = new Side(warehouse, bare, null, new ArrayList<>());
          Side guarded = new Side(warehouse, ours, enforcer, new ArrayList<>());
          for (int i = -WARM_UP_TURNS; i < turns; i++) {
            plain.turn(kind, underWay);
            guarded.turn(kind, underWay);
          }
          System.out.printf(
              "%-9s %8.0f %10.0f %6.2f  %.0f+%.0f, %.0f+%.0f%n",
              kind,
              plain.median(0),
              guarded.median(0),
              guarded.median(0) / plain.median(0),
              plain.median(1),
              plain.median(2),
              guarded.median(1),
              guarded.median(2));
        }
      }
    }
  }
}
