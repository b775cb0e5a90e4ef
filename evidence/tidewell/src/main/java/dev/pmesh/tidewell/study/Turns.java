package dev.pmesh.tidewell.study;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.traffic.Arrivals;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Span;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A schedule for clusters that stand side by side and get the load in turns of a few seconds.
 * Whatever else slows the machine then hits all alike, which runs of minutes cannot promise.
 *
 * <p>All get the same requests at the same age, since each runs the same schedule, one turn behind
 * the one before. The part of the workload that its windows cover is cut into the turns. Steps at
 * other rates may follow, to find the capacity.
 */
public final class Turns {
  /** The window that measures a cluster while the next one has its turn. */
  static final String RESTING = "resting";

  /** Unmeasured load before a turn fills the queues, and after it fills the last batches. */
  private static final double LEAD_SECONDS = 1;

  private static final double TAIL_SECONDS = 0.5;

  private final Workload workload;
  private final int sides;
  private final int count;
  private final double seconds;
  private final @Nullable Staircase stairs;
  private final List<Double> steps;
  private final Map<String, Span> windows;
  private final double from;
  private final double to;

  /**
   * Cuts a workload into turns.
   *
   * @param workload as its file has it
   * @param seconds the measured length of a turn
   * @param stairs the rates of further turns, if there are any
   * @param rate the base rate
   */
  public Turns(
      Workload workload,
      int sides,
      int count,
      double seconds,
      @Nullable Staircase stairs,
      double rate) {
    Preconditions.checkArgument(count >= 2 && count <= 100, "there must be 2 to 100 turns");
    Preconditions.checkArgument(seconds >= 0.1 && seconds <= 20, "a turn must last 0.1 to 20 s");
    Preconditions.checkArgument(
        !workload.windows().containsKey(RESTING), "no window may be called %s", RESTING);
    this.workload = workload;
    this.count = count;
    this.seconds = seconds;
    this.sides = sides;
    this.stairs = stairs;
    this.steps = stairs == null ? List.of() : stairs.multiplesOf(rate);
    this.windows =
        workload.windows().isEmpty()
            ? Map.of("steady", new Span(0, workload.duration()))
            : workload.windows();
    this.from = windows.values().stream().mapToDouble(Span::from).min().orElseThrow();
    this.to = windows.values().stream().mapToDouble(Span::to).max().orElseThrow();
  }

  public Schedule schedule() {
    Map<String, List<Schedule.Part>> parts = new LinkedHashMap<>();
    for (var window : windows.entrySet()) {
      for (int turn = 0; turn < count; turn++) {
        Span part = part(window.getValue(), turn);
        if (part != null) {
          double share = (part.to() - part.from()) / seconds;
          parts
              .computeIfAbsent(window.getKey(), name -> new ArrayList<>())
              .add(new Schedule.Part(name(window.getKey(), turn), name(RESTING, turn), share));
        }
      }
    }
    List<String> rests = IntStream.range(0, count).mapToObj(turn -> name(RESTING, turn)).toList();
    return new Schedule(parts, rests, seconds, stairs, Capacity.batchingMillis(workload));
  }

  private static String name(String window, int turn) {
    return window + "." + turn;
  }

  /** Copies the workload's file, with the turns' times. Its faults are left out. */
  public void write(Path file, int side, Path copy) {
    ObjectNode json = WorkloadFile.whole(file);
    json.put("duration_s", end() - delay(side));
    writeRate(json.putArray("rate"));
    writeWindows(json.putObject("windows"));
    List<JsonNode> kept = new ArrayList<>();
    for (JsonNode event : json.path("timeline")) {
      double at = event.path("at_s").asDouble();
      if (!event.has("role") && at < to) {
        kept.add(((ObjectNode) event).put("at_s", moved(at)));
      }
    }
    json.putArray("timeline").addAll(kept);
    json.path("requests").forEach(request -> moveSpan((ObjectNode) request));
    for (JsonNode hot : json.path("members").path("hot")) {
      moveSpan((ObjectNode) hot);
      if (hot.has("move_every_s")) {
        double every = hot.get("move_every_s").asDouble();
        ((ObjectNode) hot).put("move_every_s", every * sides * slot() / cut());
      }
    }
    Json.write(copy, json);
  }

  /** Turn -1 is not measured: it is each side's first at the full rate. */
  private void writeRate(ArrayNode curve) {
    Arrivals written = new Arrivals(workload, 1, 0, 1);
    // All warm up at once, and share the rate.
    curve.addArray().add(0).add(written.multiple(from) / sides);
    curve.addArray().add(0).add(0);
    for (int turn = -1; turn < count + steps.size(); turn++) {
      double at = from + Math.max(0, turn) * cut();
      double first = turn < count ? written.multiple(at) : steps.get(turn - count);
      double last = turn < count ? written.multiple(Math.nextDown(at + cut())) : first;
      double opens = opens(turn);
      double closes = opens + slot();
      curve.addArray().add(opens).add(0);
      curve.addArray().add(opens).add(first);
      curve.addArray().add(closes).add(last);
      curve.addArray().add(closes).add(0);
    }
  }

  private void writeWindows(ObjectNode json) {
    for (int turn = 0; turn < count; turn++) {
      double start = start(turn);
      for (var window : windows.entrySet()) {
        Span part = part(window.getValue(), turn);
        if (part != null) {
          json.putArray(name(window.getKey(), turn))
              .add(start + part.from())
              .add(start + part.to());
        }
      }
      double rest = start + slot();
      json.putArray(name(RESTING, turn)).add(rest).add(rest + seconds);
    }
    for (int step = 0; step < steps.size(); step++) {
      double start = start(count + step);
      json.putArray(Staircase.window(step)).add(start).add(start + seconds);
    }
  }

  /** The seconds of a turn that lie in a window of the file, unless that is a mere sliver. */
  private @Nullable Span part(Span window, int turn) {
    double first = Math.max(0, (window.from() - from) / cut() - turn);
    double last = Math.min(1, (window.to() - from) / cut() - turn);
    return last - first < 0.1 ? null : new Span(first * seconds, last * seconds);
  }

  private void moveSpan(ObjectNode holder) {
    for (String key : List.of("from_s", "to_s")) {
      if (holder.has(key)) {
        holder.put(key, moved(holder.get(key).asDouble()));
      }
    }
  }

  /** Where a second of the file falls in one side's run. */
  private double moved(double second) {
    if (second <= from || second >= to) {
      return second <= from ? 0 : end();
    }
    double turns = (second - from) / cut();
    return start((int) turns) + (turns % 1) * seconds;
  }

  /** The seconds by which a side starts after the first. */
  public double delay(int side) {
    return side * slot();
  }

  /** The first side's first turn waits for the end of the last side's warm-up. */
  private double opens(int turn) {
    return delay(sides - 1) + slot() * sides * (turn + 1);
  }

  private double start(int turn) {
    return opens(turn) + LEAD_SECONDS;
  }

  /** When, for the first side, the last one has had its last rest. None is judged before then. */
  private double end() {
    return opens(count + steps.size()) + slot();
  }

  private double slot() {
    return LEAD_SECONDS + seconds + TAIL_SECONDS;
  }

  /** The seconds of the file that one turn stands for. */
  private double cut() {
    return (to - from) / count;
  }
}
