package dev.pmesh.kafka.internal.call;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.Parcel;
import dev.pmesh.enforcer.internal.carry.Takings;
import dev.pmesh.enforcer.spi.Divisible;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.futures.FutureRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One call of a handler, with what it has sent through any producer, what it has written to any
 * keyed state and the work that it has handed on. Its input is done only when all of that is stored
 * or over, however long that takes.
 */
public final class Attempt implements AutoCloseable, Errand.Sender, Divisible {
  /** Writes to one keyed state, which nobody else sees until the call has succeeded. */
  public interface Draft {
    /** Stores the writes in the open transaction that commits the call's input. */
    void send(Commit transaction);

    void end(Outcome outcome);
  }

  public enum Outcome {
    STANDS,
    UNDONE,
    /** The call's transaction may have committed. */
    UNKNOWN
  }

  /** An open transaction whose outcome no further read can change. */
  public interface Commit {
    /** Sends under a label that the commit does not raise. */
    Future<RecordMetadata> sendDecided(
        Zone zone, Label label, ProducerRecord<byte[], byte[]> record);

    void flush();
  }

  /** One of the application's own transactions, which holds outputs of the call. */
  public interface Holder {
    /** Whether the brokers will have aborted it. */
    boolean isOverdue();
  }

  private sealed interface Stage {}

  /** The handler runs, or the consumer waits for its tasks. They send and write as a part of it. */
  private record Open(List<Draft> drafts) implements Stage {}

  /** The consumer stores its writes, or gives them up. */
  private record Returned(List<Draft> drafts, Outcome outcome) implements Stage {}

  private enum Closed implements Stage {
    /** The consumer has gone on, and has not committed the input. */
    TRAILING,
    /** Nothing that its zone still does is the input's. */
    DONE
  }

  private static final Stage BEGUN = new Open(List.of());

  public final Zone zone;

  /** Whether the handler can give up its input together with its writes, which is a decision. */
  public final boolean decides;

  private final @Nullable Commit transactions;
  private final Terms terms;
  private final Errands errands = new Errands();
  private final Sends sends = new Sends();
  private final List<Holder> holders = new ArrayList<>();
  private final Thread caller = Thread.currentThread();
  private final Wait wait;
  private Stage stage = BEGUN;
  private boolean doneOnReturn;
  private boolean givenUp;
  private Floors floors = Floors.NONE;
  private @Nullable Takings takings;
  private @Nullable Relayed relayed;
  private volatile @Nullable Divisible divider;

  /** Set once this call has received another's item. That one then waits for this one's tasks. */
  private volatile @Nullable Job job;

  /** Set from an abort of that kind until the call has made a transaction that commits. */
  private @Nullable Outgrown outgrown;

  /**
   * @param transactions the producer whose transaction commits the input, if there is one
   */
  public Attempt(
      Zone zone,
      @Nullable Commit transactions,
      boolean parks,
      Terms terms,
      String partition,
      long offset) {
    this.zone = zone;
    this.transactions = transactions;
    this.decides = parks || transactions != null;
    this.terms = terms;
    this.wait = new Wait(terms, zone.boundary(), partition, offset);
    zone.belongTo(this);
  }

  /** Call before the handler, if its inputs are several members'. */
  public void isDividedBy(Divisible memberByMember) {
    divider = memberByMember;
  }

  @Override
  public boolean divide() {
    Divisible memberByMember = divider;
    return memberByMember != null && memberByMember.divide();
  }

  /** The call that a zone works for, if any. */
  public static @Nullable Attempt of(Zone zone) {
    return zone.owner() instanceof Attempt attempt ? attempt : null;
  }

  synchronized void settled(FlowException outcome) {
    if (outcome instanceof RefusedException e) {
      refused(e);
    }
    answered(null);
  }

  /** A full pool, a finished future or a direct executor runs a task on the handler's thread. */
  public synchronized boolean mayBeInTask() {
    return !caller.equals(Thread.currentThread())
        || errands.remain()
        || FutureRun.current() != null;
  }

  /** A task's exception reaches nobody, so a failure that it takes still fails its call. */
  public synchronized void told(Send send, Throwable failure) {
    if (!mayBeInTask()) {
      send.dealtWith();
    } else if (Lost.isUnsendable(failure)) {
      toldUnsendable(send);
    }
  }

  /** A future has told this thread that Kafka can never take its record. */
  private void toldUnsendable(Send send) {
    Object task = errands.current();
    FutureRun run = FutureRun.current();
    if (task.equals(caller) && run == null) {
      send.dealtWith();
    } else {
      sends.toldUnsendable(send, task, run);
    }
  }

  /** Code that takes such a failure from a future that it ran itself has been told as well. */
  @Override
  public synchronized void took(Throwable failure) {
    List<Send> told = sends.takeTold(errands.current(), failure);
    told.forEach(this::toldUnsendable);
    if (told.isEmpty() && relayed != null) {
      relayed.take(failure).ifPresent(send -> told(send, failure));
    }
  }

  /** Call before a failed send's callback runs. */
  public synchronized void relays(Send send, Exception failure) {
    relayed = relayed == null ? new Relayed() : relayed;
    relayed.add(send, failure);
  }

  public synchronized void sendsAgain() {
    if (sends.anyToldUnsendable()) {
      sends.sendsAgain(errands.current());
    }
  }

  @Override
  public synchronized boolean awaitsThisThread() {
    return errands.current() instanceof Work;
  }

  @Override
  public synchronized void refused(RefusedException e) {
    sends.fail(e);
  }

  /** Kafka's client has thrown at a send, as when it is closed. A task would tell nobody. */
  public synchronized void notTaken(RuntimeException thrown) {
    if (mayBeInTask()) {
      sends.fail(thrown);
    }
  }

  public synchronized void sending(@Nullable Send send) {
    sends.begin(send);
  }

  public synchronized void answered(@Nullable Send send) {
    sends.end(send);
    if (sends.areAnswered()) {
      wait.wake();
    }
  }

  /** The consumer will not commit some of its input, whatever becomes of its work. */
  public synchronized void giveUp() {
    givenUp = true;
  }

  @Override
  public synchronized boolean hasGivenUp() {
    return givenUp && stage != Closed.DONE;
  }

  @Override
  public synchronized void sentOn(Errand errand) {
    if (stage != Closed.DONE) {
      errands.add(new Work.Task(errand));
    }
    if (job != null) {
      job.sentOn(errand);
    }
  }

  @Override
  public synchronized Runnable queued(Parcel parcel) {
    Item item = new Item(this, parcel);
    if (stage != Closed.DONE) {
      errands.add(item);
    }
    if (job == null || !parcel.carriesOn()) {
      return item::received;
    }
    Runnable ofJob = job.queued(parcel);
    return () -> {
      ofJob.run();
      item.received();
    };
  }

  @Override
  public synchronized Takings takings() {
    takings = takings == null ? new Takings() : takings;
    return takings;
  }

  @Nullable Job job() {
    return job;
  }

  /** Gives this call's job, which is the first that it was offered. */
  synchronized Job serve(Job offered) {
    if (job == null) {
      errands.tasks().forEach(offered::sentOn);
      job = offered;
    }
    return job;
  }

  /**
   * Takes the stage that the handler has returned. If the call lasts until that is complete, its
   * failure is thrown as the handler's own. Otherwise a failure has the input come again.
   */
  public void endsWith(CompletionStage<?> returned, boolean single, boolean lasts)
      throws Exception {
    Result result = new Result(returned, single, wait::wake);
    if (!result.isOver() && !lasts && !lastsForItsWork()) {
      synchronized (this) {
        errands.add(result);
      }
      return;
    }
    // How it ends decides what is committed or parked, so the zone gains the label of that.
    CompletableFuture<?> own = zone.adopt(returned);
    wait.until(() -> own.isDone() || droppedWork() != null, () -> Optional.of(result.describe()));
    Exception dropped = droppedWork();
    if (dropped != null) {
      throw new Lost(dropped);
    }
    try {
      var unused = own.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw cause instanceof Exception checked ? checked : e;
    }
  }

  private synchronized @Nullable Exception droppedWork() {
    return errands.remain() ? null : errands.failure();
  }

  /** With transactions or keyed state, what its tasks send and write stands or falls with it. */
  private boolean lastsForItsWork() {
    return transactions != null || terms.expectsState();
  }

  /** Call when the handler has returned or thrown. */
  public void finish() {
    if (!tryFinish()) {
      wait.until(this::tryFinish, this::awaited);
    }
  }

  /** For the consumer's thread: whether the call left nothing to wait for or to store. */
  public boolean wasDoneOnReturn() {
    return doneOnReturn;
  }

  private synchronized boolean tryFinish() {
    doneOnReturn =
        stage == BEGUN
            && transactions == null
            && sends.areStored()
            && holders.isEmpty()
            && !errands.remain()
            && failure() == null;
    if (doneOnReturn) {
      stage = Closed.DONE;
      return true;
    }
    if (stage instanceof Open open && !(lastsForItsWork() && hasWork())) {
      stage = new Returned(open.drafts, Outcome.UNDONE);
    }
    return !isRunning();
  }

  public synchronized boolean isRunning() {
    return stage instanceof Open;
  }

  public boolean commitsThrough(Commit producer) {
    return transactions == producer;
  }

  /**
   * A write counts once only if it is stored with its input.
   *
   * @throws RefusedException if it is too late for that. The input's next call waits for its tasks.
   */
  public synchronized void prepareToWrite() {
    terms.expectState();
    if (!isRunning() && stage != Closed.DONE) {
      throw new RefusedException(
          RefusedException.Reason.UNTRACEABLE,
          "a task wrote keyed state after the consumer had gone on, so its input comes again");
    }
  }

  public boolean readsFrom(Clients brokers) {
    return terms.clients.sharesBrokersWith(brokers);
  }

  /** Gives false if the input is done, so that the write stands alone. */
  public synchronized boolean enlist(Draft draft) {
    prepareToWrite();
    if (stage instanceof Open open) {
      stage = new Open(Stream.concat(open.drafts.stream(), Stream.of(draft)).toList());
    }
    return isRunning();
  }

  /** The writes to keyed state of a call that has {@linkplain #finish finished}. */
  public synchronized List<Draft> drafts() {
    return stage instanceof Returned returned ? returned.drafts : List.of();
  }

  public synchronized void endsAs(Outcome outcome) {
    if (stage instanceof Returned returned) {
      stage = new Returned(returned.drafts, outcome);
    }
  }

  /** An output has gone into a transaction that is not the consumer's. */
  public synchronized void sendsIn(Holder transaction) {
    holders.add(transaction);
  }

  /**
   * A call that aborts its own sends has given them up. One whose sends others abort has lost them.
   */
  public synchronized void ended(Holder transaction, boolean committed, boolean byThisCall) {
    holders.remove(transaction);
    if (committed) {
      outgrown = null;
    } else if (!byThisCall) {
      sends.fail(notCommitted());
    }
    wait.wake();
  }

  private static KafkaException notCommitted() {
    return new KafkaException(
        "the handler sent in a transaction that was aborted or not committed in time."
            + " Commit it within the call, or give its producer to the consumer's transactions()");
  }

  /** Whether outputs wait for a commit, which it may take a later call to make. */
  public synchronized boolean awaitsCommit() {
    return !holders.isEmpty();
  }

  public synchronized Floors floors() {
    return floors;
  }

  public synchronized void startFrom(Floors earlier) {
    floors = earlier;
  }

  public synchronized void outgrown(Outgrown abort, Floors needed) {
    outgrown = abort;
    floors = floors.and(needed);
  }

  private synchronized boolean hasWork() {
    return errands.remain() || sends.haveCallbacks();
  }

  private synchronized Optional<String> awaited() {
    return errands.describeOldest();
  }

  private synchronized boolean isAnswered() {
    return sends.areAnswered() && ((!hasWork() && holders.isEmpty()) || failure() != null);
  }

  /** Whether the call's work is over, and all that was sent is stored. */
  public synchronized boolean isConfirmed() {
    boolean confirmed = isAnswered() && failure() == null;
    if (confirmed && stage == Closed.TRAILING) {
      stage = Closed.DONE;
    }
    return confirmed;
  }

  /** Why the input must come again, if that is known by now. */
  public synchronized @Nullable Exception failure() {
    boolean working = hasWork();
    Exception failure = errands.failure() != null ? errands.failure() : sends.failure(working);
    if (failure != null) {
      return failure;
    }
    if (!holders.isEmpty()) {
      return holders.stream().anyMatch(Holder::isOverdue) ? notCommitted() : null;
    }
    return working ? null : outgrown;
  }

  /** For the oldest call that the consumer has gone past. */
  public void reportIfLate(long nowNanos) {
    wait.reportIfLate(nowNanos, this::awaited);
  }

  /** Gives whether it is known by then how the call has ended. */
  public boolean awaitAnswers(long deadlineNanos) {
    return wait.tryUntil(() -> isAnswered() || System.nanoTime() - deadlineNanos > 0, this::awaited)
        && isAnswered();
  }

  public void awaitWork() {
    wait.until(() -> !hasWork(), this::awaited);
  }

  /**
   * Returns when the work is over and all that was sent is stored.
   *
   * @throws Lost otherwise
   */
  public void confirm() {
    wait.until(this::isAnswered, this::awaited);
    Exception failure = failure();
    if (failure != null) {
      throw new Lost(failure);
    }
  }

  @Override
  public void close() {
    if (doneOnReturn) {
      return;
    }
    Stage last;
    synchronized (this) {
      last = stage;
      stage = hasWork() || errands.failure() != null ? Closed.TRAILING : Closed.DONE;
    }
    if (last instanceof Open open) {
      open.drafts.forEach(draft -> draft.end(Outcome.UNDONE));
    } else if (last instanceof Returned returned) {
      returned.drafts.forEach(draft -> draft.end(returned.outcome));
    }
  }
}
