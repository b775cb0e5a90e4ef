package dev.pmesh.benchmarks;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.tidewell.service.Ranking;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntConsumer;

/**
 * Prints the CPU time that the stand-in's computing takes for some declared amounts. With the
 * argument {@code guarded}, for a JVM with the agent, each call is a labelled request.
 */
public final class RankingCost {
  private static final String POLICY =
      """
      purposes: [ranking]
      categories: {taste: {owner: privacy, allow: [ranking]}}
      destinations: {ranker: {kind: service, purposes: [ranking]}}
      sources: {/rank: [taste]}
      """;

  private static final int[] DECLARED_MICROS = {10, 25, 60, 220, 600};
  private static final int ROUNDS = 41;
  private static final long ROUND_NANOS = 30_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private RankingCost() {}

  public static void main(String[] args) {
    if (args.length == 0) {
      print(micros -> Ranking.compute(micros, System.nanoTime()));
      return;
    }
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      Enforcer enforcer = mesh.enforcer("ranker");
      print(
          micros -> {
            try (Scope request = enforcer.enter("/rank")) {
              Ranking.compute(micros, System.nanoTime());
            }
          });
    }
  }

  private static void print(IntConsumer request) {
    double[][] taken = new double[DECLARED_MICROS.length][ROUNDS];
    // The rounds below 0 are for the compilers.
    for (int round = -ROUNDS; round < ROUNDS; round++) {
      for (int i = 0; i < DECLARED_MICROS.length; i++) {
        taken[i][Math.max(round, 0)] = microsEach(request, DECLARED_MICROS[i]);
      }
    }
    for (int i = 0; i < DECLARED_MICROS.length; i++) {
      Arrays.sort(taken[i]);
      System.out.printf(
          Locale.ROOT,
          "%4d us declared: %8.1f at the median, %8.1f at best%n",
          DECLARED_MICROS[i],
          taken[i][ROUNDS / 2],
          taken[i][0]);
    }
  }

  private static double microsEach(IntConsumer request, int micros) {
    long from = THREADS.getCurrentThreadCpuTime();
    int calls = 0;
    do {
      for (int i = 0; i < 10; i++, calls++) {
        request.accept(micros);
      }
    } while (THREADS.getCurrentThreadCpuTime() - from < ROUND_NANOS);
    return (THREADS.getCurrentThreadCpuTime() - from) / 1e3 / calls;
  }
}
