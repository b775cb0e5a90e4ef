package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.StoredLabel;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;

/** For each input of a footprint, the joined label of the rows seen so far. */
final class RowLabels {

  private final StoredLabel[] labels;

  RowLabels(Footprint footprint) {
    labels = new StoredLabel[footprint.inputs().size()];
    Arrays.fill(labels, StoredLabel.EMPTY);
  }

  StoredLabel get(int input) {
    return labels[input];
  }

  void add(int input, StoredLabel label) {
    labels[input] = labels[input].join(label);
  }

  /** Adds one label to each input, from a list with semicolons between. */
  @CanIgnoreReturnValue
  RowLabels addList(String list) {
    int from = 0;
    for (int i = 0; i < labels.length; i++) {
      int to = i == labels.length - 1 ? -1 : list.indexOf(';', from);
      to = to < 0 ? list.length() : to;
      add(i, StoredLabel.parse(list.substring(from, to)));
      from = Math.min(to + 1, list.length());
    }
    return this;
  }

  /** Adds the label in a column of each row to one input, counts the rows, and rewinds them. */
  @CanIgnoreReturnValue
  int addAll(int input, ResultSet rows, int column) throws SQLException {
    int count = 0;
    for (; rows.next(); count++) {
      add(input, StoredLabel.parse(rows.getString(column)));
    }
    rows.beforeFirst();
    return count;
  }
}
