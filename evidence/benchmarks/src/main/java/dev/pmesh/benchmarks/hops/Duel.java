package dev.pmesh.benchmarks.hops;

import com.google.common.math.Quantiles;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Compares closed-loop loads with a plain one in short slices, in turn, so that a busy machine
 * slows all alike. Client and server share the process, and the CPU time is that of both.
 */
final class Duel {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int WARM_UP_SLICES = 5 * Integer.getInteger("warmup", 30);
  private static final int SLICES = 5 * Integer.getInteger("seconds", 30);

  private Duel() {}

  /** Runs operations, checking each answer, until a {@code nanoTime}. Gives their number. */
  @FunctionalInterface
  interface Load {
    long runUntil(long deadline) throws Exception;
  }

  /** One blocking operation, which throws if its answer is wrong. */
  @FunctionalInterface
  interface Operation {
    void run() throws Exception;
  }

  private record Slice(double perSecond, double cpuMicros) {}

  private record Runner(String name, Load load, List<Slice> slices) {
    Runner(String name, Load load) {
      this(name, load, new ArrayList<>());
    }
  }

  static Load onThreads(ExecutorService pool, int threads, Operation operation) {
    return deadline -> {
      Callable<Long> loop =
          () -> {
            long count = 0;
            for (; System.nanoTime() - deadline < 0; count++) {
              operation.run();
            }
            return count;
          };
      long total = 0;
      for (Future<Long> done : pool.invokeAll(Collections.nCopies(threads, loop))) {
        total += done.get();
      }
      return total;
    };
  }

  static void run(String name, Load plain, Map<String, Load> rivals) throws Exception {
    List<Runner> runners = new ArrayList<>(List.of(new Runner("plain", plain)));
    rivals.forEach((rival, load) -> runners.add(new Runner(rival, load)));
    List<Runner> order = new ArrayList<>(runners);
    Random random = new Random(1);
    for (int round = -WARM_UP_SLICES / order.size(); round < SLICES / order.size(); round++) {
      Collections.shuffle(order, random);
      for (Runner runner : order) {
        Slice slice = slice(runner.load());
        if (round >= 0) {
          runner.slices().add(slice);
        }
      }
    }
    for (Runner runner : runners) {
      report(name + ", " + runner.name(), runner.slices(), runners.get(0).slices());
    }
  }

  /** For a load whose rival needs a JVM of its own. */
  static void alone(String name, Load load) throws Exception {
    List<Slice> slices = new ArrayList<>();
    for (int round = 0; round < WARM_UP_SLICES + SLICES; round++) {
      slices.add(slice(load));
    }
    slices.subList(0, WARM_UP_SLICES).clear();
    System.out.printf(
        Locale.ROOT,
        "%-36s %,9.0f/s %6.1f us CPU%n",
        name,
        median(slices, Slice::perSecond),
        median(slices, Slice::cpuMicros));
  }

  private static void report(String name, List<Slice> with, List<Slice> without) {
    double[] ratios =
        IntStream.range(0, with.size())
            .mapToDouble(i -> with.get(i).perSecond() / without.get(i).perSecond())
            .toArray();
    Map<Integer, Double> ratio = Quantiles.quartiles().indexes(1, 2, 3).compute(ratios);
    System.out.printf(
        Locale.ROOT,
        "%-36s %,9.0f/s %6.1f us CPU  %.2f of plain (quartiles %.2f to %.2f)%n",
        name,
        median(with, Slice::perSecond),
        median(with, Slice::cpuMicros),
        ratio.get(2),
        ratio.get(1),
        ratio.get(3));
  }

  private static double median(List<Slice> slices, Function<Slice, Double> figure) {
    return Quantiles.median().compute(slices.stream().map(figure).toList());
  }

  private static Slice slice(Load load) throws Exception {
    long cpu = SYSTEM.getProcessCpuTime();
    long start = System.nanoTime();
    long count = load.runUntil(start + SLICE_NANOS);
    return new Slice(
        count * 1e9 / (System.nanoTime() - start),
        (SYSTEM.getProcessCpuTime() - cpu) / 1e3 / count);
  }
}
