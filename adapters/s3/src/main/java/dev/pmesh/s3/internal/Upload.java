package dev.pmesh.s3.internal;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import org.jspecify.annotations.Nullable;

/**
 * Watches a body on its way. Its seal went ahead in the headers, so to read the body must not raise
 * the zone. If it does, or the policy or an erasure now forbids the write, the upload is cut short,
 * and the server stores nothing.
 */
final class Upload {
  final Zone zone;
  private final Label sealed;
  private final Store store;
  private final ObjectItem item;
  private volatile Policy checkedBy;
  private volatile boolean copied;
  private volatile boolean outgrown;
  private volatile @Nullable Denial denial;

  /** Make it before the write's own check. */
  Upload(Zone zone, Label sealed, Store store, ObjectItem item) {
    this.zone = zone;
    this.sealed = sealed;
    this.store = store;
    this.item = item;
    this.checkedBy = zone.boundary().policy();
  }

  /** Call it with each piece in hand, and at the end. It does not wait. */
  void check() {
    if (!copied) {
      // An asynchronous body may come from a thread that is in no zone, or in another.
      zone.join(Agent.heldByThisThread(), "an upload's body");
      if (!sealed.covers(zone.label())) {
        outgrown = true;
        throw new IllegalStateException("the body has outgrown its label");
      }
    }
    if (denial == null) {
      denial = checkAgain();
    }
    if (denial != null) {
      throw new IllegalStateException("the write is no longer allowed");
    }
  }

  @SuppressWarnings("ReferenceEquality") // A policy is replaced, and never changed.
  private @Nullable Denial checkAgain() {
    try {
      Policy held = zone.boundary().policy();
      if (held == checkedBy) {
        return null;
      }
      checkedBy = held;
      return store.precheck(zone, sealed, item).denial();
    } catch (RefusedException noLease) {
      return Denial.of(noLease);
    }
  }

  /**
   * The guard has a copy of the whole body, into which nothing that the zone reads later can get.
   */
  void hasCopy() {
    check();
    copied = true;
  }

  boolean isOutgrown() {
    return outgrown;
  }

  @Nullable Denial denial() {
    return denial;
  }
}
