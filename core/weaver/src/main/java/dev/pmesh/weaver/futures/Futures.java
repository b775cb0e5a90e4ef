package dev.pmesh.weaver.futures;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.marks.MarkTable;
import dev.pmesh.weaver.marks.MarkedFuture;
import dev.pmesh.weaver.pools.CarriedTask;
import dev.pmesh.weaver.pools.Pools;
import dev.pmesh.weaver.pools.Ticket;
import dev.pmesh.weaver.runtime.Call;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/** Gives a future the label of the code that completes it, for any code that learns its outcome. */
@AutoService(Weaving.class)
public final class Futures implements Weaving {
  public static final String ORIGIN = "the result of another task";

  private static final String GUAVA = "com.google.common.util.concurrent.";
  private static final String FUTURE_TASK = "java.util.concurrent.FutureTask";
  private static final String FORK_JOIN = "java.util.concurrent.ForkJoinTask";

  @Override
  public void declare(Weaver weaver) {
    String future = Stages.FUTURE;
    weaver.advise(
        future, namedOneOf("complete", "completeExceptionally", "cancel"), Complete.class);
    weaver.advise(future, isConstructor().and(takesNoArguments()), Make.class);
    weaver.advise(GUAVA + "SettableFuture", isConstructor(), Make.class);
    weaver.advise(future, namedOneOf("obtrudeValue", "obtrudeException"), Give.class);
    weaver.advise(future, named("completedFuture"), Completed.class);
    weaver.advise(future, namedOneOf("completedStage", "failedStage"), Made.class);
    weaver.advise(future, named("failedFuture"), Failed.class);
    weaver.advise(future, namedOneOf("getNow", "toString"), TakeIfDone.class);
    weaver.advise(FUTURE_TASK, namedOneOf("set", "setException", "cancel"), FinishTask.class);
    weaver.advise(FUTURE_TASK, namedOneOf("run", "runAndReset"), FutureRun.Run.class);
    weaver.advise(GUAVA + "InterruptibleTask", named("run"), FutureRun.Run.class);
    weaver.advise(FUTURE_TASK, named("toString"), TakeIfFutureDone.class);
    weaver.advise(
        FORK_JOIN, namedOneOf("setDone", "trySetThrown", "trySetCancelled"), Finish.class);
    weaver.advise(FORK_JOIN, namedOneOf("invoke", "quietlyInvoke"), TaskFrame.class);
    weaver.advise(FORK_JOIN, named("invoke"), Take.class);
    weaver.advise(FORK_JOIN, named("getException"), TakeIfFutureDone.class);
    weaver.advise(FORK_JOIN, namedOneOf("adapt", "adaptInterruptible"), Adapt.class);
    weaver.advise("java.util.concurrent.ForkJoinPool", named("newTaskFor"), Adapt.class);
    for (String wrapper :
        List.of(
            "AdaptedCallable",
            "AdaptedInterruptibleCallable",
            "AdaptedRunnable",
            "AdaptedRunnableAction",
            "InterruptibleTask")) {
      weaver.adviseIfPresent(FORK_JOIN + "$" + wrapper, named("toString"), ShowWrapped.class);
      weaver.adviseIfPresent(
          FORK_JOIN + "$" + wrapper, named("getRawResult"), TakeIfFutureDone.class);
    }
    weaver.advise(
        "java.util.concurrent.RecursiveTask", named("getRawResult"), TakeIfFutureDone.class);

    String guava = GUAVA + "AbstractFuture";
    for (String task : List.of(FUTURE_TASK, guava)) {
      weaver.advise(task, named("toString"), ShowTask.class);
    }
    weaver.advise(FUTURE_TASK, isConstructor(), Hold.class);
    for (String holder :
        List.of(
            "TrustedListenableFutureTask",
            "AbstractTransformFuture",
            "AbstractCatchingFuture",
            "MoreExecutors$ScheduledListeningDecorator$NeverSuccessfulListenableFutureTask")) {
      weaver.advise(GUAVA + holder, isConstructor(), Hold.class);
    }
    weaver.advise(guava, named("set"), GiveValue.class);
    weaver.advise(guava, namedOneOf("setException", "cancel"), GiveIfPending.class);
    weaver.advise(guava, named("setFuture"), Delegate.class);
    weaver.advise(
        guava, namedOneOf("toString", "tryInternalFastPathGetFailure"), TakeIfFutureDone.class);
    weaver.adviseIfPresent(guava, named("getFromAlreadyDoneTrustedFuture"), Take.class);
    weaver.advise(
        GUAVA + "AggregateFuture", named("collectValueFromNonCancelledFuture"), Collect.class);
    weaver.advise(GUAVA + "ImmediateFuture", isConstructor(), Immediate.class);
    for (String listenable : List.of("AbstractFuture", "ImmediateFuture", "ListenableFutureTask")) {
      weaver.advise(GUAVA + listenable, named("addListener"), Listen.class);
    }
    weaver.advise(
        GUAVA + "MoreExecutors", named("rejectionPropagatingExecutor"), Stages.Heed.class);
    weaver.advise(
        GUAVA + "Futures$FutureCombiner", namedOneOf("call", "callAsync"), Stages.HeedSecond.class);

    for (String type : List.of(future, FUTURE_TASK, FORK_JOIN, guava, GUAVA + "ImmediateFuture")) {
      weaver.advise(type, namedOneOf("get", "join", "resultNow", "exceptionNow"), Take.class);
      weaver.advise(
          type,
          namedOneOf(
              "isDone",
              "isCancelled",
              "isCompletedExceptionally",
              "isCompletedAbnormally",
              "isCompletedNormally"),
          Ask.class);
      weaver.adviseIfPresent(type, named("state"), AskState.class);
    }
  }

  public static final class Give {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object future) {
      Mark.give(future);
    }
  }

  static final class Make {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object future) {
      Mark.made(future);
    }
  }

  static final class Complete {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object future, @Advice.FieldValue("result") @Nullable Object result) {
      if (result == null) {
        Mark.answer(future);
        Mark.give(future);
      }
    }
  }

  static final class GiveIfPending {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Future<?> future) {
      if (!future.isDone()) {
        Mark.answer(future);
        Mark.give(future);
      }
    }
  }

  /** gRPC's server passes a part of its own through such a future in every call. */
  static final class GiveValue {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Future<?> future, @Advice.Argument(0) @Nullable Object value) {
      if (value == null || Profile.isBare(value)) {
        GiveIfPending.enter(future);
      }
    }
  }

  static final class FinishTask {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Future<?> task) {
      if (Profile.authorOfTask(task) != Author.PLUMBING) {
        GiveIfPending.enter(task);
      }
    }
  }

  static final class Finish {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object task, @Advice.FieldValue("status") int status) {
      if (status >= 0 && Profile.authorOfTask(task) != Author.PLUMBING) {
        Mark.give(task);
      }
    }
  }

  /** For a future that is made complete. Marks it, unless that would need a weak entry. */
  private static boolean needsAStandIn(CompletableFuture<?> plain) {
    if (MarkTable.isDearForFutures()) {
      return !Callers.isInitialisingAClass();
    }
    Made.exit(plain);
    return false;
  }

  static final class Completed {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static CompletableFuture<?> exit(
        @Advice.Argument(0) Object value, @Advice.Return CompletableFuture<?> plain) {
      if (!needsAStandIn(plain)) {
        return plain;
      }
      CompletableFuture<Object> marked = new MarkedFuture<>();
      marked.complete(value);
      return marked;
    }
  }

  static final class Failed {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static CompletableFuture<?> exit(
        @Advice.Argument(0) Throwable failure, @Advice.Return CompletableFuture<?> plain) {
      if (!needsAStandIn(plain)) {
        return plain;
      }
      CompletableFuture<Object> marked = new MarkedFuture<>();
      marked.completeExceptionally(failure);
      return marked;
    }
  }

  static final class Made {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return Object future) {
      if (!Callers.isInitialisingAClass()) {
        Mark.give(future);
      }
    }
  }

  static final class Immediate {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object future) {
      Made.exit(future);
    }
  }

  static final class Delegate {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Future<?> future, @Advice.Argument(0) @Nullable Object source) {
      if (source != null && !future.isDone()) {
        Mark.give(future);
        Mark.of(future).follow(Mark.of(source));
      }
    }
  }

  /** In no zone, the listener that finishes a list has not seen what the others collected. */
  static final class Collect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object list, @Advice.Argument(1) Object input) {
      Mark.of(list).follow(Mark.of(input));
    }
  }

  /** A listener is wrapped only where its executor will not look at it. */
  static final class Listen {
    /** Gives the listener and the executor. */
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments({
      @ToArgument(value = 0, index = 0, typing = DYNAMIC),
      @ToArgument(value = 1, index = 1, typing = DYNAMIC)
    })
    static Object[] enter(
        @Advice.This Object future,
        @Advice.Argument(0) Runnable listener,
        @Advice.Argument(1) Executor executor) {
      // Guava knows the listener of setFuture by its class, to run chains without recursion.
      if (Callback.isPlumbing(listener)
          || listener.getClass().getName().startsWith(GUAVA + "AbstractFuture$")) {
        return new Object[] {listener, executor};
      }
      // An ExecutionSequencer casts its task, and may run it straight after another request's.
      if (listener.getClass().getName().equals(Pools.GUAVA_TASK)) {
        Ticket.attach(executor, listener);
        return new Object[] {listener, executor};
      }
      if (executor instanceof ThreadPoolExecutor && Pools.isKnownByItsClass(listener)) {
        Executor heeded = Errand.heeding(executor);
        Runnable handIn = () -> heeded.execute(listener);
        return new Object[] {
          new Callback.Plain(handIn, future).awaited(), MoreExecutors.directExecutor()
        };
      }
      Callback callback = new Callback.Plain(listener, future).awaited();
      return new Object[] {callback, callback.through(executor)};
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Future<?> future,
        @Advice.Return(typing = DYNAMIC) @Nullable Object value,
        @Advice.Thrown @Nullable Throwable thrown) {
      boolean mayBePending =
          thrown instanceof TimeoutException
              || thrown instanceof InterruptedException
              || thrown instanceof IllegalStateException;
      if (!mayBePending || future.isDone()) {
        Mark.takeResult(future, value);
      }
      if (thrown instanceof ExecutionException || thrown instanceof CompletionException) {
        FutureRun.failureTaken(thrown);
      }
      Call.ended(thrown);
    }
  }

  static final class TakeIfDone {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object future,
        @Advice.FieldValue("result") @Nullable Object result,
        @Advice.Return @Nullable Object value,
        @Advice.Thrown @Nullable Throwable thrown) {
      if (result != null) {
        Mark.takeResult(future, value);
      }
      Call.ended(thrown);
    }
  }

  /** A future holds its task or function from the start, whatever is queued in its place. */
  static final class Hold {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object future) {
      Label label = Custody.peek().label();
      if (!Label.PUBLIC.covers(label)) {
        Mark.of(future).capture(label);
      }
    }
  }

  /** For a wrapper that may never be queued itself. The others get their label when they are. */
  static final class Adapt {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return Object wrapper) {
      if (Profile.authorOfTask(wrapper) != Author.PLUMBING) {
        Hold.exit(wrapper);
      }
    }
  }

  /** A fork-join wrapper shows its task even when it is done, with what the run left in it. */
  static final class ShowWrapped {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Future<?> wrapper) {
      Mark mark = Mark.find(wrapper);
      if (mark != null) {
        Custody.gainOrKeep(mark.captured().join(mark.settle()), CarriedTask.ORIGIN);
      }
    }
  }

  /**
   * The text of a future that is not done has that of its task. Guava puts it in the message of a
   * timeout, where a waiter that lacks the label gets a text without the task.
   */
  static final class ShowTask {
    /** Gives the text to show in place of the future's own, if any. */
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static @Nullable String enter(@Advice.This Future<?> future) {
      Mark mark = Mark.find(future);
      if (mark == null || future.isDone()) {
        return null;
      }
      Label captured = mark.captured();
      if (!Custody.covers(captured) && isForATimeout()) {
        return future.getClass().getName() + "[status=PENDING, task withheld]";
      }
      Custody.gainOrKeep(captured, CarriedTask.ORIGIN);
      return null;
    }

    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static @Nullable String exit(
        @Advice.Enter @Nullable String standIn, @Advice.Return @Nullable String own) {
      return standIn == null ? own : standIn;
    }

    private static boolean isForATimeout() {
      return Callers.walk(
          frames ->
              frames
                  .takeWhile(Callers::isGoBetween)
                  .filter(frame -> frame.getClassName().startsWith(GUAVA + "AbstractFuture"))
                  .map(StackWalker.StackFrame::getMethodName)
                  .anyMatch(method -> method.equals("get") || method.equals("blockingGet")));
    }
  }

  static final class TakeIfFutureDone {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Future<?> future) {
      if (Mark.find(future) != null && future.isDone()) {
        Mark.take(future, ORIGIN);
      }
    }
  }

  /** How a future ended is data too. Libraries ask it of futures that they only keep or tidy. */
  static final class Ask {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object future, @Advice.Return boolean yes) {
      if (yes) {
        learn(future);
      }
    }

    static void learn(Object future) {
      Label label = Mark.lacking(future);
      if (label != null && Callers.isAnOutsiderAsking(future)) {
        Custody.gain(label, ORIGIN);
      }
    }
  }

  static final class AskState {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object future, @Advice.Return Enum<?> state) {
      if (!state.name().equals("RUNNING")) {
        Ask.learn(future);
      }
    }
  }
}
