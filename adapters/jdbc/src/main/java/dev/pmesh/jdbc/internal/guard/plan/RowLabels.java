package dev.pmesh.jdbc.internal.guard.plan;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.StoredLabel;
import java.util.Arrays;

/** For each input of a footprint, the joined label of the rows seen so far. */
public final class RowLabels {

  private final StoredLabel[] labels;

  public RowLabels(Footprint footprint) {
    labels = new StoredLabel[footprint.inputs().size()];
    Arrays.fill(labels, StoredLabel.EMPTY);
  }

  public StoredLabel get(int input) {
    return labels[input];
  }

  public void add(int input, StoredLabel label) {
    labels[input] = labels[input].join(label);
  }

  /** Adds one label to each input, from a list with semicolons between. */
  @CanIgnoreReturnValue
  public RowLabels addList(String list) {
    int from = 0;
    for (int i = 0; i < labels.length; i++) {
      int to = i == labels.length - 1 ? -1 : list.indexOf(';', from);
      to = to < 0 ? list.length() : to;
      add(i, StoredLabel.parse(list.substring(from, to)));
      from = Math.min(to + 1, list.length());
    }
    return this;
  }
}
