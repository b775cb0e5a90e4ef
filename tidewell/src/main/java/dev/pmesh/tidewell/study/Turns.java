package dev.pmesh.tidewell.study;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.traffic.Arrivals;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Span;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A schedule for two clusters that stand side by side and get the load in turns of a few seconds.
 * Whatever else slows the machine then hits both alike, which runs of minutes cannot promise.
 *
 * <p>The part of the workload that its windows cover is cut into the turns. Steps at other rates
 * may follow, to find the capacity.
 */
public final class Turns {
  /** The window that measures a cluster while the other one has its turn. */
  static final String RESTING = "resting";

  /** Unmeasured load before a turn fills the queues, and after it fills the last batches. */
  private static final double LEAD_SECONDS = 1;

  private static final double TAIL_SECONDS = 0.5;

  /** Both warm up at once, so each gets this part of the rate. */
  private static final double WARM_UP_SHARE = 0.5;

  private final Workload workload;
  private final int count;
  private final double seconds;
  private final List<Double> steps;
  private final Map<String, Span> windows;
  private final double from;
  private final double to;

  /**
   * Cuts a workload into turns.
   *
   * @param workload as its file has it
   * @param seconds the measured length of a turn
   * @param steps the multiples of the base rate for further turns
   */
  public Turns(Workload workload, int count, double seconds, List<Double> steps) {
    Preconditions.checkArgument(count >= 2 && count <= 100, "there must be 2 to 100 turns");
    Preconditions.checkArgument(seconds >= 0.1 && seconds <= 20, "a turn must last 0.1 to 20 s");
    Preconditions.checkArgument(
        !workload.windows().containsKey(RESTING), "no window may be called %s", RESTING);
    this.workload = workload;
    this.count = count;
    this.seconds = seconds;
    this.steps = List.copyOf(steps);
    this.windows =
        workload.windows().isEmpty()
            ? Map.of("steady", new Span(0, workload.duration()))
            : workload.windows();
    this.from = windows.values().stream().mapToDouble(Span::from).min().orElseThrow();
    this.to = windows.values().stream().mapToDouble(Span::to).max().orElseThrow();
  }

  double seconds() {
    return seconds;
  }

  List<String> windows() {
    return List.copyOf(windows.keySet());
  }

  /** The names of a window's parts, one for each turn that it reaches into. */
  List<String> parts(String window) {
    return IntStream.range(0, count)
        .filter(
            turn ->
                window.equals(RESTING)
                    || part(Objects.requireNonNull(windows.get(window)), turn) != null)
        .mapToObj(turn -> window + "." + turn)
        .toList();
  }

  /** Copies the workload's file, with the times of side 0 or 1. Its faults are left out. */
  public void write(Path file, int side, Path copy) {
    ObjectNode json = Json.read(file, ObjectNode.class);
    json.put("duration_s", end());
    writeRate(json.putArray("rate"), side);
    writeWindows(json.putObject("windows"), side);
    List<JsonNode> kept = new ArrayList<>();
    for (JsonNode event : json.path("timeline")) {
      double at = event.path("at_s").asDouble();
      if (!event.has("role") && at < to) {
        kept.add(((ObjectNode) event).put("at_s", moved(at, side)));
      }
    }
    json.putArray("timeline").addAll(kept);
    json.path("requests").forEach(request -> moveSpan((ObjectNode) request, side));
    for (JsonNode hot : json.path("members").path("hot")) {
      moveSpan((ObjectNode) hot, side);
      if (hot.has("move_every_s")) {
        double every = hot.get("move_every_s").asDouble();
        ((ObjectNode) hot).put("move_every_s", every * 2 * slot() / cut());
      }
    }
    Json.write(copy, json);
  }

  /** Turn -1 is not measured: it is each side's first at the full rate. */
  private void writeRate(ArrayNode curve, int side) {
    Arrivals written = new Arrivals(workload, 1, 0, 1);
    curve.addArray().add(0).add(WARM_UP_SHARE * written.multiple(from));
    curve.addArray().add(0).add(0);
    for (int turn = -1; turn < count + steps.size(); turn++) {
      double at = from + Math.max(0, turn) * cut();
      double first = turn < count ? written.multiple(at) : steps.get(turn - count);
      double last = turn < count ? written.multiple(Math.nextDown(at + cut())) : first;
      double opens = slot() * (2 * (turn + 1) + side);
      double closes = slot() * (2 * (turn + 1) + side + 1);
      curve.addArray().add(opens).add(0);
      curve.addArray().add(opens).add(first);
      curve.addArray().add(closes).add(last);
      curve.addArray().add(closes).add(0);
    }
  }

  private void writeWindows(ObjectNode json, int side) {
    for (int turn = 0; turn < count; turn++) {
      double start = start(turn, side);
      for (var window : windows.entrySet()) {
        Span part = part(window.getValue(), turn);
        if (part != null) {
          json.putArray(window.getKey() + "." + turn)
              .add(start + part.from())
              .add(start + part.to());
        }
      }
      json.putArray(RESTING + "." + turn)
          .add(start(turn, 1 - side))
          .add(start(turn, 1 - side) + seconds);
    }
    for (int step = 0; step < steps.size(); step++) {
      double start = start(count + step, side);
      json.putArray(Staircase.window(step)).add(start).add(start + seconds);
    }
  }

  /** The seconds of a turn that lie in a window of the file, unless that is a mere sliver. */
  private @Nullable Span part(Span window, int turn) {
    double first = Math.max(0, (window.from() - from) / cut() - turn);
    double last = Math.min(1, (window.to() - from) / cut() - turn);
    return last - first < 0.1 ? null : new Span(first * seconds, last * seconds);
  }

  private void moveSpan(ObjectNode holder, int side) {
    for (String key : List.of("from_s", "to_s")) {
      if (holder.has(key)) {
        holder.put(key, moved(holder.get(key).asDouble(), side));
      }
    }
  }

  /** Where a second of the file falls in one side's run. */
  private double moved(double second, int side) {
    if (second <= from || second >= to) {
      return second <= from ? 0 : end();
    }
    double turns = (second - from) / cut();
    return start((int) turns, side) + (turns % 1) * seconds;
  }

  private double start(int turn, int side) {
    return slot() * (2 * (turn + 1) + side) + LEAD_SECONDS;
  }

  private double end() {
    return slot() * 2 * (1 + count + steps.size());
  }

  private double slot() {
    return LEAD_SECONDS + seconds + TAIL_SECONDS;
  }

  /** The seconds of the file that one turn stands for. */
  private double cut() {
    return (to - from) / count;
  }
}
