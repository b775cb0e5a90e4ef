package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;

/** For advice inside a library that copies an object, which leaves its stamps behind. */
public final class Stamped {
  private Stamped() {}

  /** This thread stores the value in a cache or a queue, where it may outlast its request. */
  public static void stored(Object value) {
    Legends.stored(value);
  }

  /** The label of all that woven code has stored in the object itself. */
  public static Label labelOf(Object holder) {
    Label all = Label.PUBLIC;
    for (Stamp each = Stamps.ofAll(holder); each != null; each = each.next()) {
      all = all.join(each.label());
    }
    return all;
  }
}
