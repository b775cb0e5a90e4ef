package dev.pmesh.tidewell.study;

import dev.pmesh.tidewell.report.Measures;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.study.Schedule.Part;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Some turns of one side, taken together.
 *
 * @param rested the CPU seconds by kind that the side used in the rests that go with them. Work
 *     that it puts off, such as compiling, is done then, and would otherwise be free.
 */
record Pool(Measures measures, Map<String, Double> rested) {
  static Pool of(List<Share> machines, List<Part> parts) {
    Map<String, Double> rested = new HashMap<>();
    for (Share machine : machines) {
      for (Part part : parts) {
        machine
            .cpuByWindow()
            .getOrDefault(part.rest(), Map.of())
            .forEach(
                (kind, micros) -> rested.merge(kind, part.share() * micros / 1e6, Double::sum));
      }
    }
    return new Pool(Measures.of(machines, Schedule.names(parts)), rested);
  }

  /** The CPU seconds of one kind of process, at work and at rest. */
  double cpu(String kind) {
    return measures.cpu().seconds().getOrDefault(kind, 0.0) + rested.getOrDefault(kind, 0.0);
  }

  double cpu() {
    return sum(measures.cpu().seconds()) + cpuAtRest();
  }

  double cpuAtRest() {
    return sum(rested);
  }

  double microsARequest(double seconds) {
    return 1e6 * seconds / Math.max(1, measures.requests().offered());
  }

  private static double sum(Map<String, Double> byKind) {
    return byKind.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
