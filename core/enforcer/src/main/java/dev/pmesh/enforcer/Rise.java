package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/** A label after one more input, with the inputs before it. */
record Rise(Label label, String origin, Label joined, @Nullable Rise before, int depth) {
  static final Rise NONE = new Rise(Label.PUBLIC, "", Label.PUBLIC, null, 0);

  private static final int MAX_TRAIL = 32;

  static Rise first(Label label, String origin) {
    return new Rise(label, origin, label, null, 1);
  }

  /** The same object if the input adds nothing. */
  Rise with(Label more, String from) {
    if (label.covers(more)) {
      return this;
    }
    return depth < MAX_TRAIL
        ? new Rise(label.join(more), from, more, this, depth + 1)
        : new Rise(label.join(more), "several others", joined.join(more), before, MAX_TRAIL);
  }

  Rise and(@Nullable Rise other) {
    if (other == null || label.covers(other.label)) {
      return this;
    }
    return depth == 0 ? other : and(other.before).with(other.joined, other.origin);
  }

  /** Gives the zone each input, under its own origin. */
  void raise(Zone zone) {
    if (before != null) {
      before.raise(zone);
    }
    if (depth > 0) {
      zone.join(joined, origin);
    }
  }
}
