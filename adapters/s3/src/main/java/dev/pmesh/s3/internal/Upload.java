package dev.pmesh.s3.internal;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.policy.Label;

/**
 * Watches a body on its way. Its seal went ahead in the headers, so to read the body must not raise
 * the zone. If it does, the upload is cut short, and the server stores nothing.
 */
final class Upload {
  final Zone zone;
  private final Label sealed;
  private volatile boolean outgrown;

  Upload(Zone zone, Label sealed) {
    this.zone = zone;
    this.sealed = sealed;
  }

  /** Call it with each piece in hand, and at the end. */
  void check() {
    // An asynchronous body may come from a thread that is in no zone, or in another.
    zone.join(Agent.heldByThisThread(), "an upload's body");
    if (!sealed.covers(zone.label())) {
      outgrown = true;
      throw new IllegalStateException("the body has outgrown its label");
    }
  }

  boolean isOutgrown() {
    return outgrown;
  }
}
