package dev.pmesh.tidewell.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.pmesh.checker.Findings;
import dev.pmesh.checker.Report;
import dev.pmesh.checker.Traffic;
import dev.pmesh.tidewell.judge.Answer;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Figures;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.report.Share.Injection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The outcome of a run. Measures leave out the warm-up, while the checker judges that too.
 *
 * @param fenceMs how long each accepted change to the policy took to be acknowledged
 * @param backlog acknowledged events that a consumer had not reached when the run was stopped
 * @param consent the checker's counts about members' choices; empty if there were none
 * @param routes the waits of completed requests, by "window/kind"
 * @param failures how often each cause made a step fail
 */
public record Result(
    int format,
    Share.Outline run,
    long rowsLoaded,
    @JsonUnwrapped Measures whole,
    List<Double> fenceMs,
    Report.Violations violations,
    long needlessBlocks,
    long backlog,
    long transfersJudged,
    long blocksJudged,
    long declassificationsJudged,
    Map<String, Long> consent,
    List<Report.Promise> promises,
    List<String> examples,
    Map<String, Measures> windows,
    Map<String, Measures.Spread> routes,
    Map<String, Traffic> sinks,
    List<Answer> changes,
    List<Injection> faults,
    List<String> notInjected,
    Map<String, Long> failures,
    List<String> problems,
    List<Second> seconds) {

  /** The requests that were due in one second of the run. */
  public record Second(
      int second,
      long allowed,
      long completed,
      @JsonSerialize(using = Unbounded.class) double p99Ms) {}

  /** Merges the shares of a run's machines. A missing one is a problem, not an error. */
  public static Result of(List<Share> shares) {
    Share first = shares.get(0);
    Share.Outline run = first.outline();
    Readings readings = Readings.sum(shares.stream().map(Share::readings).toList());
    Findings findings = Findings.merge(shares.stream().map(Share::findings).toList());
    Report report =
        Report.of(
            findings,
            run.topicsByConsumer(),
            shares.stream().allMatch(Share::drained) && missing(shares).isEmpty());
    Map<String, Measures> windows = new LinkedHashMap<>();
    for (String name : run.windows().keySet()) {
      windows.put(name, Measures.of(shares, List.of(name)));
    }
    Map<String, Measures.Spread> routes = new TreeMap<>();
    readings.windows().forEach((name, f) -> routes.put(name, Measures.spread(f, Wait.REQUEST)));
    routes.keySet().removeIf(name -> windows.containsKey(name) || name.startsWith(Readings.ROUTE));
    Map<String, Traffic> sinks = new LinkedHashMap<>();
    run.sinks()
        .forEach(s -> sinks.put(s, report.traffic().getOrDefault(s, new Traffic(0, 0, Map.of()))));
    List<Injection> faults = faults(shares);
    return new Result(
        Share.FORMAT,
        run,
        shares.stream().mapToLong(Share::rowsLoaded).sum(),
        Measures.of(shares, readings.whole()),
        first.changes().stream()
            .filter(a -> a.result() == Answer.Result.ACKNOWLEDGED && !run.options().baseline())
            .map(Answer::millis)
            .toList(),
        report.violations(),
        report.needlessBlocks(),
        report.backlog(),
        report.deliveries(),
        report.blocks(),
        report.declassifications(),
        findings.ofConsent(),
        report.promises(),
        report.examples(),
        windows,
        routes,
        sinks,
        first.changes(),
        faults,
        faults.stream()
            .flatMap(f -> f.notInjected().stream().map(why -> f.fault() + ": " + why))
            .toList(),
        readings.failures(),
        problems(shares),
        readings.seconds().entrySet().stream().map(e -> second(e.getKey(), e.getValue())).toList());
  }

  /** Whether the run went as planned, and the checker found every promise kept. */
  public boolean passed() {
    return problems.isEmpty() && promisesKept();
  }

  /** As {@link #passed}, except for the promises that a side without the mesh does not make. */
  public boolean sound() {
    return switch (run.options().side()) {
      case GUARDED -> passed();
      case BASELINE -> problems.isEmpty();
      case PEER ->
          problems.isEmpty()
              && violations.forbidden() + violations.weakened() + violations.lost() == 0
              && violations.unaudited() == declassificationsJudged;
    };
  }

  public boolean promisesKept() {
    return promises.stream().allMatch(Report.Promise::kept);
  }

  private static Second second(int second, Figures figures) {
    long allowed = Measures.allowed(figures);
    double p99 = Measures.percentile(figures.histogram(Wait.REQUEST), allowed, 99);
    return new Second(second, allowed, figures.count(Count.COMPLETED), p99);
  }

  /** Every machine lists every fault, in the timeline's order. */
  private static List<Injection> faults(List<Share> shares) {
    return IntStream.range(0, shares.get(0).faults().size())
        .mapToObj(i -> shares.stream().map(share -> share.faults().get(i)).toList())
        .map(
            parts ->
                new Injection(
                    parts.get(0).fault(),
                    parts.stream().flatMap(part -> part.hit().stream()).toList(),
                    parts.stream().mapToDouble(Injection::undoneAt).max().orElse(0),
                    parts.stream()
                        .flatMap(part -> part.notInjected().stream())
                        .distinct()
                        .toList()))
        .toList();
  }

  private static List<String> problems(List<Share> shares) {
    List<String> problems = new ArrayList<>();
    shares.forEach(share -> problems.addAll(share.problems()));
    shares.get(0).changes().stream()
        .filter(answer -> !answer.asExpected())
        .forEach(
            answer ->
                problems.add("the answer to '" + answer.change() + "' was " + answer.result()));
    if (!shares.stream().allMatch(Share::drained)) {
      problems.add("the consumers did not catch up in time, so not every event was followed");
    }
    if (!missing(shares).isEmpty()) {
      problems.add("no share from machines " + missing(shares));
    }
    return problems;
  }

  private static List<Integer> missing(List<Share> shares) {
    Set<Integer> present = shares.stream().map(Share::host).collect(Collectors.toSet());
    int machines = shares.get(0).outline().sizes().getOrDefault("machines", 1);
    return Stream.iterate(0, host -> host + 1)
        .limit(machines)
        .filter(h -> !present.contains(h))
        .toList();
  }
}
