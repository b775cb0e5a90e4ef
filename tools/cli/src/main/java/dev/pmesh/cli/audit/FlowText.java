package dev.pmesh.cli.audit;

import dev.pmesh.audit.report.FlowGaps;
import dev.pmesh.audit.report.FlowRow;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.Replay;
import dev.pmesh.cli.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Flow counts in words. */
public final class FlowText {
  private static final int MAX_GAPS = 20;
  private static final int MAX_CHANGES = 50;

  private FlowText() {}

  static String flows(FlowsView view) {
    List<String> lines = new ArrayList<>();
    Table table = new Table().row("FROM", "TO", "OUTCOME", "COUNT", "LABEL");
    for (FlowRow flow : view.flows()) {
      table.row(flow.source(), flow.destination(), flow.outcome(), flow.count(), label(flow));
    }
    lines.add(view.flows().isEmpty() ? "No flow was reported." : table.toString());
    if (!view.refusals().isEmpty()) {
      lines.add("Refused for now, of any category: " + new TreeMap<>(view.refusals()));
    }
    lines.add(coverage(view.coverage()));
    view.unseen().notes().forEach(note -> lines.add("UNKNOWN: " + Output.printable(note)));
    return String.join("\n", lines);
  }

  /** What a candidate policy would do to recent traffic. */
  public static String replay(Replay replay) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Of "
            + replay.transfers()
            + " recent transfers, "
            + count(replay.broken())
            + " would now be blocked and "
            + count(replay.opened())
            + " would now be allowed.");
    if (!replay.relabelled().isEmpty() || !replay.downstream().isEmpty()) {
      lines.add(
          count(replay.relabelled())
              + " would get a stricter label, which may stop up to "
              + count(replay.downstream())
              + " further on.");
    }
    Table table = new Table();
    rows(table, "breaks", replay.broken());
    rows(table, "may break", replay.downstream());
    rows(table, "relabels", replay.relabelled());
    rows(table, "opens", replay.opened());
    if (!table.toString().isEmpty()) {
      lines.add(table.toString());
    }
    replay.unjudged().forEach(gap -> lines.add("GAP: " + gap));
    lines.add(coverage(replay.coverage()));
    return String.join("\n", lines);
  }

  static String label(@Nullable List<String> categories, @Nullable List<String> purposes) {
    if (categories == null) {
      return "(no valid label)";
    }
    return (categories.isEmpty() ? "(no category)" : String.join(", ", categories))
        + (purposes == null ? "" : " for " + purposes);
  }

  private static String label(FlowRow flow) {
    return label(flow.unlabelled() ? null : flow.categories(), flow.purposes());
  }

  private static void rows(Table table, String verb, List<Replay.Change> changes) {
    for (Replay.Change change : changes.subList(0, Math.min(MAX_CHANGES, changes.size()))) {
      FlowRow flow = change.flow();
      table.row(
          "  " + verb, flow.source() + " -> " + flow.destination(), flow.count(), change.reason());
    }
    if (changes.size() > MAX_CHANGES) {
      table.row("  " + verb, changes.size() - MAX_CHANGES + " more flows", "", "--json lists all");
    }
  }

  private static long count(List<Replay.Change> changes) {
    return changes.stream().mapToLong(change -> change.flow().count()).sum();
  }

  private static String coverage(FlowGaps coverage) {
    List<String> lines = new ArrayList<>();
    List<FlowGaps.Gap> gaps = coverage.gaps();
    for (FlowGaps.Gap gap : gaps.subList(0, Math.min(MAX_GAPS, gaps.size()))) {
      lines.add(
          "GAP: no counts from %s (%s) between %s and %s."
              .formatted(Output.printable(gap.service()), gap.enforcer(), gap.from(), gap.to()));
    }
    if (gaps.size() > MAX_GAPS) {
      lines.add("GAP: " + (gaps.size() - MAX_GAPS) + " more; --json lists all.");
    }
    if (coverage.uncounted() > 0) {
      lines.add("GAP: " + coverage.uncounted() + " transfers had too many distinct flows to list.");
    }
    if (!coverage.unreached().isEmpty()) {
      lines.add("GAP: no answer from " + String.join(", ", coverage.unreached().keySet()) + ".");
    }
    if (coverage.retainedFrom() != null) {
      lines.add("GAP: counts from before " + coverage.retainedFrom() + " are past retention.");
    }
    if (coverage.olderEnforcers() > 0) {
      lines.add(
          "GAP: "
              + coverage.olderEnforcers()
              + " enforcers of an older release count no copies made inside SQL.");
    }
    String until = coverage.reportedUntil() == null ? "" : " up to " + coverage.reportedUntil();
    lines.add(
        "Counted by "
            + coverage.enforcers()
            + " enforcers"
            + (lines.isEmpty() ? ", whose counts are complete" + until + "." : "."));
    return String.join("\n", lines);
  }
}
