package dev.pmesh.promisecheck.client;

import dev.pmesh.policy.Label;
import dev.pmesh.promisecheck.history.Rules;
import java.util.List;
import java.util.function.Function;

/** Translates between the mesh's labels and the check's bits. */
public final class Categories {
  private final List<Label> labels;

  public Categories(Function<String, Label> byName) {
    labels = Rules.CATEGORIES.stream().map(byName).toList();
  }

  public int bits(Label label) {
    int bits = 0;
    for (int i = 0; i < labels.size(); i++) {
      bits |= label.covers(labels.get(i)) ? 1 << i : 0;
    }
    return bits;
  }

  Label label(int bits) {
    Label label = Label.PUBLIC;
    for (int i = 0; i < labels.size(); i++) {
      label = (bits & (1 << i)) == 0 ? label : label.join(labels.get(i));
    }
    return label;
  }
}
