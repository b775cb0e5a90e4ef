package dev.pmesh.tidewell.traffic;

import dev.pmesh.tidewell.workload.Event;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.RatePoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The schedule of requests and queries: a Poisson process that follows the rate curve. Each of
 * several generators has a stream of its own. Warm-up traffic comes at negative times.
 */
public final class Arrivals {
  private static final double CLIMB_SECONDS = 45;

  private final Workload workload;
  private final Population population;
  private final double baseRate;
  private final double warmup;
  private final int generators;
  private final List<Flow.Request> requests;
  private final List<Flow.Query> queries;

  /** One request or query, and the second of the run at which it is due. */
  public record Arrival(double second, Cause cause) {}

  public Arrivals(Workload workload, double baseRate, double warmup, int generators) {
    this.workload = workload;
    this.population = new Population(workload);
    this.baseRate = baseRate;
    this.warmup = warmup;
    this.generators = generators;
    this.requests = workload.flows(Flow.Request.class);
    this.queries = workload.flows(Flow.Query.class);
  }

  public int generators() {
    return generators;
  }

  /** The most requests and queries that one generator sends in a second. */
  public double peakRate() {
    return baseRate * peakMultiple() * perRequest() / generators;
  }

  private double peakMultiple() {
    return workload.rate().stream().mapToDouble(RatePoint::multiple).max().orElse(1);
  }

  private double perRequest() {
    return 1 + queries.stream().mapToDouble(Flow.Query::perRequest).sum();
  }

  /** Hands over one generator's arrivals in order of time. */
  public void forEach(int generator, Consumer<Arrival> action) {
    SplittableRandom random = new SplittableRandom(Seeds.mix(workload.seed(), generator));
    Deque<Event.Probe> probes =
        new ArrayDeque<>(generator == 0 ? workload.timeline(Event.Probe.class) : List.of());
    double peak = peakMultiple();
    double perRequest = perRequest();
    double peakRate = peakRate();
    // Candidates come at the peak rate, and are thinned to the curve.
    for (double second = -warmup; second < workload.duration(); ) {
      second += random.nextExponential() / peakRate;
      while (!probes.isEmpty() && probes.getFirst().at() <= Math.min(second, workload.duration())) {
        Event.Probe probe = probes.removeFirst();
        action.accept(arrival(probe.at(), probe.kind(), population.firstHot(probe.at()), random));
      }
      if (second < workload.duration() && random.nextDouble() * peak < multiple(second)) {
        List<Flow.Request> active = activeAt(Math.max(0, second));
        if (random.nextDouble() * perRequest >= 1) {
          Flow query = Draws.weighted(queries, Flow.Query::perRequest, random);
          action.accept(arrival(second, query, population.actor(random), random));
        } else if (!active.isEmpty()) {
          Flow request = Draws.weighted(active, Flow.Request::weight, random);
          action.accept(arrival(second, request, population.actor(random), random));
        }
      }
    }
  }

  private List<Flow.Request> activeAt(double second) {
    return requests.stream().filter(r -> r.weight() > 0 && r.active().contains(second)).toList();
  }

  private Arrival arrival(double second, Flow flow, int actor, SplittableRandom random) {
    int target = population.target(random, second);
    return new Arrival(second, new Cause(flow.id(), random.nextLong(), actor, target, List.of()));
  }

  /**
   * The multiple of the base rate. The warm-up climbs to the first point in its first half, or
   * sooner.
   */
  public double multiple(double second) {
    List<RatePoint> curve = workload.rate();
    RatePoint before = curve.get(0);
    if (second < 0) {
      return before.multiple()
          * Math.min(1, 0.02 + (second + warmup) / Math.min(warmup / 2, CLIMB_SECONDS));
    }
    for (RatePoint after : curve) {
      if (second < after.second()) {
        double gap = after.second() - before.second();
        double along = gap > 0 ? (second - before.second()) / gap : 0;
        return before.multiple() + along * (after.multiple() - before.multiple());
      }
      before = after;
    }
    return before.multiple();
  }
}
