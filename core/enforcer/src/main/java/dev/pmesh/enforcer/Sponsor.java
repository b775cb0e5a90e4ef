package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.policy.Label;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The zone that handed on work which runs in no zone. The work cannot send in it, but raises it:
 * what it reads can come back through a latch, a join or a library's fields, which carry no label.
 *
 * @param outlastsRequest whether the code that waits may do so after the request is over
 */
record Sponsor(Zone zone, boolean outlastsRequest) {

  /** Work that a finished request has left running serves others, and must not raise its peers. */
  boolean mayBeWaiting() {
    return outlastsRequest || !zone.isOver();
  }

  /** Whether an adapter wants to know of the zone's tasks, also when its request is over. */
  boolean awaitsTasks() {
    return zone.owner() instanceof Errand.Sender;
  }

  /** The zone of the latest that awaits its tasks. */
  static @Nullable Zone awaiting(List<Sponsor> sponsors) {
    for (int i = sponsors.size() - 1; i >= 0; i--) {
      if (sponsors.get(i).awaitsTasks()) {
        return sponsors.get(i).zone;
      }
    }
    return null;
  }

  boolean lacks(Label label) {
    return mayBeWaiting() && !zone.coversForAll(label);
  }
}
