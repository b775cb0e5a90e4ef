package dev.pmesh.simulation;

import com.google.common.base.Throwables;
import dev.pmesh.simulation.audit.AuditScenario;
import dev.pmesh.simulation.fence.FenceScenario;
import dev.pmesh.simulation.fence.FenceScenario.Kind;
import dev.pmesh.simulation.fence.LossScenario;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs seeds. Each one runs the audit, and the fence in four settings. It adds one with panels. */
public final class Simulation {
  private static final int ROUND = 50;

  /** What a range of seeds came to, with the number of runs that reached each mark. */
  record Summary(NavigableMap<Long, String> violations, Map<Mark, Long> reached, long steps) {
    List<Mark> unreached() {
      return Stream.of(Mark.values()).filter(mark -> !reached.containsKey(mark)).toList();
    }
  }

  private static final List<Consumer<World>> SCENARIOS =
      List.of(
          world -> new FenceScenario(world, 0, Kind.POLICIES).run(),
          world -> new FenceScenario(world, world.pick(List.of(3, 6)), Kind.POLICIES).run(),
          world -> new AuditScenario(world).run(),
          world -> new FenceScenario(world, world.pick(List.of(0, 3, 6)), Kind.CHOICES).run(),
          world -> new FenceScenario(world, world.pick(List.of(0, 3, 6)), Kind.LOSSES).run());

  /** These have three times the enforcers, so seeds take turns at them. */
  private static final List<Consumer<World>> WITH_PANELS =
      List.of(
          world -> new LossScenario(world).run(),
          world -> FenceScenario.withPanels(world).run(),
          world -> FenceScenario.withPanels(world).run(),
          world -> {
            if (world.chance(0.3)) {
              new LossScenario(world).runWithLargeEditions();
            } else {
              FenceScenario.withLargeEditions(world).run();
            }
          },
          world -> {
            if (world.chance(0.7)) {
              new LossScenario(world).runWithTwoLosses();
            } else {
              new LossScenario(world).runWithAReturn();
            }
          });

  private Simulation() {}

  /** {@code SEED} replays one seed with a trace. {@code FIRST LAST} runs a range. */
  public static void main(String[] args) {
    if (args.length < 1
        || args.length > 2
        || !Stream.of(args).allMatch(a -> a.matches("\\d{1,18}"))) {
      System.err.println("usage: evidence/simulation/run SEED | FIRST LAST");
      System.exit(2);
    }
    long first = Long.parseLong(args[0]);
    boolean passed =
        args.length == 1 ? replay(first) : report(batch(first, Long.parseLong(args[1])));
    System.exit(passed ? 0 : 1);
  }

  static List<World.Result> run(long seed, @Nullable Consumer<String> trace) {
    List<World.Result> results = new ArrayList<>();
    List<Consumer<World>> scenarios = new ArrayList<>(SCENARIOS);
    WITH_PANELS.stream().skip(seed % WITH_PANELS.size()).limit(1).forEach(scenarios::add);
    for (Consumer<World> scenario : scenarios) {
      World world = new World(seed, trace);
      try {
        scenario.accept(world);
      } catch (RuntimeException e) {
        world.log("checker", () -> Throwables.getStackTraceAsString(e));
        world.fail("exception: " + e);
      }
      results.add(world.result());
    }
    return results;
  }

  /** Stops after the first round of seeds that has a violation. */
  static Summary batch(long first, long last) {
    NavigableMap<Long, String> violations = new ConcurrentSkipListMap<>();
    Map<Mark, Long> reached = new ConcurrentHashMap<>();
    long steps = 0;
    for (long from = first; from <= last && violations.isEmpty(); from += ROUND) {
      steps +=
          LongStream.rangeClosed(from, Math.min(last, from + ROUND - 1))
              .parallel()
              .map(seed -> tally(seed, violations, reached))
              .sum();
    }
    return new Summary(violations, new TreeMap<>(reached), steps);
  }

  private static long tally(long seed, Map<Long, String> violations, Map<Mark, Long> reached) {
    long steps = 0;
    for (World.Result result : run(seed, null)) {
      if (result.violation() != null) {
        violations.putIfAbsent(seed, result.violation());
      }
      result.marks().forEach(mark -> reached.merge(mark, 1L, Long::sum));
      steps += result.steps();
    }
    return steps;
  }

  private static boolean replay(long seed) {
    return run(seed, System.out::println).stream().allMatch(result -> result.violation() == null);
  }

  private static boolean report(Summary summary) {
    summary.violations.forEach((seed, what) -> System.out.println("seed " + seed + ": " + what));
    if (!summary.violations.isEmpty()) {
      return false;
    }
    summary.reached.forEach((mark, runs) -> System.out.printf("%8d %s%n", runs, mark));
    summary.unreached().forEach(mark -> System.out.println("never reached: " + mark));
    System.out.println("no violation in " + summary.steps + " steps");
    return summary.unreached().isEmpty();
  }
}
