package dev.pmesh.audit.report;

import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where data went, busiest flow first.
 *
 * @param refusals transfers refused for now, by cause; they belong to no category
 */
public record FlowsView(
    List<FlowRow> flows, Map<String, Long> refusals, FlowGaps coverage, Unseen unseen) {

  /** The flows of a category and its descendants, and to one destination, where those are given. */
  public static FlowsView of(
      FlowReport report, Policy names, @Nullable String category, @Nullable String destination) {
    List<FlowRow> rows =
        matching(report, names, category)
            .filter(flow -> destination == null || isCalled(flow.destination(), destination))
            .sorted(Comparator.comparingLong(FlowCount::count).reversed())
            .map(flow -> FlowRow.of(flow, names))
            .toList();
    return new FlowsView(
        rows, report.total().refusals(), FlowGaps.of(report), unseen(report, names, category));
  }

  /** What no count of a category's flows shows. */
  public static Unseen unseen(FlowReport report, Policy names, @Nullable String category) {
    return Unseen.of(matching(report, names, category).toList(), names, category);
  }

  /** Whether a name that somebody typed, with or without a qualifier, stands for a counted one. */
  public static boolean isCalled(String counted, String typed) {
    return Qualifier.spellings(counted).contains(typed)
        || Qualifier.spellings(typed).contains(counted);
  }

  /**
   * The flows whose label has a category or one of its descendants, or may have had as its ids'
   * names are lost; all of them for null.
   */
  public static Stream<FlowCount> matching(
      FlowReport report, Policy names, @Nullable String category) {
    List<Label> wanted = Categories.under(names, category);
    return byTable(
        report.total().flows().stream()
            .filter(flow -> flow.outcome().isTransfer())
            .filter(
                flow ->
                    category == null
                        || !flow.canBeNamedBy(names)
                        || wanted.stream().anyMatch(flow.label()::covers)));
  }

  /** Adds up the flows that differ only in the columns that they read. */
  static Stream<FlowCount> byTable(Stream<FlowCount> flows) {
    Map<FlowCount, Long> sums = new LinkedHashMap<>();
    flows.forEach(
        flow ->
            sums.merge(
                new FlowCount(
                    flow.source(),
                    List.of(),
                    flow.destination(),
                    flow.label(),
                    flow.outcome(),
                    0,
                    flow.meaning()),
                flow.count(),
                Long::sum));
    return sums.entrySet().stream()
        .map(sum -> sum.getKey().with(sum.getKey().outcome(), sum.getValue()));
  }
}
