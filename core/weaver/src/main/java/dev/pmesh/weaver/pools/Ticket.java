package dev.pmesh.weaver.pools;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.futures.Stages;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.reactive.StreamTimers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a waiting task will run under.
 *
 * @param waiting how many runs of this one object are waiting
 * @param turns null unless several have been
 */
public record Ticket(Custody custody, boolean periodic, int waiting, @Nullable Turns turns) {
  Ticket(Custody custody, boolean periodic, int waiting) {
    this(custody, periodic, waiting, null);
  }

  /** The ticket for a task that this thread hands on now, or null if the task is plumbing. */
  public static @Nullable Ticket issue(Object task, boolean periodic) {
    return switch (Profile.authorOfTask(task)) {
      case PLUMBING -> null;
      case APPLICATION -> new Ticket(Custody.current(), periodic, 1);
      case LIBRARY -> new Ticket(Custody.current().withoutZone(), periodic, 1);
    };
  }

  /** Issues a ticket, and keeps it with the task for {@link #redeem}. */
  public static void attach(@Nullable Object pool, @Nullable Object task) {
    Ticket ticket = task == null ? null : issue(task, false);
    if (task != null && ticket != null) {
      Mark.enqueue(task, ticket.handedTo(pool, task));
    } else {
      Closings.handedTo(pool, Stages.errandOf(task));
    }
  }

  /** As {@link #attach}. Nobody waits for a library's own housekeeping. */
  static void attachForLater(Object pool, @Nullable Object task, boolean periodic) {
    Ticket ticket = task == null ? null : issue(task, periodic);
    if (task != null && ticket != null) {
      boolean awaited =
          Profile.authorOfTask(task) == Author.APPLICATION || StreamTimers.isAwaited(task);
      Mark.enqueue(task, awaited ? ticket.handedTo(pool, task) : ticket);
    }
  }

  /** Takes the ticket that is kept with a task, if it has one. */
  static @Nullable Ticket detach(@Nullable Object task) {
    Mark mark = task == null ? null : markOf(task);
    if (task == null || mark == null) {
      return null;
    }
    Ticket ticket = mark.dequeue();
    if (Profile.of(task.getClass()).bareLambda) {
      mark.removeIfFree(task);
    }
    return ticket;
  }

  /**
   * Tells of a queued task, if an adapter waits for it. Of several runs, it is this thread's last.
   */
  static void withErrand(@Nullable Object queued, Consumer<Errand> news) {
    Ticket ticket = queued == null ? null : of(queued);
    Errand errand;
    if (ticket == null) {
      errand = Stages.errandOf(queued);
    } else {
      errand = ticket.turns == null ? ticket.custody.errand() : ticket.turns.withdraw();
    }
    if (errand != null) {
      news.accept(errand);
    }
  }

  private static @Nullable Mark markOf(Object queued) {
    Mark own = Mark.find(queued);
    return own == null ? Mark.find(Profile.asHandedIn(queued)) : own;
  }

  private static @Nullable Ticket of(Object queued) {
    if (queued instanceof CarriedTask carried) {
      return carried.ticket();
    }
    Mark mark = markOf(queued);
    return mark == null ? null : mark.ticket();
  }

  /** The scope for a task that starts on this thread, if it has a ticket. */
  static @Nullable Scope redeem(@Nullable Object task) {
    Ticket ticket = detach(task);
    return ticket == null ? null : ticket.open();
  }

  /** The label of what a task that waits in a pool may have captured. */
  public static Label labelOf(Runnable queued) {
    Ticket ticket = of(queued);
    return ticket == null ? Label.PUBLIC : ticket.custody.label();
  }

  /** For a task that is in a pool's hands, and so will run. A callback may never be called. */
  Ticket handedTo(@Nullable Object pool, Object task) {
    Custody counted = Family.RELAYS.has(task.getClass()) ? custody : custody.forTask(task);
    Errand errand = counted.errand();
    if (errand == null) {
      return this;
    }
    errand.nameAfter(Profile.innermost(task));
    if (periodic) {
      errand.repeat();
    }
    Closings.handedTo(pool, errand);
    return new Ticket(counted, periodic, waiting);
  }

  Scope open() {
    Custody own = turns == null ? null : turns.begin(waiting);
    return (own == null ? custody : custody.forRunOf(own))
        .resume(periodic ? Tenure.REQUEST : Tenure.TASK);
  }

  /** Nothing tells two runs of one object apart, so they share a ticket. */
  public Ticket and(Ticket other) {
    Turns all = turns;
    if (all == null) {
      all = new Turns();
      all.add(custody, 0);
    }
    all.add(other.custody, waiting);
    return new Ticket(custody.or(other.custody), periodic || other.periodic, waiting + 1, all);
  }

  /** What is left after one run. */
  public @Nullable Ticket rest() {
    if (periodic) {
      return this;
    }
    return waiting == 1 ? null : new Ticket(custody, false, waiting - 1, turns);
  }
}
