package dev.pmesh.enforcer;

import io.grpc.Context;
import org.jspecify.annotations.Nullable;

/**
 * A zone's binding to a thread, to be closed on that thread with try-with-resources.
 *
 * <p>The zone is also put in gRPC's {@link Context}, so it goes wherever a service propagates that.
 * Any code can swap a context, so a zone that comes with one adds to the thread's own, and never
 * replaces it.
 */
public final class Scope implements AutoCloseable {
  private static final Context.Key<Zone> KEY = Context.key("pmesh-zone");
  private static final ThreadLocal<@Nullable Scope> INNERMOST = new ThreadLocal<>();

  /** Who opened a scope, and so whether it can have been left behind by mistake. */
  enum Opener {
    /** Application code, for a new request, which is over when the scope closes. */
    ENTRY,
    /** Application code, for a zone that exists. */
    CALLER,
    /** An adapter or a wrapper of this package, which always closes it. */
    WRAPPER
  }

  /** The zone that this scope put in the context. */
  private final @Nullable Zone given;

  private final Opener opener;
  private final int endsBefore;
  private final Thread thread = Thread.currentThread();
  private final @Nullable Scope enclosing = INNERMOST.get();
  private final Context context;
  private final Context previous;

  /** The given zone, until an entry under this scope puts one of its own in its place. */
  private @Nullable Zone zone;

  private boolean closed;

  Scope(@Nullable Zone zone, Opener opener) {
    this.given = zone;
    this.zone = zone;
    this.opener = opener;
    this.endsBefore = zone == null ? 0 : zone.ends();
    // Contexts would chain up without end if each callback that starts a call made a new one.
    Context current = Context.current();
    this.context = KEY.get(current) == zone ? current : current.withValue(KEY, zone);
    this.previous = context.attach();
    INNERMOST.set(this);
  }

  /** This thread's zone. A context that was captured in a request gives none once that is over. */
  static @Nullable Zone boundZone() {
    Scope scope = INNERMOST.get();
    Zone own = scope == null ? null : scope.unlessLeftBehind();
    Zone carried = carriedOver(scope);
    if (carried == null || carried == own) {
      return own;
    }
    if (own == null) {
      return carried.isOver() ? null : carried;
    }
    return own.hosting(carried);
  }

  /** The zone of a context that was attached after the thread's innermost scope was opened. */
  private static @Nullable Zone carriedOver(@Nullable Scope scope) {
    Zone carried = KEY.get();
    return scope != null && carried == scope.given ? null : carried;
  }

  private @Nullable Zone unlessLeftBehind() {
    boolean ended = given != null && opener != Opener.WRAPPER && given.ends() != endsBefore;
    return ended || closed ? null : zone;
  }

  /**
   * Binds the zone of a request that starts on this thread. Code that is in a zone already may hold
   * its data, and gets the result of what it calls, so it stays in that zone.
   */
  static Scope enter(Zone fresh, String route) {
    Scope scope = INNERMOST.get();
    Zone outer = boundZone();
    if (outer == null) {
      Zone stale = carriedOver(scope);
      if (stale != null) {
        fresh.join(stale.label(), Zone.ANOTHER_REQUEST);
      }
      return new Scope(fresh, Opener.ENTRY);
    }
    if (scope != null && outer == scope.zone && outer.isOver()) {
      // Tasks that one finished request left, such as jobs set up at start, do not raise each
      // other.
      outer = outer.successor();
      scope.zone = outer;
    }
    outer.join(fresh.label(), route);
    return new Scope(outer, Opener.WRAPPER);
  }

  /** The zone that this scope binds. */
  public Zone zone() {
    if (zone == null) {
      throw new RefusedException(RefusedException.Reason.NO_ZONE);
    }
    return zone;
  }

  @Override
  public void close() {
    if (thread != Thread.currentThread()) {
      // The opening thread still has the binding, and must not lend it to its next task.
      zone().end();
      throw new IllegalStateException("a scope of " + thread + " was closed on another thread");
    }
    if (closed) {
      return;
    }
    closed = true;
    if (opener == Opener.ENTRY) {
      zone().markOver();
    }
    INNERMOST.set(enclosing);
    context.detach(previous);
  }
}
