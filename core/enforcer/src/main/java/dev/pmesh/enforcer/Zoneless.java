package dev.pmesh.enforcer;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.internal.carry.SharedZone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All that a process has held, which is what its work in no zone may hold. In a service that only
 * observes, all such work shares one zone, which rises with every other.
 */
final class Zoneless {
  private static final String ORIGIN = AuditEvent.WORK_IN_NO_ZONE;
  private static final Pattern PLUMBING =
      Pattern.compile("(java|jdk|sun|dev\\.pmesh\\.(agent|enforcer|weaver))\\.");

  private static volatile @Nullable Gate newest;

  private final Gate gate;
  private final ProcessLabel process;
  private final AtomicReference<Label> everHeld = new AtomicReference<>(Label.PUBLIC);
  private final ThreadLocal<String> entryPoint = ThreadLocal.withInitial(Zoneless::entryPoint);

  /** What the process and the shared zone are known to have. A race may leave it too low. */
  private volatile Label noted = Label.PUBLIC;

  private volatile @Nullable Zone shared;

  @SuppressWarnings("StaticAssignmentInConstructor")
  Zoneless(Gate gate, ProcessLabel process) {
    this.gate = gate;
    this.process = process;
    newest = gate;
  }

  /** For code that names no enforcer: the shared zone, if the newest one only observes. */
  static @Nullable Zone ofNewest() {
    Gate last = newest;
    return last == null || last.hasLostLease() ? null : last.findZone();
  }

  Label everHeld() {
    return requireNonNull(everHeld.get()).join(process.floor());
  }

  void noteHeld(Label label) {
    if (!noted.covers(label)) {
      note(label);
    }
  }

  private void note(Label label) {
    process.hold(label);
    everHeld.accumulateAndGet(label, Label::join);
    Zone zone = shared;
    if (zone != null) {
      if (Thread.holdsLock(zone)) {
        return; // It is that zone which rises.
      }
      zone.join(label, ORIGIN);
    }
    // Last, as another thread that finds the label noted goes on at once.
    noted = noted.join(label);
  }

  boolean isShared(Zone zone) {
    return zone == shared;
  }

  /** The zone for a thread that has none but maybe the shared one. Null unless it is observed. */
  @Nullable Zone observed(@Nullable Zone bound) {
    if (bound == null) {
      entryPoint.remove();
    }
    // The record has no label, or each rise would need another.
    if (!gate.observes()
        || !gate.observeUntraced(Label.PUBLIC, entryPoint.get(), AuditEvent.NO_ZONE, "")) {
      leave();
      return null;
    }
    if (bound != null) {
      return bound;
    }
    Zone zone = open();
    zone.join(everHeld().join(Custody.ofResults()).join(Custody.ofPast()), ORIGIN);
    Scope.adopt(zone);
    return Scope.boundZone();
  }

  /** Leaves this thread with the shared zone's label, and without the zone. */
  void leave() {
    Zone zone = shared;
    if (zone != null && Scope.boundZone() == zone) {
      Custody.disinherit();
    }
  }

  private synchronized Zone open() {
    Zone zone = shared;
    if (zone == null) {
      zone = gate.open(Label.PUBLIC, ORIGIN, null);
      SharedZone.opened(zone);
      shared = zone;
    }
    return zone;
  }

  /** The outermost method of this thread's task, around which a zone is missing. */
  private static String entryPoint() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> !PLUMBING.matcher(frame.getClassName()).lookingAt())
                    .reduce((inner, outer) -> outer))
        .map(frame -> frame.getClassName() + "." + frame.getMethodName())
        .orElse("(unknown)");
  }
}
