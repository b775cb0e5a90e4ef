package dev.pmesh.tidewell.run;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Deals processes out over cores, evenly and with few moves. One that fits nowhere gets none. */
final class Homes {
  /** A fuller core would make its processes queue while others are idle. */
  private static final double FULL = 0.7;

  /** A move costs a cold cache, so a process stays unless another core is this much emptier. */
  private static final double SLACK = 0.1;

  private Homes() {}

  /**
   * Each process's core, from 0.
   *
   * @param loads the share of a core that each process uses
   */
  static <P> Map<P, Integer> deal(Map<P, Double> loads, Map<P, Integer> before, int cores) {
    double[] taken = new double[cores];
    double[] promised = new double[cores];
    before.forEach((process, core) -> promised[core] += loads.getOrDefault(process, 0.0));
    Map<P, Integer> homes = new HashMap<>();
    List<Map.Entry<P, Double>> busiestFirst =
        loads.entrySet().stream()
            .sorted(Map.Entry.<P, Double>comparingByValue().reversed())
            .toList();
    for (Map.Entry<P, Double> process : busiestFirst) {
      double load = process.getValue();
      Integer old = before.get(process.getKey());
      if (old != null) {
        promised[old] -= load;
      }
      int emptiest =
          IntStream.range(0, cores)
              .boxed()
              .min(Comparator.comparingDouble(core -> taken[core] + promised[core]))
              .orElseThrow();
      boolean stays =
          old != null
              && taken[old] + load <= FULL
              && taken[old] + promised[old] <= taken[emptiest] + promised[emptiest] + SLACK;
      int core = old != null && stays ? old : emptiest;
      if (taken[core] + load <= FULL) {
        taken[core] += load;
        homes.put(process.getKey(), core);
      }
    }
    return homes;
  }
}
