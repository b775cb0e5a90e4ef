package dev.pmesh.tidewell.study;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rates that rise in equal steps within one run. So the JVMs warm up once, and not for each rate.
 */
public record Staircase(double first, double last, int steps) {
  public Staircase {
    Preconditions.checkArgument(last > first, "the last rate must be above the first");
    Preconditions.checkArgument(steps >= 2 && steps <= 100, "there must be 2 to 100 steps");
  }

  List<Double> rates() {
    return IntStream.range(0, steps)
        .mapToObj(step -> first + (last - first) * step / (steps - 1))
        .toList();
  }

  /** Each step's rate, as a multiple of another. */
  public List<Double> multiplesOf(double base) {
    return rates().stream().map(rate -> rate / base).toList();
  }

  static String window(int step) {
    return "step-" + step;
  }

  /** Copies a valid workload file, with these steps as its rate and windows. The rest stays. */
  public void write(Path workload, Path copy) {
    ObjectNode json = WorkloadFile.whole(workload);
    double duration = json.get("duration_s").asDouble();
    ArrayNode curve = json.putArray("rate");
    ObjectNode windows = json.putObject("windows");
    for (int step = 0; step < steps; step++) {
      double from = duration * step / steps;
      double to = duration * (step + 1) / steps;
      double multiple = multiplesOf(first).get(step);
      curve.addArray().add(from).add(multiple);
      curve.addArray().add(to).add(multiple);
      windows.putArray(window(step)).add(from).add(to);
    }
    Json.write(copy, json);
  }
}
