package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.StoredLabel;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;

/** For each input of a footprint, the joined label of the rows seen so far. */
final class RowLabels {
  private static final int MAX_SEEN = 16;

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

  /** Adds the list in a column of each row, counts the rows, and rewinds them. */
  int addLists(ResultSet rows, int column) throws SQLException {
    // The rows mostly have a few lists between them, and the driver's bytes need no decoding.
    byte[][] seen = new byte[MAX_SEEN][];
    int distinct = 0;
    int count = 0;
    for (; rows.next(); count++) {
      byte[] list = rows.getBytes(column);
      if (!contains(seen, list)) {
        seen[distinct++ % MAX_SEEN] = list;
        addList(new String(list, StandardCharsets.UTF_8));
      }
    }
    rows.beforeFirst();
    return count;
  }

  private static boolean contains(byte[][] seen, byte[] list) {
    for (int i = 0; i < seen.length && seen[i] != null; i++) {
      if (Arrays.equals(seen[i], list)) {
        return true;
      }
    }
    return false;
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
