package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A task that a zone has handed on, for an adapter whose work includes such tasks. */
public final class Errand {
  /** What a zone {@linkplain Zone#belongTo belongs to}, if that wants to know of its tasks. */
  public interface Sender {
    void sentOn(Errand errand);

    /** Whether it still waits for a task that this thread is running. */
    default boolean awaitsThisThread() {
      return false;
    }

    /** Whether its input will be handled again, perhaps by another process and sooner. */
    default boolean hasGivenUp() {
      return false;
    }

    /** That task could not do its work for now, and may tell nobody. */
    default void refused(RefusedException refusal) {}

    /** The application's code on this thread has taken a failure from a future. */
    default void took(Throwable failure) {}

    /** Its work puts an item in a queue. Gives what to run on the thread that receives that. */
    default Runnable queued(Parcel parcel) {
      return () -> {};
    }

    default Takings takings() {
      return new Takings();
    }
  }

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
  private static final String MINIMAL_STAGE = "java.util.concurrent.CompletableFuture$MinimalStage";

  private volatile @Nullable Future<?> result;
  private volatile @Nullable Thread runner;
  private volatile boolean ended;

  /** Whether a {@link Turn} has handed it on, so that no zone leads back to its sender. */
  private volatile boolean ofATurn;

  private volatile boolean repeats;
  private volatile boolean dropped;

  /** Whether it will not begin, or not again. */
  private volatile BooleanSupplier calledOff = () -> false;

  private volatile Class<?> kind;

  private final Sender sender;
  private final @Nullable Thread thread;

  private Errand(Sender sender, Object task, @Nullable Future<?> result, @Nullable Thread thread) {
    this.sender = sender;
    this.kind = task.getClass();
    this.result = result;
    this.thread = thread;
  }

  /** Gives null if nobody waits for the zone's tasks. */
  public static @Nullable Errand begin(@Nullable Zone zone, Object task) {
    return beginFor(zone == null ? null : zone.owner(), task);
  }

  /** Whoever waits for this thread's work. */
  public static @Nullable Object owner() {
    Object owner = Custody.owner();
    return owner == null ? Turn.sender() : owner;
  }

  /** For a thread that enters a zone: whoever still waits for the task that it is running. */
  public static @Nullable Sender waiter() {
    return Custody.owner() instanceof Sender sender && sender.awaitsThisThread()
        ? sender
        : Turn.works();
  }

  /** For a stage that this thread has made, in a zone or not. It is over when it is done. */
  public static @Nullable Errand beginStage(Object stage) {
    return beginFor(Custody.owner(), stage);
  }

  /** For a callback that this thread adds to a future or runs, and which has to end it. */
  public static @Nullable Errand beginCallback(Object callback) {
    return beginFor(Custody.owner(), callback);
  }

  private static @Nullable Errand beginFor(@Nullable Object owner, Object task) {
    if (!((owner == null ? Turn.works() : owner) instanceof Sender sender)) {
      return null;
    }
    Errand errand = new Errand(sender, task, resultOf(task), null);
    errand.ofATurn = owner == null;
    sender.sentOn(errand);
    return errand;
  }

  /** For an executor that a future will call, and whose rejection that would swallow. */
  public static Executor heeding(Executor executor) {
    if (!(owner() instanceof Sender sender)) {
      return executor;
    }
    return task -> {
      try {
        executor.execute(task);
      } catch (RejectedExecutionException rejected) {
        Errand errand = new Errand(sender, task, null, null);
        errand.drop();
        sender.sentOn(errand);
        throw rejected;
      }
    };
  }

  /** A minimal stage throws when it is asked whether it is done. */
  private static @Nullable Future<?> resultOf(Object task) {
    if (task.getClass().getName().equals(MINIMAL_STAGE)) {
      return ((CompletableFuture<?>) task).toCompletableFuture();
    }
    return task instanceof Future<?> future ? future : null;
  }

  /** For a thread that is about to start in the zone. It is over when the thread has ended. */
  public static @Nullable Errand beginThread(@Nullable Zone zone, Thread thread) {
    if (!((zone == null ? Turn.works() : zone.owner()) instanceof Sender sender)) {
      return null;
    }
    if (zone == null) {
      Turn.bequeath(thread, sender);
    }
    Errand errand = new Errand(sender, thread, null, thread);
    STACK
        .walk(
            frames ->
                frames
                    .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                    .dropWhile(caller -> !Thread.class.isAssignableFrom(caller))
                    .filter(caller -> caller.getClassLoader() != null)
                    .findFirst())
        .ifPresent(starter -> errand.kind = starter);
    sender.sentOn(errand);
    return errand;
  }

  /** From now on only {@link #end} ends it, as a task runs on after its future is cancelled. */
  public static void start(@Nullable Errand errand) {
    if (errand != null) {
      errand.runner = Thread.currentThread();
      if (errand.ofATurn) {
        Turn.beginTask(errand.sender);
      }
    }
  }

  /** A run is over. */
  public static void stop(@Nullable Errand errand) {
    if (errand != null && errand.ofATurn) {
      Turn.endTask();
    }
    if (errand != null && errand.repeats) {
      errand.runner = null;
    } else {
      end(errand);
    }
  }

  /** Has it last until it is called off, however often it runs. */
  public void repeat() {
    repeats = true;
  }

  /** It will not begin, or not again, and its sender knows that. */
  public void callOff() {
    calledOff = () -> true;
  }

  /** As {@link #callOff}, for a library that tells so only when it is asked. */
  public void callOffWhen(BooleanSupplier cancelled) {
    BooleanSupplier before = calledOff;
    calledOff = () -> before.getAsBoolean() || cancelled.getAsBoolean();
  }

  /** Its pool throws it away or interrupts it, and so its work may never be done. */
  public void drop() {
    if (!calledOff.getAsBoolean() && !isOver()) {
      dropped = true;
    }
  }

  /** This thread closes its pool. The sender's own work may do so, as it may cancel the task. */
  public void abandon() {
    if (Custody.owner() == sender) {
      callOff();
    } else {
      drop();
    }
  }

  /** For a task that could overwrite newer work. One that heeds this must {@link #drop} itself. */
  public boolean isUnwanted() {
    return sender.hasGivenUp();
  }

  /** Read it after {@link #isOver}, since it is true first. */
  public boolean wasDropped() {
    return dropped;
  }

  /** For a task that only runs another. */
  public void nameAfter(Object inner) {
    kind = inner.getClass();
  }

  /** For a public log, and so without a thread's name, which may be made from data. */
  public String name() {
    return (thread == null ? "" : "a thread started by ") + kind.getName();
  }

  public static void end(@Nullable Errand errand) {
    if (errand != null) {
      errand.ended = true;
    }
  }

  /** Whether this thread is running it. */
  public boolean runsHere() {
    return !ended && Thread.currentThread().equals(thread == null ? runner : thread);
  }

  /** For a task whose future is made only as it is handed in. If that fails, the task is over. */
  public static <F extends Future<?>> F handIn(@Nullable Errand errand, Supplier<F> submission) {
    try {
      F result = submission.get();
      if (errand != null) {
        errand.result = result;
      }
      return result;
    } catch (RuntimeException | Error rejected) {
      end(errand);
      throw rejected;
    }
  }

  /** Whether the task has run, or was cancelled or dropped and is not running. */
  public boolean isOver() {
    Future<?> known = result;
    // A task that throws can take its pool's or timer's thread with it, and nobody ends it then.
    Thread own = thread == null ? runner : thread;
    if (own != null && own.getState() == Thread.State.TERMINATED) {
      Turn.forget(own);
      return true;
    }
    return ended
        || ((dropped || calledOff.getAsBoolean() || (known != null && known.isDone()))
            && runner == null);
  }
}
