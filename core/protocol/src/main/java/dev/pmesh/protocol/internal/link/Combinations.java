package dev.pmesh.protocol.internal.link;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/** A place with no enforcer may put together whatever it has been sent. */
public final class Combinations {
  private Combinations() {}

  /** Each member's consent is checked with her own data, and not with what came before it. */
  public static Label kindOf(Label label) {
    return label.apartFromConsent();
  }

  /** The forbidden combination that a label would complete with what a place holds, if any. */
  public static @Nullable Label completed(Destination place, Label held, Label label) {
    // What a tightening has forbidden by itself is no reason to withhold something else.
    Label permitted =
        Label.joinAll(
            held.withoutSubjects().parts().stream()
                .map(Combinations::kindOf)
                .filter(place::letsThrough)
                .toList());
    Label both = permitted.join(kindOf(label));
    return permitted.covers(kindOf(label)) || place.letsThrough(both) ? null : both;
  }
}
