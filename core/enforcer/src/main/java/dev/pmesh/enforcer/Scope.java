package dev.pmesh.enforcer;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import io.grpc.Context;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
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
  private static final ThreadLocal<@Nullable Scope> INNERMOST =
      ThreadLocal.withInitial(Scope::inheritance);

  /** For threads that have been started and have not yet asked for their zone. */
  private static final Map<Thread, Bequest> BEQUESTS = new MapMaker().weakKeys().makeMap();

  /** For a thread outside any task: the label of the zones it has left and the values it took. */
  private static final ThreadLocal<Label> PAST = ThreadLocal.withInitial(() -> Label.PUBLIC);

  private record Bequest(
      @Nullable Zone zone,
      Label unzoned,
      Label past,
      Tenure tenure,
      List<Sponsor> sponsors,
      @Nullable Errand errand) {}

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
  private final @Nullable Scope enclosing;
  private final Context context;
  private final Context previous;

  /** The given zone, until an entry under this scope puts one of its own in its place. */
  private @Nullable Zone zone;

  private Tenure tenure = Tenure.CALLBACK;

  /** The label of what the code under this scope has been given without a zone. */
  private Label unzoned = Label.PUBLIC;

  /** The label of the zones that it has been in and left, which its result may come from. */
  private Label visited = Label.PUBLIC;

  /** The past of the code that handed this work on. */
  private Label past = Label.PUBLIC;

  private List<Sponsor> sponsors = List.of();
  private @Nullable Errand errand;
  private boolean kept;
  private boolean consulted;
  private boolean closed;

  /** The outermost scope of a new thread. It leaves alone the context, which may be in use. */
  private Scope(Bequest bequest) {
    this.given = null;
    this.zone = bequest.zone;
    this.opener = Opener.WRAPPER;
    this.endsBefore = 0;
    this.enclosing = null;
    this.context = Context.ROOT;
    this.previous = Context.ROOT;
    this.tenure = bequest.tenure;
    this.unzoned = bequest.unzoned;
    this.past = bequest.past;
    this.sponsors = bequest.sponsors;
    this.errand = bequest.errand;
  }

  Scope(@Nullable Zone zone, Opener opener) {
    this.enclosing = INNERMOST.get();
    if (zone != null && opener != Opener.WRAPPER && enclosing != null) {
      zone.join(enclosing.unzoned, Zone.ANOTHER_REQUEST);
    }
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
    if (own != null) {
      return own.hosting(carried);
    }
    if (carried.isOver()) {
      return null;
    }
    if (scope != null) {
      carried.join(scope.unzoned, Zone.ANOTHER_REQUEST);
    }
    return carried;
  }

  /** For a look that reads no data, and so should not show in {@link #wasConsulted}. */
  static <T> T unnoticed(Supplier<T> look) {
    Scope scope = INNERMOST.get();
    boolean before = scope != null && scope.consulted;
    T seen = look.get();
    if (scope != null) {
      scope.consulted = before;
    }
    return seen;
  }

  static Scope resume(@Nullable Zone zone, Label unzoned, Tenure tenure, List<Sponsor> sponsors) {
    Scope scope = new Scope(zone, Opener.WRAPPER);
    scope.unzoned = unzoned;
    scope.tenure = tenure;
    scope.sponsors = sponsors;
    return scope;
  }

  Scope after(Label past) {
    this.past = past;
    return this;
  }

  /** Has closing this scope end an errand. */
  Scope running(@Nullable Errand errand) {
    this.errand = errand;
    Errand.start(errand);
    return this;
  }

  static void bequeath(
      Thread thread,
      @Nullable Zone zone,
      Label unzoned,
      Label past,
      Tenure tenure,
      List<Sponsor> sponsors,
      @Nullable Errand errand) {
    BEQUESTS.put(thread, new Bequest(zone, unzoned, past, tenure, sponsors, errand));
  }

  private static @Nullable Scope inheritance() {
    Bequest bequest = BEQUESTS.isEmpty() ? null : BEQUESTS.remove(Thread.currentThread());
    return bequest == null ? null : new Scope(bequest);
  }

  static boolean isBoundForGood(Zone zone) {
    Scope scope = INNERMOST.get();
    return scope != null
        && scope.zone == zone
        && scope.tenure == Tenure.CALLBACK
        && boundZone() == zone;
  }

  static boolean hasInheritedZone() {
    Scope scope = INNERMOST.get();
    return scope != null && scope.tenure != Tenure.CALLBACK && scope.zone != null;
  }

  static void dropInheritedZone() {
    Scope scope = INNERMOST.get();
    if (scope != null) {
      scope.dropZone();
    }
  }

  private void dropZone() {
    if (zone != null) {
      unzoned = unzoned.join(zone.label());
      zone = null;
    }
  }

  /** For a thread in no zone: the label of what its task has been given. */
  static Label unzonedLabel() {
    Scope scope = INNERMOST.get();
    Zone stale = carriedOver(scope);
    Label label = scope == null ? Label.PUBLIC : scope.unzoned;
    return stale == null ? label : label.join(stale.label());
  }

  static Label visitedLabel() {
    Scope scope = INNERMOST.get();
    return scope == null ? Label.PUBLIC : scope.visited;
  }

  static List<Sponsor> sponsors() {
    Scope scope = INNERMOST.get();
    return scope == null ? List.of() : scope.sponsors;
  }

  static boolean coversUnzoned(Label label) {
    for (Sponsor sponsor : sponsors()) {
      if (sponsor.lacks(label)) {
        return false;
      }
    }
    return unzonedLabel().covers(label);
  }

  static boolean gainUnzoned(Label label, String origin) {
    Scope scope = INNERMOST.get();
    if (scope != null) {
      scope.unzoned = scope.unzoned.join(label);
      for (Sponsor sponsor : scope.sponsors) {
        if (sponsor.lacks(label)) {
          sponsor.zone().join(label, origin);
        }
      }
    } else {
      PAST.set(PAST.get().join(label));
    }
    return scope != null;
  }

  /** Gives a thread that runs no task a scope for the rest of its life. */
  static void keepOnThread(Label label) {
    resume(null, label, Tenure.CALLBACK, List.of()).kept = true;
  }

  static void forgetKept() {
    Scope scope = INNERMOST.get();
    if (scope != null && scope.kept) {
      scope.close();
    }
    PAST.remove();
  }

  static void leaveKept() {
    Scope scope = INNERMOST.get();
    if (scope != null && scope.kept) {
      PAST.set(pastLabel().join(scope.unzoned));
      scope.close();
    }
  }

  /** For an enforcer that has closed. While another guards the process, the past still counts. */
  static void forgetPast() {
    if (!JavaAgent.get().isGuarding()) {
      PAST.remove();
    }
  }

  static Label pastLabel() {
    Scope scope = INNERMOST.get();
    return scope == null || scope.kept
        ? PAST.get().join(visitedLabel())
        : scope.visited.join(scope.past);
  }

  /** Says that the code around this scope gets a result from it. */
  void yieldsResult() {
    if (enclosing != null) {
      enclosing.visited =
          enclosing.visited.join(visited).join(zone == null ? unzoned : zone.label());
    }
  }

  boolean wasConsulted() {
    return consulted;
  }

  /** The zone of a context that was attached after the thread's innermost scope was opened. */
  private static @Nullable Zone carriedOver(@Nullable Scope scope) {
    Zone carried = KEY.get();
    return scope != null && carried == scope.given ? null : carried;
  }

  private @Nullable Zone unlessLeftBehind() {
    consulted = true;
    if (tenure == Tenure.REQUEST && zone != null && zone.isOver() && !Errand.keepsZone(errand)) {
      dropZone();
    }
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
      Errand.Sender waiter = Errand.waiter();
      if (waiter != null) {
        fresh.belongTo(waiter); // What a task sends is its call's, also in a zone of its own.
      }
      Scope entry = new Scope(fresh, Opener.ENTRY);
      JavaAgent.get().entered(fresh);
      return entry;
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
    Errand.end(errand);
    if (opener == Opener.ENTRY) {
      zone().markOver();
    }
    if (opener != Opener.WRAPPER && enclosing != null && enclosing.zone == null) {
      yieldsResult();
    } else if (opener != Opener.WRAPPER && enclosing == null && zone != null) {
      PAST.set(PAST.get().join(zone.label()));
    }
    INNERMOST.set(enclosing);
    context.detach(previous);
  }
}
