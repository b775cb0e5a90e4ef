package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/**
 * How high a zone's label has risen, and whether its request is over. It does not refer to the
 * zone, so keeping it keeps nothing of the request alive. Application code has no need of it.
 */
public final class Level {
  private final @Nullable Level outer;
  volatile Label label;
  volatile boolean over;

  /** See {@link #accepts}. Only a request's own has any. */
  volatile Label accepted = Label.PUBLIC;

  Level(Label label, @Nullable Level outer) {
    this.label = label;
    this.outer = outer;
  }

  /** That of this thread's zone, if it has one. */
  public static @Nullable Level current() {
    Zone zone = Scope.boundZone();
    return zone == null ? null : zone.level();
  }

  public static Level of(Zone zone) {
    return zone.level();
  }

  /** That of the outermost zone around it. */
  public Level request() {
    return outer == null ? this : outer.request();
  }

  /** With that of the zones around it. */
  public Label label() {
    return outer == null ? label : label.join(outer.label());
  }

  /** Without that of the zones around it, which a declassifier may have lowered. */
  public Label ownLabel() {
    return label;
  }

  /**
   * Whether its zone has this label already. If so, that counts as read: see {@link Zone#learnt}.
   */
  public boolean accepts(Label data) {
    if (!label.covers(data)) {
      return false;
    }
    Level request = request();
    synchronized (request) {
      request.accepted = request.accepted.join(data);
    }
    return true;
  }

  /** Whether its zone is the other's, or an inner zone of that. */
  public boolean isWithin(Level other) {
    return this == other || (outer != null && outer.isWithin(other));
  }

  public boolean isOver() {
    return over || (outer != null && outer.isOver());
  }
}
