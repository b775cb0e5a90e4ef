package dev.pmesh.weaver.futures;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.marks.MarkTable;
import dev.pmesh.weaver.marks.MarkedFuture;
import dev.pmesh.weaver.pools.Ticket;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/** Carries zones and labels from each {@link CompletableFuture} to the stages that depend on it. */
@AutoService(Weaving.class)
public final class Stages implements Weaving {
  static final String FUTURE = "java.util.concurrent.CompletableFuture";
  private static final String MINIMAL = FUTURE + "$MinimalStage";

  private static final Members DEPENDENT = new Members("dep");
  private static final Members ACTION = new Members("fn");

  @Override
  public void declare(Weaver weaver) {
    // All 42 methods that take a callback end in one of these.
    each(
        weaver,
        OnOne.class,
        "uniApply",
        "uniAccept",
        "uniRun",
        "uniWhenComplete",
        "uniExceptionally");
    each(weaver, Handle.class, "uniHandle");
    each(weaver, Compose.class, "uniCompose", "uniComposeExceptionally");
    each(weaver, OnTwo.class, "biAccept", "biRun", "orApply", "orAccept", "orRun");
    each(weaver, Combine.class, "biApply");
    each(weaver, Supply.class, "asyncSupply");
    each(weaver, RunAsync.class, "asyncRun");
    weaver.advise(FUTURE, named("completeAsync").and(takesArguments(2)), CompleteAsync.class);
    weaver.advise(FUTURE, namedOneOf("copy", "minimalCompletionStage"), Copy.class);
    weaver.advise(MINIMAL, named("toCompletableFuture"), Copy.class);
    weaver.advise(FUTURE, namedOneOf("allOf", "anyOf"), OnMany.class);
    weaver.advise(FUTURE, named("newIncompleteFuture").and(not(isBridge())), Dependent.class);
  }

  private static void each(Weaver weaver, Class<?> advice, String... kinds) {
    for (String kind : kinds) {
      weaver.advise(FUTURE, named(kind + "Stage"), advice);
      // One that follows no other stage throws a rejection at its caller.
      if (!kind.startsWith("async")) {
        weaver.advise(FUTURE, named(kind + "Stage"), Heed.class);
      }
    }
  }

  /** A future with the stage's outcome, which is data of the given zone. */
  public static <T> CompletableFuture<T> adopt(CompletionStage<T> stage, Custody owner) {
    MarkedFuture<T> adopted = new MarkedFuture<>();
    Mark.of(adopted).belongTo(owner);
    CompletionStage<T> unused =
        stage.whenComplete(
            (value, failure) -> {
              Custody completer = Custody.current();
              try (Scope scope = owner.resume(Tenure.CALLBACK)) {
                Custody.gain(
                    stage instanceof CompletableFuture
                        ? Mark.of(stage).settle()
                        : completer.label(),
                    Futures.ORIGIN);
                if (failure == null) {
                  adopted.complete(value);
                } else {
                  adopted.completeExceptionally(failure);
                }
              }
            });
    return adopted;
  }

  private static void await(Object stage, Callback callback) {
    Errand errand = Errand.beginStage(stage);
    if (errand != null) {
      errand.nameAfter(callback.action);
    }
  }

  /** The errand of a stage's run on a pool, if the task is one and an adapter waits for it. */
  public static @Nullable Errand errandOf(@Nullable Object task) {
    return task instanceof CompletableFuture.AsynchronousCompletionTask
            && task.getClass().getName().startsWith(FUTURE)
            && ACTION.of(task) instanceof Callback callback
            && DEPENDENT.of(task) instanceof CompletableFuture<?> stage
        ? callback.queuedFor(stage)
        : null;
  }

  private static Callback alsoAfter(Callback callback, CompletionStage<?> other) {
    callback.outcome().follow(Mark.of(other.toCompletableFuture()));
    return callback;
  }

  /** The stage that a method returns gets the mark of the callback that was wrapped on entry. */
  abstract static class MakesStage {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Enter @Nullable Object callback, @Advice.Return Object dependent) {
      if (callback instanceof Callback wrapped) {
        Mark.assign(dependent, wrapped.outcome());
        // The stage ends whether or not its callback is called.
        await(dependent, wrapped);
      }
    }
  }

  static final class Heed {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Executor enter(@Advice.Argument(0) @Nullable Executor executor) {
      // Guava knows its direct executor by identity.
      return executor == null || executor == MoreExecutors.directExecutor()
          ? executor
          : Errand.heeding(executor);
    }
  }

  static final class HeedSecond {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(1))
    static @Nullable Executor enter(@Advice.Argument(1) @Nullable Executor executor) {
      return Heed.enter(executor);
    }
  }

  static final class OnOne extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 1, typing = DYNAMIC))
    static Object enter(@Advice.This Object input, @Advice.Argument(1) Object action) {
      return Callback.isPlumbing(action) ? action : new Callback.Plain(action, input);
    }
  }

  static final class Handle extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 1, typing = DYNAMIC))
    static Object enter(@Advice.This Object input, @Advice.Argument(1) Object action) {
      return Callback.isPlumbing(action) ? action : new Callback.Binary(action, input);
    }
  }

  static final class Compose extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 1, typing = DYNAMIC))
    static Object enter(@Advice.This Object input, @Advice.Argument(1) Object action) {
      return Callback.isPlumbing(action) ? action : new Callback.Composing(action, input);
    }
  }

  static final class OnTwo extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 2, typing = DYNAMIC))
    static Object enter(
        @Advice.This Object input,
        @Advice.Argument(1) CompletionStage<?> other,
        @Advice.Argument(2) Object action) {
      return Callback.isPlumbing(action)
          ? action
          : alsoAfter(new Callback.Plain(action, input), other);
    }
  }

  static final class Combine extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 2, typing = DYNAMIC))
    static Object enter(
        @Advice.This Object input,
        @Advice.Argument(1) CompletionStage<?> other,
        @Advice.Argument(2) Object action) {
      return Callback.isPlumbing(action)
          ? action
          : alsoAfter(new Callback.Binary(action, input), other);
    }
  }

  static final class Supply extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 1, typing = DYNAMIC))
    static Object enter(@Advice.Argument(1) Object action) {
      return Callback.isPlumbing(action) ? action : new Callback.Plain(Custody.current(), action);
    }
  }

  /** Without a result to give, the action may be a library's loop, like any task of a pool. */
  static final class RunAsync extends MakesStage {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 1, typing = DYNAMIC))
    static Object enter(@Advice.Argument(1) Object action) {
      Ticket ticket = Callback.isPlumbing(action) ? null : Ticket.issue(action, false);
      return ticket == null ? action : new Callback.Plain(ticket.custody(), action);
    }
  }

  /** Others may have this future already, so it is marked before the supplier can run. */
  static final class CompleteAsync {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 0, typing = DYNAMIC))
    static Object enter(@Advice.This Object future, @Advice.Argument(0) Object action) {
      Object callback = Supply.enter(action);
      if (callback instanceof Callback wrapped) {
        Mark.of(future).follow(wrapped.outcome());
      }
      return callback;
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Enter @Nullable Object callback, @Advice.This Object future) {
      if (callback instanceof Callback wrapped) {
        await(future, wrapped);
      }
    }
  }

  static final class Copy {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object input, @Advice.Return Object copy) {
      Mark.of(copy).follow(Mark.of(input));
    }
  }

  static final class OnMany {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.Origin("#m") String method,
        @Advice.Argument(0) CompletableFuture<?>[] inputs,
        @Advice.Return CompletableFuture<?> dependent) {
      Mark mark = Mark.of(dependent);
      for (CompletableFuture<?> input : inputs) {
        mark.follow(Mark.of(input));
      }
      // The JDK lets go of the inputs when it is done, whether or not anybody takes the outcome.
      if (method.equals("allOf")) {
        CompletableFuture<?> unused = dependent.whenComplete((none, failure) -> mark.settle());
      }
    }
  }

  static final class Dependent {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static CompletableFuture<?> exit(@Advice.Return CompletableFuture<?> plain) {
      return MarkTable.isDearForFutures() && plain.getClass() == CompletableFuture.class
          ? new MarkedFuture<>()
          : plain;
    }
  }
}
