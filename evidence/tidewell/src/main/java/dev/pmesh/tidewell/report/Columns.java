package dev.pmesh.tidewell.report;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A table as text, whose columns are as wide as their cells. The first is set to the left. */
final class Columns {
  private final List<List<String>> rows = new ArrayList<>();

  Columns(Object... heads) {
    row(heads);
  }

  void row(Object... cells) {
    rows.add(Stream.of(cells).map(String::valueOf).toList());
  }

  /** A figure with about three digits. */
  static String number(double figure) {
    String format =
        Math.abs(figure) >= 100 ? "%.0f" : Math.abs(figure) >= 1 || figure == 0 ? "%.1f" : "%.2f";
    return Double.isFinite(figure) ? String.format(Locale.ROOT, format, figure) : "failed";
  }

  /** Nothing, if it has only its heads. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      text.append(Strings.padEnd(row.get(0), width(0), ' '));
      for (int column = 1; column < row.size(); column++) {
        text.append(Strings.padStart(row.get(column), width(column) + 2, ' '));
      }
      text.append('\n');
    }
    return rows.size() == 1 ? "" : "\n" + text;
  }

  private int width(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0);
  }
}
