package dev.pmesh.weaver.pools;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/** A task together with its ticket, as it waits in a pool's queue. */
public record CarriedTask(Runnable task, Ticket ticket) implements Runnable {
  public static final String ORIGIN = "the text of a task";

  static @Nullable Runnable wrap(@Nullable Object pool, @Nullable Runnable task) {
    Ticket ticket = task == null ? null : Ticket.issue(task, false);
    return task == null || ticket == null
        ? task
        : new CarriedTask(task, ticket.handedTo(pool, task));
  }

  static Runnable unwrap(Runnable queued) {
    return queued instanceof CarriedTask carried ? carried.task : queued;
  }

  @Override
  public void run() {
    Label ofFailure = Label.PUBLIC;
    try (Scope scope = ticket.open()) {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        ofFailure = Custody.ofResults();
        throw failure;
      }
    } finally {
      // A failure can quote data, and ends a pool's thread, which prints it on its way out.
      Custody.gainOrKeep(ofFailure, "a task's failure");
    }
  }

  @Override
  public String toString() {
    // A lambda's text is only its class.
    if (!task.getClass().isSynthetic()) {
      Custody.gainOrKeep(ticket.custody().label(), ORIGIN);
    }
    return task.toString();
  }
}
