package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.weaver.authors.Callers;
import org.jspecify.annotations.Nullable;

/** The work on this thread, as a writer and a reader of the heap. */
final class Actor {
  /** Whose policy has the exemptions for code in no zone. */
  private static volatile @Nullable Gate newest;

  private Actor() {}

  static void follow(Gate gate) {
    if (newest != gate) {
      newest = gate;
    }
  }

  /** Null if a write needs no stamp. */
  static @Nullable Label labelOfWrites() {
    return Memory.LINKED.clearance().labelOfWrites();
  }

  /** The same, worked out anew for this thread's zone. */
  static @Nullable Label labelOfWrites(@Nullable Zone zone) {
    Label held = labelHeld(zone);
    return held == null ? null : Initialisation.narrow(held);
  }

  /** The same, outside an {@link Initialisation}. */
  static @Nullable Label labelHeld(@Nullable Zone zone) {
    Label held = zone == null ? Custody.held().join(Variables.untracked()) : zone.label();
    // While the barriers are in, another service in this JVM may read what is written.
    boolean needless = !HeapBarriers.areInCode() && zone != null && zone.gate().hasOneLabel();
    return needless || Label.PUBLIC.covers(held) ? null : held;
  }

  static long request() {
    return Memory.LINKED.clearance().request();
  }

  static long request(@Nullable Zone zone) {
    return zone == null ? Stamp.SEVERAL : Custody.requestOf(zone);
  }

  /** What a write at the site would leave now. */
  static @Nullable Stamp stamp(Site site) {
    Label label = labelOfWrites();
    return label == null ? null : new Stamp(site, label, request(), null);
  }

  /** Woven code has read a place. A thread with no zone and no task keeps the label. */
  static void take(@Nullable Stamp stamp) {
    if (stamp != null) {
      raise(stamp, true);
    }
  }

  /**
   * Other code has read a place. The thread keeps the label only if that was for woven code, and
   * not for a server between two requests.
   */
  static void pass(@Nullable Stamp stamp) {
    if (stamp != null) {
      raise(stamp, false);
    }
  }

  /** As {@link #take}, for one field of an object. */
  static void takeField(@Nullable Stamp all, int name) {
    for (Stamp each = all; each != null; each = each.next()) {
      if (each.site().part == name) {
        raiseByOne(each, true);
      }
    }
  }

  static void raise(@Nullable Stamp all, boolean keep) {
    for (Stamp each = all; each != null; each = each.next()) {
      raiseByOne(each, keep);
    }
  }

  private static void raiseByOne(Stamp stamp, boolean keep) {
    Clearance own = Memory.LINKED.clearance();
    Label label = stamp.label();
    if (own.hasRead(label) || isExempt(stamp.site())) {
      return;
    }
    Initialisation unfed = Initialisation.unfed();
    if (!own.covers(label) && !Custody.wasReleased(stamp.request(), label)) {
      String origin = stamp.site().origin();
      if (!Custody.gain(label, origin) && (keep || Callers.isForWovenCode())) {
        Custody.gainOrKeep(label, origin);
      }
    }
    if (unfed != null) {
      unfed.hasRead(label);
    }
  }

  /**
   * As {@link #take}, but code in no zone holds the label only until the result is run.
   *
   * @return null if there is nothing to give back
   */
  static @Nullable Runnable borrow(Stamp stamp) {
    if (Memory.LINKED.clearance().hasRead(stamp.label()) || Custody.peekZone() != null) {
      take(stamp);
      return null;
    }
    return isExempt(stamp.site()) ? null : Custody.lend(stamp.label(), stamp.site().origin());
  }

  static boolean isExempt(Site writer) {
    Policy policy = policy();
    return policy != null && writer.isExemptUnder(policy);
  }

  /**
   * It is asked at each read, so a change of the exemptions holds at once for what is in memory.
   */
  private static @Nullable Policy policy() {
    Gate gate = gate();
    return gate == null ? null : gate.lastPolicy();
  }

  static @Nullable Gate gate() {
    Zone zone = Custody.peekZone();
    return zone == null ? newest : zone.gate();
  }
}
