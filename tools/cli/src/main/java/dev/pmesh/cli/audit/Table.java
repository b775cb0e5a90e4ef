package dev.pmesh.cli.audit;

import com.google.common.base.Strings;
import dev.pmesh.cli.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Aligned columns for a terminal. */
final class Table {

  private final List<List<String>> rows = new ArrayList<>();

  Table row(Object... cells) {
    rows.add(Stream.of(cells).map(cell -> Output.printable(cell.toString())).toList());
    return this;
  }

  @Override
  public String toString() {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.get(0).size()];
    for (List<String> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(Strings.padEnd(row.get(i), widths[i] + 2, ' '));
      }
      lines.add(line.toString().stripTrailing());
    }
    return String.join("\n", lines);
  }
}
