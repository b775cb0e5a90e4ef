package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;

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

  boolean lacks(Label label) {
    return mayBeWaiting() && !zone.coversForAll(label);
  }
}
