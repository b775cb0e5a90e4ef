package dev.pmesh.console;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Streams;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.FlowGaps;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.Misspelling;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Flows as a graph that a person can read at any size of fleet: the names with most blocks and
 * traffic stand alone, and the rest are folded into one node for each kind. No count is dropped.
 */
record FlowMap(
    List<Node> nodes,
    List<Edge> edges,
    Map<String, Long> refusals,
    FlowGaps coverage,
    List<String> unseen,
    @Nullable String hint) {
  /** For each kind, so that thousands of tables cannot crowd out the services. */
  private static final Map<String, Integer> ALONE = Map.of("service", 36, "topic", 8, "sink", 8);

  private static final int ALONE_OTHERWISE = 10;
  private static final int MAX_CATEGORIES = 12;
  private static final int MAX_INSIDE = 500;

  /**
   * {@code folded} is how many names the node stands for, or 0 if it is one by itself. The first of
   * those are {@code inside}.
   */
  record Node(String name, String kind, List<String> purposes, int folded, List<String> inside) {}

  /** The ends are places in the list of nodes. The categories are the first few that were seen. */
  record Edge(
      int from,
      int to,
      long allowed,
      long blocked,
      long observed,
      long shadowBlocked,
      long shadowAllowed,
      List<String> categories,
      List<String> blockedCategories,
      List<String> observedCategories) {}

  private record Ends(int from, int to) {}

  /** The flows of a category, if given, that touch {@code focus}, if given. */
  static FlowMap of(
      FlowReport report, Policy policy, @Nullable String category, @Nullable String focus) {
    List<FlowCount> flows =
        FlowsView.matching(report, policy, category)
            .map(f -> f.with(f.outcome().shown(), f.count()))
            .filter(
                f ->
                    focus == null
                        || FlowsView.isCalled(f.source(), focus)
                        || FlowsView.isCalled(f.destination(), focus))
            .toList();
    List<Node> nodes = new ArrayList<>();
    Map<String, Integer> places = new HashMap<>();
    byKind(flows, policy).forEach((kind, names) -> place(kind, names, nodes, places));
    Function<String, Integer> place = name -> places.getOrDefault(name, -1);
    Map<Ends, List<FlowCount>> byEnds =
        new TreeMap<>(comparing(Ends::from).thenComparing(Ends::to));
    for (FlowCount flow : flows) {
      Ends ends = new Ends(place.apply(flow.source()), place.apply(flow.destination()));
      byEnds.computeIfAbsent(ends, key -> new ArrayList<>()).add(flow);
    }
    List<Edge> edges = new ArrayList<>();
    byEnds.forEach((ends, some) -> edges.add(edge(ends, some, policy)));
    String hint = flows.isEmpty() ? Misspelling.among(policy, focus).orElse(null) : null;
    return new FlowMap(
        nodes,
        edges,
        report.total().refusals(),
        FlowGaps.of(report),
        FlowsView.unseen(report, policy, category).notes(),
        hint);
  }

  /** The names of each kind: in turns the one with most blocks, and the busiest. */
  private static Map<String, List<Destination>> byKind(List<FlowCount> flows, Policy policy) {
    Map<String, Long> blocked = new HashMap<>();
    Map<String, Long> all = new HashMap<>();
    for (FlowCount flow : flows) {
      for (String name : List.of(flow.source(), flow.destination())) {
        all.merge(name, flow.count(), Long::sum);
        blocked.merge(name, flow.outcome() == Outcome.ALLOWED ? 0 : flow.count(), Long::sum);
      }
    }
    Comparator<String> busiest =
        Comparator.<String>comparingLong(name -> -all.getOrDefault(name, 0L))
            .thenComparing(Comparator.naturalOrder());
    Comparator<String> mostBlocked =
        Comparator.<String>comparingLong(name -> -blocked.getOrDefault(name, 0L))
            .thenComparing(busiest);
    Map<String, List<Destination>> byKind = new TreeMap<>();
    all.keySet().stream()
        .collect(groupingBy(name -> policy.destination(name).kind().toString()))
        .forEach(
            (kind, names) ->
                byKind.put(
                    kind,
                    Streams.zip(
                            names.stream().sorted(mostBlocked),
                            names.stream().sorted(busiest),
                            List::of)
                        .flatMap(List::stream)
                        .distinct()
                        .map(policy::destination)
                        .toList()));
    return byKind;
  }

  private static void place(
      String kind, List<Destination> names, List<Node> nodes, Map<String, Integer> places) {
    int room = ALONE.getOrDefault(kind, ALONE_OTHERWISE);
    int alone = names.size() <= room ? names.size() : room - 1;
    for (int i = 0; i < names.size(); i++) {
      if (i < alone) {
        nodes.add(new Node(names.get(i).name(), kind, names.get(i).purposes(), 0, List.of()));
      } else if (i == alone) {
        List<String> inside =
            names.stream().skip(alone).limit(MAX_INSIDE).map(Destination::name).toList();
        nodes.add(new Node("", kind, List.of(), names.size() - alone, inside));
      }
      places.put(names.get(i).name(), nodes.size() - 1);
    }
  }

  private static Edge edge(Ends ends, List<FlowCount> flows, Policy policy) {
    return new Edge(
        ends.from,
        ends.to,
        count(flows, Outcome.ALLOWED),
        count(flows, Outcome.BLOCKED),
        count(flows, Outcome.OBSERVED),
        count(flows, Outcome.SHADOW_BLOCKED),
        count(flows, Outcome.SHADOW_ALLOWED),
        categories(flows, Outcome.ALLOWED, policy),
        categories(flows, Outcome.BLOCKED, policy),
        categories(flows, Outcome.OBSERVED, policy));
  }

  private static long count(List<FlowCount> flows, Outcome outcome) {
    return with(flows, outcome).mapToLong(FlowCount::count).sum();
  }

  private static List<String> categories(List<FlowCount> flows, Outcome outcome, Policy policy) {
    Map<Boolean, Label> joined = new HashMap<>();
    with(flows, outcome).forEach(f -> joined.merge(f.canBeNamedBy(policy), f.label(), Label::join));
    return Stream.concat(
            policy.categories(joined.getOrDefault(true, Label.PUBLIC)).stream(),
            Policy.EMPTY.categories(joined.getOrDefault(false, Label.PUBLIC)).stream())
        .limit(MAX_CATEGORIES)
        .toList();
  }

  private static Stream<FlowCount> with(List<FlowCount> flows, Outcome outcome) {
    return flows.stream().filter(flow -> flow.outcome() == outcome);
  }
}
