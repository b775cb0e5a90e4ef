package dev.pmesh.weaver.marks;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.heap.HeapBarriers;
import dev.pmesh.weaver.pools.Ticket;
import dev.pmesh.weaver.runtime.Call;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The label of a future's outcome or a memoized value. It is set before the value can be seen, and
 * only rises. It never refers to its holder, which would keep that from being collected.
 */
public final class Mark {
  /** How many marks upstream are worth visiting without a record of those seen. */
  private static final int SHORT_WALK = 32;

  private static final AtomicReferenceFieldUpdater<Mark, @Nullable Source> SOURCES =
      AtomicReferenceFieldUpdater.newUpdater(Mark.class, Source.class, "sources");

  private volatile Label label;

  /** The marks of futures whose outcome may become this one's with no callback to see it. */
  private volatile @Nullable Source sources;

  private volatile @Nullable Custody owner;

  /** The code that made the future. */
  private volatile @Nullable Custody maker;

  /** If the holder is a task that waits in a pool. */
  private @Nullable Ticket ticket;

  /** Whether it has left the table, so that a ticket here would never be found. */
  private boolean removed;

  /** What that task may have captured. It outlasts the ticket. */
  private volatile Label captured = Label.PUBLIC;

  private record Source(Mark mark, @Nullable Source next) {}

  public Mark(Label label, @Nullable Mark source) {
    this.label = label;
    if (source != null) {
      this.sources = new Source(source, null);
    }
  }

  public static @Nullable Mark find(Object holder) {
    return MarkTable.get(holder);
  }

  public static Mark of(Object holder) {
    Mark known = find(holder);
    if (known != null) {
      return known;
    }
    Mark first = new Mark(Label.PUBLIC, null);
    return requireNonNullElse(MarkTable.putIfAbsent(holder, first), first);
  }

  /** Gives a mark to a holder that no other code has seen yet. */
  public static void assign(Object holder, Mark mark) {
    Mark known = MarkTable.putIfAbsent(holder, mark);
    if (known != null) {
      known.maker = null;
      known.follow(mark);
    }
  }

  /** This thread is about to give the holder its value. */
  public static void give(Object holder) {
    Label label = labelToGive();
    if (!Label.PUBLIC.covers(label)) {
      of(holder).join(label);
    }
  }

  /**
   * The label of a value that this thread hands to another. Outside any task, no scope remembers
   * the zones that it has left, so it has what a store into the heap would have.
   */
  public static Label labelToGive() {
    Label label = Custody.ofResults();
    Label returned = HeapBarriers.ofUntrackedResults();
    return label.covers(returned) || !isOutsideAnyTask() ? label : label.join(returned);
  }

  /** Whether this thread has neither a zone nor a scope that remembers those it has left. */
  public static boolean isOutsideAnyTask() {
    return Custody.peekZone() == null && !Custody.gain(Label.PUBLIC, Futures.ORIGIN);
  }

  /** This thread has made a future that has no outcome yet. */
  public static void made(Object future) {
    Custody custody = Custody.peek();
    if (custody.servesARequest() && !Callers.isInitialisingAClass()) {
      of(future).maker = custody;
    }
  }

  /**
   * This thread is about to complete the future. If it is a callback of the application's in no
   * zone, it answers what the maker asked, and may have been given any of that one's data. A
   * library's own futures, such as a connection's, serve later requests too.
   */
  public static void answer(Object future) {
    Mark mark = find(future);
    Custody asker = mark == null ? null : mark.maker;
    if (mark == null || asker == null) {
      return;
    }
    if (!Custody.peek().hasZone()
        && !mark.label.covers(asker.label())
        && Callers.isApplicationCalling(Call.GIVE, future)) {
      mark.join(asker.label());
    }
  }

  /** The label that this thread lacks to hold the value, if any. The value must be final. */
  public static @Nullable Label lacking(Object holder) {
    Mark mark = find(holder);
    Label label = mark == null ? null : mark.settle();
    return label == null || Custody.covers(label) ? null : label;
  }

  /** This thread has the holder's value. */
  public static void take(Object holder, String origin) {
    Label label = lacking(holder);
    if (label != null && !Callers.isForPlumbing()) {
      Custody.gain(label, origin);
    }
  }

  /** As {@link #take}, whoever it is for, and also on a thread that runs no task. */
  public static void takeOnThread(Object holder, String origin) {
    Label label = lacking(holder);
    if (label != null) {
      Custody.gainOrKeep(label, origin);
    }
  }

  /** This thread has a future's value. Application code in no task may take it into a zone. */
  public static void takeResult(Object future, @Nullable Object value) {
    Label label = lacking(future);
    if (label != null
        && !Callers.isForPlumbing(future)
        && !Custody.gain(label, Futures.ORIGIN)
        && Profile.isBare(value)
        && Callers.isApplicationCalling(Call.TAKE, future)) {
      Custody.gainOrKeep(label, Futures.ORIGIN);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Within one request it is nearly always the same object.
  public void join(Label more) {
    if (label != more && !label.covers(more)) {
      synchronized (this) {
        label = label.join(more);
      }
    }
  }

  /** Gains whatever the source has when this one is settled. */
  public void follow(Mark source) {
    Source known;
    do {
      known = sources;
    } while (!SOURCES.compareAndSet(this, known, new Source(source, known)));
  }

  /** Gains whatever the zone reads, also after the value is there. */
  public void belongTo(Custody zone) {
    owner = zone;
  }

  /** The label, once each source that bears on the value is complete. It lets go of the sources. */
  public Label settle() {
    Source first = sources;
    if (first != null) {
      if (takeIn(first, SHORT_WALK) < 0) {
        join(labelOf(first));
      }
      SOURCES.compareAndSet(this, first, null);
    }
    return own();
  }

  private Label own() {
    Custody zone = owner;
    return zone == null ? label : label.join(zone.label());
  }

  /** Joins the labels upstream. Gives what is left of the budget, or less than 0 if it ran out. */
  private int takeIn(@Nullable Source first, int budget) {
    for (Source source = first; source != null && --budget >= 0; source = source.next) {
      Source further = source.mark.sources;
      join(source.mark.own());
      budget = takeIn(further, budget);
    }
    return budget;
  }

  /** Not recursive, since a chain of stages may be longer than a stack. */
  private static Label labelOf(Source first) {
    Label all = Label.PUBLIC;
    Deque<Source> pending = null;
    Set<Mark> seen = null;
    for (Source source = first; source != null; ) {
      // Read before the label, which another thread raises before it lets go of these.
      Source further = source.mark.sources;
      all = all.join(source.mark.own());
      if (further != null) {
        if (pending == null || seen == null) {
          pending = new ArrayDeque<>(4);
          seen = Sets.newIdentityHashSet();
        }
        if (seen.add(source.mark)) {
          pending.push(further);
        }
      }
      source = source.next != null || pending == null ? source.next : pending.poll();
    }
    return all;
  }

  public synchronized @Nullable Ticket ticket() {
    return ticket;
  }

  public Label captured() {
    Ticket waiting = ticket();
    return waiting == null ? captured : captured.join(waiting.custody().label());
  }

  public synchronized void capture(Label more) {
    captured = captured.join(more);
  }

  public static void enqueue(Object task, Ticket issued) {
    Mark mark;
    do {
      mark = of(task);
    } while (!mark.tryEnqueue(issued));
  }

  private synchronized boolean tryEnqueue(Ticket issued) {
    if (!removed) {
      capture(issued.custody().label());
      ticket = ticket == null ? issued : ticket.and(issued);
    }
    return !removed;
  }

  /** Whether a ticket that is enqueued under this mark's lock would be its task's only one. */
  public synchronized boolean isFree() {
    return ticket == null && !removed;
  }

  public synchronized @Nullable Ticket dequeue() {
    Ticket next = ticket;
    ticket = next == null ? null : next.rest();
    return next;
  }

  /** Spares the collector the weak entry of a task whose mark holds nothing but tickets. */
  public synchronized void removeIfFree(Object task) {
    if (isFree()) {
      removed = MarkTable.remove(task, this);
    }
  }
}
