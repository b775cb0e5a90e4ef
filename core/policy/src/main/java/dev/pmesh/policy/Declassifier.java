package dev.pmesh.policy;

import java.util.BitSet;
import java.util.List;

/** A named, approved way to lower a label. */
public final class Declassifier {
  private final String name;
  private final List<String> services;
  private final BitSet remove;
  private final BitSet add;

  Declassifier(String name, Rule.Release rule, Vocabulary vocabulary) {
    this.name = name;
    this.services = rule.by();
    this.remove = vocabulary.ids(rule.remove());
    this.add = vocabulary.ids(rule.add());
  }

  /** Its name in the policy. */
  public String name() {
    return name;
  }

  /** Its place in the policy, in the form of {@link Reason#rule}. */
  public String rule() {
    return "declassifiers/" + name;
  }

  /** Whether the policy lets this service use it. */
  public boolean usableBy(String service) {
    return services.contains(service);
  }

  /** Removes exactly the listed categories, adds its own, and leaves the rest alone. */
  public Label apply(Label label) {
    BitSet categories = BitSet.valueOf(label.categories);
    categories.andNot(remove);
    categories.or(add);
    Label lowered = new Label(categories.toLongArray(), label.declared);
    return label.subjects == null ? lowered : lowered.with(label.subjects);
  }
}
