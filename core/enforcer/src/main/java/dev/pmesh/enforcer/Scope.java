package dev.pmesh.enforcer;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import io.grpc.Context;
import java.util.List;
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
  private final Strand strand;
  private final @Nullable Scope enclosing;
  private final Context context;

  /** Null for the outermost scope of a new strand, which leaves the context alone. */
  private final @Nullable Context previous;

  private final Tenure tenure;

  /** An entry under this scope may put a zone of its own in place of the given one. */
  private Custody held;

  /** The label of the zones that it has been in and left, which its result may come from. */
  private Label visited = Label.PUBLIC;

  private boolean kept;
  private boolean consulted;
  private boolean closed;

  Scope(Strand strand, Custody held, Tenure tenure) {
    this.strand = strand;
    this.held = held;
    this.tenure = tenure;
    this.given = null;
    this.opener = Opener.WRAPPER;
    this.endsBefore = 0;
    this.enclosing = null;
    this.context = Context.ROOT;
    this.previous = null;
  }

  Scope(@Nullable Zone zone, Opener opener) {
    this(Custody.of(zone, null), Tenure.CALLBACK, opener);
  }

  Scope(Custody held, Tenure tenure, Opener opener) {
    this.strand = Strand.current();
    this.enclosing = strand.innermost;
    Zone zone = held.zone;
    if (zone != null && opener != Opener.WRAPPER) {
      bare(strand).raise(zone);
    }
    this.held = held;
    this.tenure = tenure;
    this.given = zone;
    this.opener = opener;
    this.endsBefore = zone == null ? 0 : zone.ends();
    this.context = contextWith(zone);
    this.previous = context.attach();
    strand.innermost = this;
    strand.changed();
    Errand.start(held.errand);
  }

  /** Contexts would chain up without end if each callback that starts a call made a new one. */
  private static Context contextWith(@Nullable Zone zone) {
    Context current = Context.current();
    return KEY.get(current) == zone ? current : current.withValue(KEY, zone);
  }

  Context contextToResume() {
    return previous == null ? contextWith(null) : context;
  }

  /** This thread's zone. A context that was captured in a request gives none once that is over. */
  static @Nullable Zone boundZone() {
    Strand strand = Strand.current();
    if (strand.innermost != null) {
      strand.innermost.consulted = true;
    }
    return zoneOf(strand);
  }

  /** For a look that reads no data, and so should not show in {@link #wasConsulted}. */
  static @Nullable Zone zoneOf(Strand strand) {
    Scope scope = strand.innermost;
    Zone own = scope == null ? null : scope.unlessLeftBehind();
    Zone carried = carriedOver(scope);
    if (carried == null || carried == own) {
      return own;
    }
    if (own != null) {
      return own.hosting(carried);
    }
    if (carried.isOver()) {
      return null;
    }
    bare(strand).raise(carried);
    return carried;
  }

  static boolean isBoundForGood(Zone zone) {
    Scope scope = Strand.current().innermost;
    return scope != null
        && scope.held.zone == zone
        && scope.tenure == Tenure.CALLBACK
        && boundZone() == zone;
  }

  static boolean hasInheritedZone(Strand strand) {
    Scope scope = strand.innermost;
    return scope != null && scope.tenure != Tenure.CALLBACK && scope.held.zone != null;
  }

  static void dropInheritedZone() {
    Scope scope = Strand.current().innermost;
    if (scope != null) {
      scope.hold(scope.held.outOfZone());
    }
  }

  /** What the code has been given without a zone. */
  private static Rise bare(Strand strand) {
    Scope scope = strand.innermost;
    return scope == null ? strand.lent : scope.held.unzoned.and(strand.lent);
  }

  /** For a thread in no zone: what its task has been given. */
  static Rise unzoned(Strand strand) {
    Zone stale = carriedOver(strand.innermost);
    return stale == null ? bare(strand) : bare(strand).with(stale.label(), Zone.ANOTHER_REQUEST);
  }

  static Label visitedLabel(Strand strand) {
    Scope scope = strand.innermost;
    return scope == null ? Label.PUBLIC : scope.visited;
  }

  static List<Sponsor> sponsors(Strand strand) {
    Scope scope = strand.innermost;
    return scope == null ? List.of() : scope.held.sponsors;
  }

  static boolean coversUnzoned(Label label) {
    Strand strand = Strand.current();
    strand.offer(label);
    for (Sponsor sponsor : sponsors(strand)) {
      if (sponsor.lacks(label)) {
        return false;
      }
    }
    return unzoned(strand).label().covers(label);
  }

  static boolean gainUnzoned(Label label, String origin) {
    Strand strand = Strand.current();
    strand.offer(label);
    Scope scope = strand.innermost;
    if (scope == null) {
      strand.past = strand.past.join(label);
      return false;
    }
    scope.hold(scope.held.given(label, origin));
    for (Sponsor sponsor : scope.held.sponsors) {
      if (sponsor.lacks(label)) {
        sponsor.zone().join(label, origin);
      }
    }
    return true;
  }

  /** Gives a thread that runs no task a scope for the rest of its life. */
  static void keepOnThread(Label label, String origin) {
    Custody.of(Rise.NONE.with(label, origin)).resume(Tenure.CALLBACK).kept = true;
  }

  /**
   * Puts the running task in a zone until it ends, or else the thread. For code that is in none.
   */
  static void adopt(Zone zone) {
    Strand strand = Strand.current();
    if (strand.innermost == null) {
      keepOnThread(Label.PUBLIC, "");
    }
    Scope scope = requireNonNull(strand.innermost);
    scope.hold(scope.held.in(zone));
  }

  static void forgetKept() {
    leaveKept();
    Strand.current().past = Label.PUBLIC;
  }

  static void leaveKept() {
    Strand strand = Strand.current();
    Scope scope = strand.innermost;
    if (scope != null && scope.kept) {
      strand.past = pastLabel(strand).join(scope.held.label());
      scope.close();
    }
  }

  /** For an enforcer that has closed. While another guards the process, the past still counts. */
  static void forgetPast() {
    if (!JavaAgent.get().isGuarding()) {
      Strand.current().past = Label.PUBLIC;
    }
  }

  static Label pastLabel(Strand strand) {
    Scope scope = strand.innermost;
    return visitedLabel(strand).join(scope == null || scope.kept ? strand.past : scope.held.past);
  }

  /** Says that the code around this scope gets a result from it. */
  void yieldsResult() {
    if (enclosing != null) {
      enclosing.visited = enclosing.visited.join(visited).join(held.label());
    }
  }

  private void hold(Custody next) {
    if (next != held) {
      held = next;
      strand.changed();
    }
  }

  boolean wasConsulted() {
    return consulted;
  }

  /** The zone of a context that was attached after the thread's innermost scope was opened. */
  static @Nullable Zone carriedOver(@Nullable Scope scope) {
    Context now = Context.current();
    if (scope != null && now == scope.context) {
      return null;
    }
    Zone carried = KEY.get(now);
    return scope != null && carried == scope.given ? null : carried;
  }

  private @Nullable Zone unlessLeftBehind() {
    Zone zone = held.zone;
    if (tenure == Tenure.REQUEST && zone != null && zone.isOver() && held.errand == null) {
      hold(held.outOfZone());
    }
    boolean ended = given != null && opener != Opener.WRAPPER && given.ends() != endsBefore;
    return ended || closed ? null : held.zone;
  }

  /**
   * Binds the zone of a request that starts on this thread. Code that is in a zone already may hold
   * its data, and gets the result of what it calls, so it stays in that zone.
   */
  static Scope enter(Zone fresh, String route) {
    Scope scope = Strand.current().innermost;
    Zone outer = boundZone();
    if (outer == null) {
      Zone stale = carriedOver(scope);
      if (stale != null) {
        fresh.join(stale.label(), Zone.ANOTHER_REQUEST);
      }
      Errand.Sender waiter = Errand.waiter();
      if (waiter != null) {
        fresh.belongTo(waiter); // What a task sends is its call's, also in a zone of its own.
      }
      Scope entry = new Scope(fresh, Opener.ENTRY);
      JavaAgent.get().entered(fresh);
      return entry;
    }
    if (scope != null && outer == scope.held.zone && outer.isOver()) {
      // Tasks that one finished request left, such as jobs set up at start, do not raise each
      // other.
      outer = outer.successor();
      scope.hold(scope.held.in(outer));
    }
    outer.join(fresh.label(), route);
    return new Scope(outer, Opener.WRAPPER);
  }

  /** The zone that this scope binds. */
  public Zone zone() {
    Zone zone = held.zone;
    if (zone == null) {
      throw new RefusedException(RefusedException.Reason.NO_ZONE);
    }
    return zone;
  }

  @Override
  public void close() {
    if (strand != Strand.current()) {
      // The opening thread still has the binding, and must not lend it to its next task.
      zone().end();
      throw new IllegalStateException("a scope was closed on another thread");
    }
    if (closed) {
      return;
    }
    closed = true;
    strand.changed();
    Errand.stop(held.errand);
    if (opener == Opener.ENTRY) {
      zone().markOver();
    }
    if (opener != Opener.WRAPPER) {
      strand.offer(held.label());
    }
    if (opener != Opener.WRAPPER && enclosing == null) {
      strand.past = strand.past.join(held.label());
    } else if (opener != Opener.WRAPPER && enclosing != null && enclosing.held.zone == null) {
      yieldsResult();
    }
    strand.innermost = enclosing;
    strand.changed();
    if (previous != null) {
      context.detach(previous);
    }
  }
}
