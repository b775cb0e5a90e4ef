package dev.pmesh.kafka;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.futures.FutureRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * One call of a handler, with what it has sent through any producer and what it has written to any
 * keyed state. Its input is done only when all of that is stored.
 */
final class Attempt implements AutoCloseable, Errand.Sender {
  /** Writes to one keyed state, which nobody else sees until the call has succeeded. */
  interface Draft {
    /** Stores the writes in the open transaction that commits the call's input. */
    void send(GuardedProducer<?, ?> transaction);

    void end(Outcome outcome);
  }

  enum Outcome {
    STANDS,
    UNDONE,
    /** The call's transaction may have committed. */
    UNKNOWN
  }

  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long FIRST_LOOK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  final Zone zone;
  final @Nullable GuardedProducer<?, ?> transactions;

  /** Whether the handler can give up its input together with its writes, which is a decision. */
  final boolean decides;

  private List<Draft> drafts = List.of();
  private List<Output> failed = List.of();

  /** The application's own transactions that hold outputs of the call, and have not ended. */
  private List<Uncommitted> open = List.of();

  /**
   * A record that Kafka can never take, and the task that has learnt so from its future.
   *
   * @param run the future within that task whose code learnt it, as on a direct executor
   */
  private record Unsendable(Output output, Object task, @Nullable FutureRun run) {
    boolean isKnownTo(Object current) {
      return task.equals(current) && (run == null || !run.isOver());
    }
  }

  private List<Unsendable> unsendable = List.of();

  private final Tasks tasks;
  private final Errands errands;
  private final Thread caller = Thread.currentThread();
  private @Nullable RefusedException refusal;
  private @Nullable RuntimeException notTaken;
  private Outbox.@Nullable Items items;
  private boolean aborted;
  private int pending;

  /** The callbacks of sends that are yet to run. They may hand on tasks. */
  private int callbacks;

  private boolean returned;
  private volatile boolean finished;
  private Outcome outcome = Outcome.UNDONE;

  Attempt(Zone zone, @Nullable GuardedProducer<?, ?> transactions, boolean parks, Tasks tasks) {
    this.zone = zone;
    this.transactions = transactions;
    this.decides = parks || transactions != null;
    this.tasks = tasks;
    this.errands = new Errands(tasks);
    zone.belongTo(this);
  }

  /** The call that a zone works for, if any. */
  static @Nullable Attempt of(Zone zone) {
    return zone.owner() instanceof Attempt attempt ? attempt : null;
  }

  /** This thread's zone. If a task of a call has none, the refusal fails that call. */
  static Zone zoneIn(Gate gate) {
    try {
      return gate.zone();
    } catch (RefusedException e) {
      if (Custody.owner() instanceof Attempt attempt) {
        attempt.refused(e);
      }
      throw e;
    }
  }

  /**
   * Does something for a zone. A refusal fails the zone's call, since a task or a future may
   * swallow it, on any thread.
   */
  static <T> T heeding(Zone zone, Supplier<T> work) {
    try {
      return work.get();
    } catch (RefusedException e) {
      heed(zone, e);
      throw e;
    }
  }

  static void heed(Zone zone, FlowException outcome) {
    Attempt attempt = of(zone);
    if (outcome instanceof RefusedException e && attempt != null) {
      attempt.refused(e);
    }
  }

  /** As {@link #heeding}, for a denial whose outcome comes later. The call waits for that. */
  static void heed(Zone zone, Denial denial) {
    Attempt attempt = of(zone);
    if (attempt != null && attempt.mayBeInTask()) {
      attempt.sending(false);
      var unused = denial.settled().thenAccept(attempt::settled);
    }
  }

  private synchronized void settled(FlowException outcome) {
    if (outcome instanceof RefusedException e) {
      refused(e);
    }
    oneAnswered();
  }

  /** A full pool, a finished future or a direct executor runs a task on the handler's thread. */
  synchronized boolean mayBeInTask() {
    return !caller.equals(Thread.currentThread())
        || errands.anyUnfinished()
        || FutureRun.current() != null;
  }

  /** A future has told this thread that Kafka can never take its record. */
  synchronized void toldUnsendable(Output output) {
    Object task = errands.current();
    FutureRun run = FutureRun.current();
    if (task.equals(caller) && run == null) {
      output.dealtWith();
    } else {
      unsendable = plus(unsendable, new Unsendable(output, task, run));
    }
  }

  /** Code that takes such a failure from a future that it ran itself has been told as well. */
  @Override
  public synchronized void took(ExecutionException failure) {
    Object task = errands.current();
    for (Unsendable told : List.copyOf(unsendable)) {
      if (told.task.equals(task)
          && Throwables.getCausalChain(failure).contains(told.output.unheardFailure())) {
        unsendable.remove(told);
        toldUnsendable(told.output);
      }
    }
  }

  /** A task that sends again has caught what it was told. One that ends may have thrown it away. */
  synchronized void sendsAgain() {
    if (!unsendable.isEmpty()) {
      Object task = errands.current();
      unsendable.stream().filter(u -> u.isKnownTo(task)).forEach(u -> u.output.dealtWith());
      unsendable.removeIf(u -> u.isKnownTo(task));
    }
  }

  @Override
  public synchronized boolean awaitsThisThread() {
    return errands.current() instanceof Tasks.Task;
  }

  @Override
  public synchronized void refused(RefusedException e) {
    refusal = e;
  }

  /** Kafka's client has thrown at a send, as when it is closed. A task would tell nobody. */
  synchronized void notTaken(RuntimeException thrown) {
    if (mayBeInTask()) {
      notTaken = thrown;
    }
  }

  /** Whether the call is not over yet. A task that it leaves behind writes on its own. */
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

  @Override
  public synchronized void sentOn(Errand errand) {
    errands.add(errand);
  }

  @Override
  public synchronized Runnable queued() {
    if (items == null) {
      items = new Outbox.Items();
    }
    return items.add();
  }

  /** The sealed items queued so far. A task that is left running cannot add to them for ever. */
  synchronized Outbox.@Nullable Items takeItems() {
    Outbox.Items taken = items;
    items = null;
    return taken;
  }

  /**
   * Call when the handler has returned or thrown. With transactions or keyed state, the call goes
   * on until its tasks have ended, so that what they send and write stands or falls with it.
   */
  void finish() {
    await(this::tryFinish);
  }

  private synchronized boolean tryFinish() {
    finished =
        (transactions == null && !tasks.expectsState() && !errands.needTheirCall())
            || tasksHaveEnded();
    returned = finished;
    return finished;
  }

  /** Whether a send in the consumer's transaction would now go into that of another call. */
  boolean isFinished() {
    return finished;
  }

  /** An earlier call's task would wait for this call's draft, and this call for that task. */
  void prepareToWrite() {
    tasks.expectState();
    if (isRunning()) {
      tasks.awaitPassed();
    }
  }

  synchronized boolean hasTasks() {
    return callbacks > 0 || errands.remainInTheirQueue(Tasks.LIMIT.toNanos());
  }

  /** For a thread that keeps the consumer from polling meanwhile. */
  void awaitTasks() {
    await(this::tasksHaveEnded);
  }

  /** For a thread that may be the very one which is to run a send's callback. */
  void awaitTasksUntil(long deadlineNanos) {
    await(() -> tasksHaveEnded() || System.nanoTime() - deadlineNanos > 0);
  }

  private synchronized boolean tasksHaveEnded() {
    return callbacks == 0 && !errands.remain(tasks.inCallNanos);
  }

  /** Nobody tells when a task ends. */
  private static void await(BooleanSupplier done) {
    for (long nanos = FIRST_LOOK_NANOS; !done.getAsBoolean(); nanos += nanos / 2) {
      nanos = Math.min(nanos, LOOK_NANOS);
      LockSupport.parkNanos(nanos);
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptException("while a call waited for its tasks");
      }
    }
  }

  synchronized void sending(boolean withCallback) {
    pending++;
    callbacks += withCallback ? 1 : 0;
  }

  synchronized void answered(Output output) {
    callbacks -= output.hasCallback() ? 1 : 0;
    if (output.unheardFailure() != null) {
      failed = plus(failed, output);
    }
    oneAnswered();
  }

  private synchronized void oneAnswered() {
    if (--pending == 0) {
      notifyAll();
    }
  }

  /** An output has gone into a transaction that is not the consumer's. */
  synchronized void sendsIn(Uncommitted transaction) {
    open = plus(open, transaction);
  }

  /**
   * @param lost whether it was aborted by other code than this call's
   */
  synchronized void ended(Uncommitted transaction, boolean lost) {
    open.remove(transaction);
    aborted |= lost;
    notifyAll();
  }

  /** Whether outputs wait for a commit, which it may take a later call to make. */
  synchronized boolean awaitsCommit() {
    return !open.isEmpty();
  }

  private static <T> List<T> plus(List<T> list, T item) {
    List<T> longer = list.isEmpty() ? new ArrayList<>() : list;
    longer.add(item);
    return longer;
  }

  private synchronized boolean isAnswered() {
    return pending == 0 && ((!hasTasks() && open.isEmpty()) || failure() != null);
  }

  /** Whether the call's tasks have ended, and all that was sent is stored. */
  synchronized boolean isConfirmed() {
    return !hasTasks() && pending == 0 && open.isEmpty() && failure() == null;
  }

  /** The first send that failed without the handler having taken that from its future. */
  synchronized @Nullable Exception failure() {
    if (errands.areAbandoned()) {
      return new KafkaException("the consumer was closed before a task of the handler had ended");
    }
    if (refusal != null) {
      return refusal;
    }
    if (notTaken != null) {
      return notTaken;
    }
    for (Output output : failed) {
      Exception failure = output.unheardFailure();
      // A task may yet send another record in the place of one that Kafka can never take.
      if (failure != null && !(Output.isUnsendable(failure) && hasTasks())) {
        return failure;
      }
    }
    if (aborted || (!open.isEmpty() && open.stream().anyMatch(Uncommitted::isOverdue))) {
      return new KafkaException(
          "the handler sent in a transaction that was aborted or not committed in time."
              + " Commit it within the call, or give its producer to the consumer's transactions()");
    }
    return null;
  }

  /** Waits for the brokers' answers, which a producer's delivery timeout bounds too. */
  synchronized void awaitAnswers(Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    try {
      while (!isAnswered() && deadline - System.nanoTime() > 0) {
        // Nobody tells when a task ends, or a transaction becomes overdue.
        TimeUnit.NANOSECONDS.timedWait(this, Math.min(deadline - System.nanoTime(), LOOK_NANOS));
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
