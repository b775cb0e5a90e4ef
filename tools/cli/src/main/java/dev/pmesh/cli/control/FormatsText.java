package dev.pmesh.cli.control;

import dev.pmesh.protocol.wire.FormatStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Who reads which formats, and who holds one back, in words. */
final class FormatsText {
  private static final String ROW = "%-16s %-8s %s";
  private static final int NAMES_SHOWN = 8;

  private FormatsText() {}

  /** Unless {@code all} is set, it shows only the formats that an upgrade would raise. */
  static String of(List<FormatStatus> formats, boolean all) {
    List<FormatStatus> behind =
        formats.stream()
            .filter(
                format ->
                    format.getWritten() < format.getNewest() || format.getHeldBackByCount() > 0)
            .toList();
    List<FormatStatus> shown = all ? formats : behind;
    if (shown.isEmpty()) {
      return "";
    }
    List<String> lines = new ArrayList<>();
    lines.add("\n\n" + ROW.formatted("FORMAT", "WRITTEN", "READ UP TO"));
    for (FormatStatus format : shown) {
      String readers =
          format.getReadersList().stream()
              .map(group -> group.getVersion() + " by " + names(group.getNamesList(), all))
              .collect(Collectors.joining("; "));
      lines.add(ROW.formatted(format.getName(), format.getWritten(), readers));
    }
    behind.forEach(format -> lines.add(advice(format, all)));
    return String.join("\n", lines);
  }

  private static String advice(FormatStatus format, boolean all) {
    String next = format.getName() + " " + format.getNewest();
    if (format.getWritten() == format.getNewest()) {
      return "%s is in use, which shuts out %s until upgraded."
          .formatted(next, names(format.getHeldBackByList(), all));
    }
    if (format.getRequired() == format.getNewest()) {
      return next + " is required, but not yet written. Run 'pmesh control upgrade' again.";
    }
    return format.getHeldBackByCount() == 0
        ? "All read " + next + ". Once no format is held back, run 'pmesh control upgrade'."
        : next + " is held back by " + names(format.getHeldBackByList(), all) + ".";
  }

  private static String names(List<String> names, boolean all) {
    return all || names.size() <= NAMES_SHOWN
        ? String.join(", ", names)
        : "%s and %d more"
            .formatted(
                String.join(", ", names.subList(0, NAMES_SHOWN)), names.size() - NAMES_SHOWN);
  }
}
