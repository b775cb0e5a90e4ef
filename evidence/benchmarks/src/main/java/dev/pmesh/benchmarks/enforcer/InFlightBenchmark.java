package dev.pmesh.benchmarks.enforcer;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.testkit.TestMesh;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** A send on one enforcer that all threads share, with and without registering it as in flight. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 4, time = 1)
@Fork(1)
public class InFlightBenchmark {
  private final TestMesh mesh =
      TestMesh.start(
          """
          purposes: [matchmaking]
          categories:
            religion: {owner: privacy, allow: [matchmaking]}
          destinations:
            ranker: {kind: service, purposes: [matchmaking]}
            matches: {kind: sink, purposes: [matchmaking]}
          """);
  private final Gate gate = mesh.enforcer("ranker").gate();
  private final Target sink = gate.target("matches");
  private final Zone zone = gate.open(mesh.label("religion"), "benchmark", null);

  /** Half of the lease clock. It is not safe alone, as it stands still in a suspended host. */
  @Benchmark
  public long monotonicClock() {
    return System.nanoTime();
  }

  /** The floor of every check. */
  @Benchmark
  public long leaseClock() {
    return HolderClock.nanos();
  }

  @Benchmark
  public void checked() {
    requireAllowed(gate.trySend(zone, sink));
  }

  @Benchmark
  public long checkedInFlight() {
    try (Transfer transfer = gate.tryBegin(zone, zone.label(), sink)) {
      requireAllowed(transfer.denial());
      return transfer.deadlineNanos();
    }
  }

  @TearDown
  public void stop() {
    mesh.close();
  }

  private static void requireAllowed(@Nullable Denial denial) {
    if (denial != null) {
      throw denial.await();
    }
  }
}
