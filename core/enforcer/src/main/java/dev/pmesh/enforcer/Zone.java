package dev.pmesh.enforcer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import java.lang.invoke.VarHandle;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The label of one unit of work: a request, a batch, a query. It only rises. What the work reads
 * joins it, and whatever leaves carries it. All threads of the work share one zone.
 */
public final class Zone {
  static final String ANOTHER_REQUEST = "another request";

  private static final Object NOBODY = new Object();
  private static final AtomicLong NUMBERS = new AtomicLong();

  private final Gate gate;
  private final @Nullable Zone outer;
  private volatile long number;
  private @Nullable String id;
  private volatile Rise last;
  private volatile int ends;
  private volatile boolean over;
  private boolean opened;
  private boolean succeeds;

  /** Another request's zone, if this one stands for that and the outer one at once. */
  private @Nullable Zone guest;

  /** The label that a declassifier was given, if it made this zone. */
  private Label released = Label.PUBLIC;

  /** The floor of the process, as it was last taken in. */
  private volatile Label floor = Label.PUBLIC;

  /** See {@link Custody#reads}. Threads that race may lose a count, but it changes all the same. */
  private int reads;

  /** See {@link #learnt()}. Null while that is the whole label. */
  private volatile @Nullable Label learnt;

  private volatile @Nullable Object owner;
  private volatile @Nullable Target caller;
  private volatile @Nullable Level level;

  /** While this inner zone follows its outer one: the outer's last rise that it has taken in. */
  private volatile @Nullable Rise followed;

  /** Each future of the work asks for it. It is immutable, so it needs no lock. */
  @Nullable Custody lastCustody;

  /** In an outermost zone: the threads that remember what a zone of this work holds. */
  volatile @Nullable Watch watches;

  /** See {@link Watch#hearOfRises}. It needs the lock. */
  @Nullable List<Consumer<Label>> hearers;

  /** See {@link Watch#keep}. */
  volatile @Nullable Runnable kept;

  Zone(Gate gate, Label label, String origin, @Nullable String id) {
    this.gate = gate;
    this.outer = null;
    this.id = id;
    this.last = Rise.first(label, origin);
    gate.noteHeld(label);
  }

  private Zone(Zone outer, Rise last) {
    this.gate = outer.gate;
    this.outer = outer;
    this.last = last;
  }

  /**
   * This thread's zone.
   *
   * @throws RefusedException if there is none: no zone never means public
   */
  public static Zone current() {
    Zone bound = Scope.boundZone();
    Zone zone = bound == null ? Zoneless.ofNewest() : bound;
    if (zone == null) {
      throw new RefusedException(RefusedException.Reason.NO_ZONE);
    }
    return zone;
  }

  public static Optional<Zone> find() {
    return Optional.ofNullable(Scope.boundZone());
  }

  @SuppressWarnings("ReferenceEquality") // The floor is replaced only when it rises.
  public Label label() {
    if (followed != null) {
      catchUp();
    }
    Label now = gate.floor();
    if (now != floor) {
      takeIn(now);
    }
    return last.label();
  }

  /** What a declassifier around this zone was given stays released. */
  private void takeIn(Label now) {
    Label given = released();
    join(
        Label.joinAll(now.parts().stream().filter(part -> !given.covers(part)).toList()),
        "this process");
    floor = now;
  }

  private synchronized void catchUp() {
    Rise seen = followed;
    if (seen == null || outer == null) {
      return;
    }
    if (guest != null) {
      join(guest.label(), ANOTHER_REQUEST);
    }
    outer.catchUp();
    Rise newest = outer.last;
    // A full trail replaces its last entry, so the one seen may be gone. Its depth is not.
    for (Rise rise = newest; rise != null && rise.depth() >= seen.depth(); rise = rise.before()) {
      if (!rise.label().equals(seen.label())) {
        join(rise.joined(), rise.origin());
      }
    }
    followed = newest;
  }

  /**
   * Raises the label. Call it before the data becomes visible to the work.
   *
   * @param origin the read or call that brought the data, for the audit; never the data itself
   */
  public void join(Label label, String origin) {
    if (!last.label().covers(label)) {
      raise(label, origin);
    }
    offer(label);
    if (guest != null && !guest.isOver()) {
      guest.join(label, origin);
    }
  }

  /** For an adapter: as {@link #join}, for data that the work held before its label was known. */
  public void joinHeld(Label label, String origin) {
    if (outer != null) {
      join(label, origin);
    } else if (!last.label().covers(label)) {
      synchronized (this) {
        if (learnt == null) {
          learnt = last.label();
        }
        raise(label, origin);
      }
    }
    reads++;
  }

  /** For an adapter: covers all that the work has read, which leaves out {@link #joinHeld}. */
  public Label learnt() {
    Label all = label();
    Label read = learnt;
    Level shown = level;
    return read == null ? all : shown == null ? read : read.join(shown.accepted);
  }

  private synchronized void learn(Label label) {
    learnt = requireNonNull(learnt).join(label);
  }

  /** Whether {@link #join} would change nothing. */
  boolean coversForAll(Label label) {
    boolean covers = guest == null && last.label().covers(label);
    offer(label);
    return covers;
  }

  /** Call after looking at the label, which another thread's {@link #joinHeld} may just raise. */
  private void offer(Label label) {
    if (outer != null) {
      outer.offer(label);
    } else if (!Label.PUBLIC.covers(label)) {
      reads++;
      Label read = learnt;
      if (read != null && !read.covers(label)) {
        learn(label);
      }
    }
  }

  int reads() {
    if (outer != null) {
      return outer.reads();
    }
    int count = reads;
    VarHandle.acquireFence(); // A read that a watcher lets pass has been counted after this.
    Watch.recountAll(watches);
    return count;
  }

  private Zone root() {
    return outer == null ? this : outer.root();
  }

  /** Null if this zone or one around it also stands for another request's. */
  @Nullable Zone rootUnlessHosting() {
    return guest != null ? null : outer == null ? this : outer.rootUnlessHosting();
  }

  /** The outermost of the zones that have this one's {@link #number}. */
  Zone request() {
    return outer != null && !succeeds ? outer.request() : this;
  }

  private synchronized void raise(Label joined, String origin) {
    gate.noteHeld(joined);
    Rise next = last.with(joined, origin);
    for (int i = 0; hearers != null && i < hearers.size(); i++) {
      hearers.get(i).accept(next.label());
    }
    // Watchers hear first, as another thread that finds the label raised takes its data at once.
    Zone root = root();
    synchronized (root) {
      Watch.lapseAll(root.watches);
      last = next;
    }
    Level shown = level;
    if (shown != null) {
      shown.label = next.label();
    }
    if (opened && outer != null) {
      outer.join(joined, origin);
    }
  }

  /** The request's id, as the audit and the logs show it. */
  public String id() {
    if (outer != null && !succeeds) {
      return outer.id();
    }
    synchronized (this) {
      if (id == null) {
        id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
      }
      return id;
    }
  }

  /** Whether this is the given zone, or one of its sub-zones or declassified zones. */
  public boolean within(Zone ancestor) {
    return this == ancestor || (outer != null && outer.within(ancestor));
  }

  /**
   * Binds the zone to this thread until the scope is closed. A thread that is in another zone is
   * then in both: what it sends has both labels, and what it reads raises both.
   */
  public Scope attach() {
    return new Scope(besides(Scope.boundZone()), Scope.Opener.CALLER);
  }

  /**
   * For an adapter that hands this zone's own work to application code, and always closes the
   * scope. The zone replaces the thread's, so nothing of that one may be passed in. Like a wrapped
   * task, the code stays in the zone after {@link #end}.
   */
  public Scope bind() {
    return new Scope(this, Scope.Opener.WRAPPER);
  }

  /** A task that runs in this zone on whichever thread, and in the one that wraps it. */
  public Runnable wrap(Runnable task) {
    return Zones.bind(besides(Scope.boundZone()), task);
  }

  /** A task that runs in this zone on whichever thread, and in the one that wraps it. */
  public <T> Callable<T> wrap(Callable<T> task) {
    return Zones.bind(besides(Scope.boundZone()), task);
  }

  /**
   * A future with the stage's outcome, as data of this zone. It is for a stage that a library's
   * thread completes in no zone, which would leave it without a label.
   */
  public <T> CompletableFuture<T> adopt(CompletionStage<T> stage) {
    return JavaAgent.get().adopt(stage, Custody.of(this, null));
  }

  /**
   * Says that the unit of work is over. A scope of it that is still open on some thread is then
   * taken as leaked, and code on that thread is in no zone. Wrapped tasks carry on in the zone.
   */
  public synchronized void end() {
    ends = ends + 1;
    markOver();
  }

  /** Where the label rose, oldest first. */
  public List<AuditEvent.Entry> trail() {
    ImmutableList.Builder<AuditEvent.Entry> trail = ImmutableList.builder();
    for (Rise rise = last; rise != null; rise = rise.before()) {
      trail.add(new AuditEvent.Entry(rise.origin(), rise.joined()));
    }
    return trail.build().reverse();
  }

  int ends() {
    return ends;
  }

  void markOver() {
    over = true;
    Watch.lapseAll(root().watches);
    Runnable own = kept;
    if (own != null) {
      own.run();
    }
    Level shown = level;
    if (shown != null) {
      shown.over = true;
    }
  }

  long number() {
    if (outer != null && !succeeds) {
      return outer.number();
    }
    long known = number;
    return known == 0 ? firstNumber() : known;
  }

  private synchronized long firstNumber() {
    if (number == 0) {
      number = NUMBERS.incrementAndGet();
    }
    return number;
  }

  Level level() {
    Level shown = level;
    return shown == null ? firstLevel() : shown;
  }

  private synchronized Level firstLevel() {
    Level shown = level;
    if (shown == null) {
      shown = new Level(label(), outer == null || succeeds ? null : outer.level());
      level = shown;
      if (over) {
        shown.over = true;
      }
    }
    return shown;
  }

  /** Whether the request has finished, though tasks of it may still run. */
  boolean isOver() {
    return over || (outer != null && !succeeds && outer.isOver());
  }

  /** The zone for code that is given this one while it is in another, whose data it may hold. */
  private Zone besides(@Nullable Zone host) {
    return host == null || within(host) ? this : host.hosting(this);
  }

  /** A zone that has the labels of this one and another, and whose reads raise both. */
  Zone hosting(Zone other) {
    Zone both = followedBy(this::subZone);
    both.opened = true;
    both.guest = other;
    return both;
  }

  /** A zone that rises with this one and raises it, and whose tasks nobody waits for. */
  Zone detached() {
    if (owner == NOBODY) {
      return this;
    }
    Zone same = followedBy(this::subZone);
    same.opened = true;
    same.owner = NOBODY;
    return same;
  }

  /** A live zone that has this finished one's label from now on, and does not raise it. */
  Zone successor() {
    Zone next = followedBy(this::subZone);
    next.succeeds = true;
    return next;
  }

  /** That of the enforcer which this zone belongs to. For adapters. */
  public Boundary boundary() {
    return gate.boundary();
  }

  /** The checks of that enforcer. For the agent. */
  public Gate gate() {
    return gate;
  }

  /**
   * A zone takes this inner zone's result. That may be a call still under way, so if the taker
   * belongs to the same work, the outer zone gains what this one reads from now on.
   */
  void openIn(Zone taker) {
    if (outer != null && taker.within(outer)) {
      synchronized (this) {
        opened = true;
      }
    }
  }

  /**
   * An inner zone that gains what this one reads from now until {@link #stopFollowing}. Its work
   * can take the reply to a call that this zone began, and no code of ours sees that happen.
   */
  Zone followedBy(Supplier<Zone> maker) {
    catchUp();
    Rise seen = last;
    Zone inner = maker.get();
    inner.followed = seen;
    return inner;
  }

  synchronized void stopFollowing() {
    catchUp();
    followed = null;
  }

  /**
   * For an adapter: a zone of the same work that starts with this one's label and does not raise
   * it. Join its label here before anything that it has read comes back.
   */
  public Zone subZone() {
    return new Zone(this, last);
  }

  Zone lowered(Label given, Label label, String origin) {
    gate.noteHeld(label);
    Zone lowered = new Zone(this, Rise.first(label, origin));
    lowered.released = given;
    return lowered;
  }

  /** The labels that the declassifiers around this zone were given. */
  Label released() {
    return outer == null ? released : released.join(outer.released());
  }

  /**
   * The label that an earlier write must have once this zone decides that it stands, as by a
   * commit. What a declassifier has released of this zone's label for the writer stays released.
   */
  public Label decides(Zone writer, Label written) {
    Label now = label();
    Label known = written;
    Zone step = writer;
    for (; step != null && step != this; step = step.outer) {
      known = known.join(step.released);
    }
    return step == this && known.covers(now) ? written : written.join(now);
  }

  /**
   * For the adapter that opened the zone: what it needs to find again from any task of the work.
   */
  public void belongTo(Object owner) {
    this.owner = owner;
  }

  /** What {@link #belongTo} was given for the work that this zone is part of. */
  public @Nullable Object owner() {
    Object found = owner;
    if (found == null && guest != null) {
      found = guest.owner();
    }
    return found == null && outer != null ? outer.owner() : found;
  }

  /** For the adapter that opened the zone: where the reply will go. */
  public void repliesTo(Target caller) {
    this.caller = caller;
  }

  /** Whether the reply is known to be blocked if it has this label. It is no check. */
  public boolean mayNotReply(Label label) {
    Target to = caller;
    return to == null
        ? outer != null && outer.mayNotReply(label)
        : !gate.allows(gate.lease().held().policy(), label, to);
  }
}
