package dev.pmesh.kafka;

import dev.pmesh.enforcer.Zone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * One call of a handler, with what it has sent through any producer and what it has written to any
 * keyed state. Its input is done only when all of that is stored.
 */
final class Attempt implements AutoCloseable {
  /** Writes to one keyed state, which nobody else sees until the call has succeeded. */
  interface Draft {
    /** Sends the writes to the changelog, as outputs of the call. */
    void send();

    void end(Outcome outcome);
  }

  enum Outcome {
    STANDS,
    UNDONE,
    /** The call's transaction may have committed. */
    UNKNOWN
  }

  final Zone zone;
  final @Nullable GuardedProducer<?, ?> transactions;

  /** Whether the handler can give up its input together with its writes, which is a decision. */
  final boolean decides;

  private List<Draft> drafts = List.of();
  private List<Output> failed = List.of();
  private int pending;
  private boolean returned;
  private Outcome outcome = Outcome.UNDONE;

  Attempt(Zone zone, @Nullable GuardedProducer<?, ?> transactions, boolean parks) {
    this.zone = zone;
    this.transactions = transactions;
    this.decides = parks || transactions != null;
    zone.belongTo(this);
  }

  /** The call that a zone works for, if any. */
  static @Nullable Attempt of(Zone zone) {
    return zone.owner() instanceof Attempt attempt ? attempt : null;
  }

  /** Whether the handler is still running. A task that it leaves behind writes on its own. */
  synchronized boolean isRunning() {
    return !returned;
  }

  /** Gives false if the handler has returned. */
  synchronized boolean enlist(Draft draft) {
    if (!returned) {
      drafts = plus(drafts, draft);
    }
    return !returned;
  }

  /** Notes that the handler has returned, and gives its writes to keyed state. */
  synchronized List<Draft> returned() {
    returned = true;
    return drafts;
  }

  synchronized void sending() {
    pending++;
  }

  synchronized void answered(Output output) {
    if (output.unheardFailure() != null) {
      failed = plus(failed, output);
    }
    if (--pending == 0) {
      notifyAll();
    }
  }

  private static <T> List<T> plus(List<T> list, T item) {
    List<T> longer = list.isEmpty() ? new ArrayList<>() : list;
    longer.add(item);
    return longer;
  }

  private synchronized boolean isAnswered() {
    return pending == 0;
  }

  /** Whether all that was sent is stored. */
  synchronized boolean isConfirmed() {
    return pending == 0 && failure() == null;
  }

  /** The first send that failed without the handler having taken that from its future. */
  synchronized @Nullable Exception failure() {
    for (Output output : failed) {
      Exception failure = output.unheardFailure();
      if (failure != null) {
        return failure;
      }
    }
    return null;
  }

  /** Waits for the brokers' answers, which a producer's delivery timeout bounds too. */
  synchronized void awaitAnswers(Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    try {
      while (pending > 0 && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /**
   * Returns when all that was sent is stored.
   *
   * @throws Output.Lost otherwise
   */
  void confirm() {
    while (!isAnswered()) {
      awaitAnswers(Duration.ofMinutes(1));
    }
    Exception failure = failure();
    if (failure != null) {
      throw new Output.Lost(failure);
    }
  }

  void endsAs(Outcome outcome) {
    this.outcome = outcome;
  }

  @Override
  public void close() {
    for (Draft draft : returned()) {
      draft.end(outcome);
    }
  }
}
