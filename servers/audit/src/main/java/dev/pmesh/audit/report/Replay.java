package dev.pmesh.audit.report;

import dev.pmesh.audit.copies.Lineage;
import dev.pmesh.audit.copies.Sightings;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.audit.FlowReplay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Recent flows judged again under a candidate policy, busiest first.
 *
 * @param transfers how many transfers and declassifications were replayed
 * @param broken allowed then and now, and blocked by the candidate
 * @param opened blocked then and now, and allowed by the candidate
 * @param relabelled still allowed, with a stricter label from a source or a declassifier
 * @param downstream blocked by the candidate wherever they carry data that was relabelled
 * @param unjudged what the counts cannot tell of this candidate
 */
public record Replay(
    long transfers,
    List<Change> broken,
    List<Change> opened,
    List<Change> relabelled,
    List<Change> downstream,
    List<String> unjudged,
    FlowGaps coverage) {

  /** A flow, with what it gains or the reason of the policy that blocks it. */
  public record Change(FlowRow flow, String reason) {}

  /** Replays a report. The candidate must have been made from {@code current}. */
  public static Replay of(FlowReport report, Policy current, Policy candidate) {
    List<FlowCount> flows =
        report.total().flows().stream().filter(flow -> flow.canBeNamedBy(current)).toList();
    FlowReplay retrial = new FlowReplay(current, candidate);
    Map<FlowCount, Label> upstream = upstream(flows, Sightings.of(report), retrial);
    Map<Boolean, List<FlowCount>> breaks =
        flows.stream().collect(Collectors.partitioningBy(flow -> retrial.breaks(flow).isPresent()));
    List<FlowCount> others = breaks.getOrDefault(false, List.of());
    return new Replay(
        flows.stream().filter(Replay::isReplayed).mapToLong(FlowCount::count).sum(),
        changes(breaks.getOrDefault(true, List.of()), current, retrial::breaks),
        changes(others, current, retrial::opens),
        changes(others, current, flow -> relabelling(flow, retrial)),
        changes(
            others,
            current,
            flow ->
                Optional.ofNullable(upstream.get(flow))
                    .flatMap(gain -> retrial.breaks(flow, gain))),
        retrial.unjudged(flows),
        FlowGaps.of(report));
  }

  private static boolean isReplayed(FlowCount flow) {
    return flow.outcome() == Outcome.ALLOWED
        || flow.outcome().shown() == Outcome.BLOCKED
        || flow.outcome() == Outcome.OMITTED
        || flow.outcome() == Outcome.DECLASSIFIED;
  }

  /** What each flow may gain from the flows before it. */
  private static Map<FlowCount, Label> upstream(
      List<FlowCount> flows, Sightings seen, FlowReplay retrial) {
    Policy current = retrial.current();
    Lineage lineage =
        new Lineage(
            flows,
            retrial.candidate(),
            to -> seen.kind(to, current.destination(to).kind()),
            Map.of());
    Map<Label, Lineage.Spread> spreads = new HashMap<>();
    Growth growth = Growth.between(current, retrial.candidate());
    growth
        .sources()
        .forEach((part, names) -> spreads.computeIfAbsent(part, lineage::spread).addSources(names));
    for (FlowCount flow : flows) {
      if (flow.outcome() == Outcome.DECLASSIFIED) {
        Label was = result(current, flow);
        for (Label part : gained(was, result(retrial.candidate(), flow))) {
          spreads.computeIfAbsent(part, lineage::spread).addHeld(flow.source(), was);
        }
      }
    }
    Map<FlowCount, Label> gains = new HashMap<>();
    spreads.forEach(
        (part, spread) -> spread.carriers().forEach(f -> gains.merge(f, part, Label::join)));
    // The counts do not say which columns a write fills, so any write may meet a column's source.
    Map<String, Label> ofColumns = new HashMap<>();
    growth
        .sources()
        .forEach(
            (part, names) ->
                names.stream()
                    .flatMap(name -> Growth.tableOf(retrial.candidate(), name).stream())
                    .forEach(table -> ofColumns.merge(table, part, Label::join)));
    for (FlowCount flow : flows) {
      Label gain = ofColumns.get(flow.destination());
      if (gain != null
          && isRefusedBy(retrial.candidate(), flow.destination(), flow.label().join(gain))) {
        gains.merge(flow, gain, Label::join);
      }
    }
    return gains;
  }

  private static boolean isRefusedBy(Policy policy, String table, Label label) {
    return policy.destination(table).check(label) != Verdict.ALLOW;
  }

  private static Optional<Supplier<String>> relabelling(FlowCount flow, FlowReplay retrial) {
    List<Label> parts =
        switch (flow.outcome()) {
          case ALLOWED -> gained(flow.label(), retrial.gain(flow));
          case DECLASSIFIED ->
              gained(result(retrial.current(), flow), result(retrial.candidate(), flow));
          default -> List.of();
        };
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(() -> "gains " + retrial.candidate().describe(Label.joinAll(parts)));
  }

  /** What a policy's declassifier makes of a flow. One that is gone lowers nothing. */
  private static Label result(Policy policy, FlowCount flow) {
    return policy
        .declassifier(flow.destination())
        .filter(declassifier -> declassifier.usableBy(flow.source()))
        .map(declassifier -> declassifier.apply(flow.label()))
        .orElse(flow.label());
  }

  private static List<Label> gained(Label before, Label after) {
    return after.parts().stream().filter(part -> !before.covers(part)).toList();
  }

  /** The flows for which there is a reason, with those added up that differ only in columns. */
  private static List<Change> changes(
      List<FlowCount> flows, Policy names, Function<FlowCount, Optional<Supplier<String>>> judge) {
    Map<String, List<FlowCount>> byReason = new LinkedHashMap<>();
    for (FlowCount flow : flows) {
      judge
          .apply(flow)
          .ifPresent(why -> byReason.computeIfAbsent(why.get(), w -> new ArrayList<>()).add(flow));
    }
    return byReason.entrySet().stream()
        .flatMap(
            alike ->
                FlowsView.byTable(alike.getValue().stream())
                    .map(flow -> new Change(FlowRow.of(flow, names), alike.getKey())))
        .sorted(Comparator.comparingLong(change -> -change.flow.count()))
        .toList();
  }
}
