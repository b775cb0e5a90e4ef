package dev.pmesh.cli.policy;

import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.cli.Output;
import dev.pmesh.policy.internal.review.Diff;
import dev.pmesh.policy.internal.review.Reach;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Diffs and reaches for a terminal. Long lists are cut, and say so. */
final class ReviewText {
  private static final int MAX_NAMES = 12;
  private static final int MAX_LINES = 50;

  private ReviewText() {}

  static String of(Diff diff) {
    if (diff.edits().isEmpty()) {
      return "No rule differs.";
    }
    return String.join(
        "\n",
        section("Rules edited", diff.edits(), ReviewText::edit),
        section("Flows gained", diff.gained(), ReviewText::flows),
        section("Flows lost", diff.lost(), ReviewText::flows),
        section(
            "Approvals needed",
            List.copyOf(diff.approvals().entrySet()),
            owner -> owner.getKey() + ": " + String.join("; ", owner.getValue())));
  }

  static String of(CopiesView copies) {
    List<String> lines = new ArrayList<>();
    lines.add(
        section("Stores that may hold earlier copies", copies.stores(), s -> stores(s, copies)));
    if (!copies.gaps().isEmpty()) {
      lines.add(section("Gaps in the recorded flows", copies.gaps(), Output::printable));
    }
    if (!copies.memory().isEmpty()) {
      lines.add(
          section("Services that may have some in memory", copies.memory(), s -> state(s, copies)));
    }
    if (!copies.toRestart().isEmpty()) {
      lines.add(
          "Once it is applied, all that their running processes send carries what is open here. Restart them then.");
    }
    if (copies.open() > 0) {
      lines.add(
          copies.open()
              + " open. Before it can be applied, give each the category in 'sources', or have the"
              + " owner run 'pmesh policy waive'.");
    }
    return String.join("\n", lines);
  }

  private static String state(CopiesView.Stores stores, CopiesView copies) {
    List<String> states = new ArrayList<>();
    for (String category : stores.open()) {
      String owner = copies.owners().getOrDefault(category, "");
      states.add(
          "OPEN for %s (%s)".formatted(category, owner.isEmpty() ? "any owner" : "owner " + owner));
    }
    stores.labelled().forEach(category -> states.add("labelled " + category));
    stores.waived().forEach(category -> states.add("waived for " + category));
    return Output.printable(names(stores.names()) + ": " + names(states));
  }

  private static String stores(CopiesView.Stores stores, CopiesView copies) {
    String why =
        stores.path().isEmpty()
            ? "no recorded flow, but the policy allowed one during a gap"
            : String.join(" -> ", stores.path());
    return state(stores, copies) + "\n    " + Output.printable(why);
  }

  static String of(Reach reach) {
    Map<Boolean, List<Reach.Route>> direct =
        reach.routes().stream()
            .collect(Collectors.partitioningBy(route -> route.through().isEmpty()));
    return String.join(
        "\n",
        "%s, owned by %s, under policy version %d"
            .formatted(reach.category(), reach.owner(), reach.version()),
        "Purposes permitted: " + names(reach.purposes()),
        section("May go to", direct.getOrDefault(true, List.of()), ReviewText::route),
        section("Once declassified", direct.getOrDefault(false, List.of()), ReviewText::route));
  }

  private static String edit(Diff.Edit edit) {
    return edit.rule()
        + (edit.before() == null ? "" : "\n    - " + edit.before())
        + (edit.after() == null ? "" : "\n    + " + edit.after());
  }

  private static String flows(Diff.Flows flows) {
    return names(flows.categories()) + " -> " + names(flows.destinations());
  }

  private static String route(Reach.Route route) {
    return "%s (%s, %s)%s"
        .formatted(
            names(route.destinations()),
            route.kind(),
            route.purposes().isEmpty() ? "carrier" : "for " + names(route.purposes()),
            route.through().isEmpty() ? "" : " through " + names(route.through()));
  }

  private static <T> String section(String title, List<T> items, Function<T, String> line) {
    return title + ":" + (items.isEmpty() ? " " : "\n  ") + list(items, line, MAX_LINES, "\n  ");
  }

  private static String names(List<String> names) {
    return list(names, Function.identity(), MAX_NAMES, ", ");
  }

  private static <T> String list(
      List<T> items, Function<T, String> text, int most, String between) {
    String shown = items.stream().limit(most).map(text).collect(Collectors.joining(between));
    int rest = items.size() - most;
    return items.isEmpty()
        ? "none"
        : shown + (rest > 0 ? between + "and " + rest + " more (see --json)" : "");
  }
}
