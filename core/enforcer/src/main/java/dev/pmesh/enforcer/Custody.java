package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a piece of code answers for: its zone, or without one, the label of the data that it was
 * given. The agent captures this where work is handed on, and resumes it where the work runs.
 * Application code has no need of it.
 */
public final class Custody {
  public static final Custody NONE = new Custody(null, Rise.NONE);

  /** One task object that always waits somewhere would gather them without end. */
  private static final int MAX_SPONSORS = 256;

  final @Nullable Zone zone;

  /** What the code has been given without a zone. */
  final Rise unzoned;

  final @Nullable Errand errand;

  /** Those that the work raises while it has no zone. */
  final List<Sponsor> sponsors;

  /** See {@link #ofPast}. Work that such code hands on may have captured its variables. */
  final Label past;

  private Custody(@Nullable Zone zone, Rise unzoned) {
    this(zone, unzoned, null, List.of());
  }

  private Custody(
      @Nullable Zone zone, Rise unzoned, @Nullable Errand errand, List<Sponsor> sponsors) {
    this(zone, unzoned, errand, sponsors, Label.PUBLIC);
  }

  private Custody(
      @Nullable Zone zone,
      Rise unzoned,
      @Nullable Errand errand,
      List<Sponsor> sponsors,
      Label past) {
    this.past = past;
    this.sponsors = sponsors;
    this.errand = errand;
    this.zone = zone;
    this.unzoned = unzoned;
  }

  public static Custody current() {
    return ofThisThread(Scope.boundZone());
  }

  /** As {@link #current}, where the thread reads no data. See {@link #wasConsulted}. */
  public static Custody peek() {
    return ofThisThread(peekZone());
  }

  private static Custody ofThisThread(@Nullable Zone zone) {
    Strand strand = Strand.current();
    if (zone == null) {
      return of(Scope.unzoned(strand), Scope.sponsors(strand)).after(Scope.pastLabel(strand));
    }
    boolean outlasts = zone.isOver() || Scope.hasInheritedZone(strand);
    Custody known = zone.lastCustody;
    if (known == null || known.sponsors.get(0).outlastsRequest() != outlasts) {
      known = new Custody(zone, Rise.NONE, null, List.of(new Sponsor(zone, outlasts)));
      zone.lastCustody = known;
    }
    return known;
  }

  /** The zone of {@link #peek}. */
  public static @Nullable Zone peekZone() {
    return Scope.zoneOf(Strand.current());
  }

  /** The label of {@link #peek}. */
  public static Label held() {
    Strand strand = Strand.current();
    Zone zone = Scope.zoneOf(strand);
    return zone == null ? Scope.unzoned(strand).label() : zone.label();
  }

  /**
   * A count that changes whenever this thread's work is offered a label, even one that it has. To
   * come back from a labelled zone is such an offer.
   */
  public static long reads() {
    Strand strand = Strand.current();
    Zone zone = Scope.zoneOf(strand);
    return (long) strand.reads + (zone == null ? 0 : zone.reads());
  }

  /** The class runs with no barriers. Unless it is exempt, all work gains all that is held. */
  public static void noteUnwoven(String className) {
    ProcessLabel.noteUnwoven(className);
  }

  /** The thread takes some of its work's own data from where no barrier sees it. */
  public static void readOwnData() {
    Strand.current().offer(held());
  }

  /** The part of {@link #reads} that all threads of a zone share. */
  public static long readsOf(Zone zone) {
    return zone.reads();
  }

  /** Has this thread hold one more label in no zone, until the result is run. */
  public static Runnable lend(Label label, String origin) {
    Strand strand = Strand.current();
    strand.offer(label);
    Rise before = strand.lent;
    strand.lent = before.with(label, origin);
    strand.changed();
    return () -> {
      strand.lent = before;
      strand.changed();
    };
  }

  Custody in(Zone next) {
    return new Custody(next, unzoned, errand, sponsors, past);
  }

  Custody outOfZone() {
    return zone == null ? this : new Custody(null, unzoned.and(trail()), errand, sponsors, past);
  }

  Custody given(Label more, String origin) {
    return unzoned.label().covers(more)
        ? this
        : new Custody(zone, unzoned.with(more, origin), errand, sponsors, past);
  }

  /** {@link #label}, with its origins. */
  private Rise trail() {
    return zone == null ? unzoned : Rise.NONE.with(zone.label(), Zone.ANOTHER_REQUEST);
  }

  /** See {@link Zones#detach}. */
  Custody detached() {
    List<Sponsor> raised =
        sponsors.stream()
            .map(one -> new Sponsor(one.zone().detached(), one.outlastsRequest()))
            .toList();
    return new Custody(zone == null ? null : zone.detached(), unzoned, null, raised, past);
  }

  private Custody after(Label more) {
    return past.covers(more) ? this : new Custody(zone, unzoned, errand, sponsors, past.join(more));
  }

  private static Custody of(Rise label, List<Sponsor> sponsors) {
    if (sponsors.isEmpty()) {
      return of(label);
    }
    List<Sponsor> waiting =
        sponsors.stream()
            .filter(one -> one.mayBeWaiting() || one.awaitsTasks())
            .distinct()
            .toList();
    return waiting.isEmpty() ? of(label) : new Custody(null, label, null, waiting);
  }

  /** For work that may go on to serve other requests. It cannot send, and raises this zone. */
  public Custody withoutZone() {
    return of(trail(), sponsors).after(past);
  }

  /** For work that may have captured this code's variables, and must raise no zone. */
  public Custody asPast() {
    return NONE.after(label().join(past));
  }

  static Custody of(@Nullable Zone zone, @Nullable Errand errand) {
    return new Custody(zone, Rise.NONE, errand, List.of());
  }

  /** Code in no zone that holds data with this label. */
  public static Custody of(Label label) {
    return of(Rise.NONE.with(label, Zone.ANOTHER_REQUEST));
  }

  static Custody of(Rise given) {
    return given.depth() == 0 ? NONE : new Custody(null, given);
  }

  /** For a task. An adapter may wait until its scope has been closed. */
  public Custody forTask(Object task) {
    Errand begun = Errand.begin(served(), task);
    return begun == null ? this : new Custody(zone, unzoned, begun, sponsors, past);
  }

  private @Nullable Zone served() {
    return zone == null ? Sponsor.awaiting(sponsors) : zone;
  }

  /** Whoever waits for this thread's work and its tasks, whether or not the work has a zone. */
  public static @Nullable Object owner() {
    Zone zone = Scope.boundZone();
    Zone served = zone == null ? Sponsor.awaiting(Scope.sponsors(Strand.current())) : zone;
    return served == null ? null : served.owner();
  }

  /** What an adapter waits for, if this is {@linkplain #forTask for a task}. */
  public @Nullable Errand errand() {
    return errand;
  }

  public boolean hasZone() {
    return zone != null;
  }

  /** Whether the work is a request's, with or without its zone. */
  public boolean servesARequest() {
    return zone != null || !sponsors.isEmpty();
  }

  /** The label of all that the code may hold. */
  public Label label() {
    return zone == null ? unzoned.label() : zone.label();
  }

  /** Whoever waits for the task that this is {@linkplain #forTask for}. */
  public @Nullable Object awaitedBy() {
    Zone served = errand == null ? null : served();
    return served == null ? null : served.owner();
  }

  /** For one run of work that several have handed in. It answers to whoever waits for that run. */
  public Custody forRunOf(Custody own) {
    List<Sponsor> ownLast = Stream.concat(sponsors.stream(), own.sponsors.stream()).toList();
    return new Custody(zone, unzoned, own.errand, zone == null ? ownLast : sponsors, past);
  }

  /** For work that may be either this one's or the other's. Nobody waits for it. */
  public Custody or(Custody other) {
    if (zone != null && zone == other.zone) {
      return new Custody(zone, unzoned, null, sponsors);
    }
    List<Sponsor> both = Stream.concat(sponsors.stream(), other.sponsors.stream()).toList();
    return of(
            trail().and(other.trail()),
            both.subList(Math.max(0, both.size() - MAX_SPONSORS), both.size()))
        .after(past.join(other.past));
  }

  /** For work on data with the given label, apart from any request. It has a zone if this has. */
  public Custody apart(Label label, String origin) {
    return zone == null ? of(label) : of(zone.gate().open(label, origin, null), null);
  }

  /** Binds it to this thread in place of the thread's own, until the scope is closed. */
  public Scope resume(Tenure tenure) {
    return new Scope(this, tenure, Scope.Opener.WRAPPER);
  }

  /** Whether this thread has the zone already, and for good. */
  public boolean isBound() {
    return zone != null && Scope.isBoundForGood(zone);
  }

  /** As {@link #gain}, on a thread where this is in force. */
  public void raise(Label label, String origin) {
    if (zone == null) {
      Scope.gainUnzoned(label, origin);
    } else {
      zone.join(label, origin);
    }
  }

  /** Gives it to a thread that is about to start. */
  public void bequeath(Thread thread, Tenure tenure) {
    Errand begun = Errand.beginThread(served(), thread);
    Strand.of(new Custody(zone, unzoned, begun, sponsors, past), tenure).bequeathTo(thread);
  }

  /**
   * The label for a value that this thread gives to others. That includes the zones that the
   * running task has entered and left.
   */
  public static Label ofResults() {
    Zone zone = Scope.boundZone();
    Strand strand = Strand.current();
    return (zone == null ? Scope.unzoned(strand).label() : zone.label())
        .join(Scope.visitedLabel(strand));
  }

  /**
   * For code in no zone: the label of what its variables may still hold, from zones that it has
   * left and values that it took. It raises no later zone.
   */
  public static Label ofPast() {
    return Scope.pastLabel(Strand.current());
  }

  /** For work that runs long after this code, apart from any request: its label and its past. */
  public static Custody forLater() {
    return of(ofResults()).after(Scope.boundZone() == null ? ofPast() : Label.PUBLIC);
  }

  /** Raises this thread's zone, or its running task if it has none. False if it has neither. */
  public static boolean gain(Label label, String origin) {
    Zone zone = Scope.boundZone();
    if (zone == null) {
      // Callers refuse the read after false.
      return Scope.gainUnzoned(label, origin)
          || (!Label.PUBLIC.covers(label) && Running.trial() != null);
    }
    zone.join(label, origin);
    return true;
  }

  /** Whether {@link #gain} would change nothing. */
  public static boolean covers(Label label) {
    Zone zone = Scope.boundZone();
    return zone == null ? Scope.coversUnzoned(label) : zone.coversForAll(label);
  }

  /**
   * Whether a value that the writer's zone left is one that a declassifier has released to this
   * thread, as it has the variables of the work that it runs.
   */
  public static boolean wasReleased(@Nullable Level writer, Label label) {
    Zone zone = Scope.boundZone();
    return zone != null
        && writer != null
        && zone.level().isWithin(writer)
        && zone.label().join(zone.released()).covers(label);
  }

  /** A number above zero that only the zones of this one's request have. */
  public static long requestOf(Zone zone) {
    return zone.number();
  }

  /**
   * As {@link #wasReleased(Level, Label)}, for any writer of the {@linkplain #requestOf request}.
   */
  public static boolean wasReleased(long request, Label label) {
    Zone zone = Scope.boundZone();
    return zone != null
        && zone.number() == request
        && zone.label().join(zone.released()).covers(label);
  }

  /** As {@link #gain}. A thread that has neither zone nor task keeps the label itself. */
  public static void gainOrKeep(Label label, String origin) {
    if (!Label.PUBLIC.covers(label) && !gain(label, origin)) {
      Scope.keepOnThread(label, origin);
    }
  }

  /**
   * For a framework that takes its thread back from the application: its label becomes its past.
   */
  public static void leaveKept() {
    Scope.leaveKept();
  }

  /** For the test kit, so that one test leaves no label on the thread for the next. */
  public static void forgetKept() {
    Scope.forgetKept();
  }

  /** Raises the zone, if there is one and its request is not over, and says whether it did. */
  public boolean raiseIfLive(Label label, String origin) {
    if (zone == null || zone.isOver()) {
      return false;
    }
    zone.join(label, origin);
    return true;
  }

  /** Whether this thread has a zone only because the agent carried it here. */
  public static boolean isInherited() {
    return Scope.hasInheritedZone(Strand.current());
  }

  /** Leaves this thread with the label of its inherited zone, and without the zone. */
  public static void disinherit() {
    Scope.dropInheritedZone();
  }

  /** Whether any code has asked for the zone under a scope, as all that reads data does. */
  public static boolean wasConsulted(Scope scope) {
    return scope.wasConsulted();
  }

  /** How long resumed work keeps its zone. */
  public enum Tenure {
    /** To its end: it is known to be one request's. */
    CALLBACK,
    /** To its end, unless it shows itself to be a worker for others. */
    TASK,
    /** As a task, and only until the request is over: it may be meant to outlive that. */
    REQUEST
  }
}
