package dev.pmesh.weaver.coroutines;

import static dev.pmesh.weaver.coroutines.Coroutines.KOTLINX;
import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Gives a channel, a shared flow or a deferred value the label of all that is put in it unsealed,
 * for whoever takes from it.
 */
@AutoService(Weaving.class)
public final class Channels implements Weaving {
  /** What stands for no value, or for one that is yet to come. */
  private static final Set<String> SIGNALS =
      Set.of(
          "kotlin.Unit",
          "kotlin.coroutines.intrinsics.CoroutineSingletons",
          KOTLINX + "internal.Symbol");

  @Override
  public void declare(Weaver weaver) {
    String channel = KOTLINX + "channels.BufferedChannel";
    weaver.advise(channel, named("updateCellSend"), Send.class);
    weaver.advise(
        channel, nameMatches("updateCellReceive|processResultSelectReceive.*"), Take.class);
    weaver.advise(channel, nameMatches("receive(Catching-\\w+)?"), Await.class);
    weaver.advise(channel + "$BufferedChannelIterator", named("next"), TakeNext.class);

    String shared = KOTLINX + "flow.SharedFlowImpl";
    weaver.advise(shared, named("tryEmit"), Emit.class);
    weaver.advise(shared, namedOneOf("tryTakeValue", "getReplayCache"), Take.class);
    String state = KOTLINX + "flow.StateFlowImpl";
    weaver.advise(state, named("updateState"), Replace.class);
    weaver.advise(state, named("getValue"), Take.class);
    weaver.advise(state, named("collect"), Collect.class);
    weaver.advise(
        KOTLINX + "JobKt",
        named("ensureActive").and(takesArgument(0, named(KOTLINX + "Job"))),
        Collected.class);

    String job = KOTLINX + "JobSupport";
    weaver.advise(job, named("tryMakeCompleting"), Replace.class);
    weaver.advise(job, nameStartsWith("awaitInternal"), Await.class);
    weaver.advise(
        job,
        nameMatches("(awaitInternal|getCompletedInternal|onAwaitInternalProcessResFunc).*"),
        Take.class);
    weaver.advise(KOTLINX + "BlockingCoroutine", named("joinBlocking"), Take.class);

    weaver.advise(
        KOTLINX + "CancellableContinuationImpl",
        nameStartsWith("resumeImpl").and(not(isStatic())),
        Answer.class);
    weaver.advise("kotlin.coroutines.SafeContinuation", named("resumeWith"), Answer.class);
    // The answer may come before the coroutine has suspended.
    weaver.advise(KOTLINX + "CancellableContinuationImpl", named("getResult"), Take.class);
    weaver.advise("kotlin.coroutines.SafeContinuation", named("getOrThrow"), Take.class);
  }

  private static boolean isBare(@Nullable Object value) {
    return value != null && Profile.isBare(value) && !SIGNALS.contains(value.getClass().getName());
  }

  static final class Emit {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object holder, @Advice.Argument(0) @Nullable Object value) {
      if (isBare(value)) {
        Mark.give(holder);
      }
    }
  }

  static final class Replace {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object holder, @Advice.Argument(1) @Nullable Object value) {
      Emit.enter(holder, value);
    }
  }

  static final class Send {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object channel, @Advice.Argument(2) @Nullable Object item) {
      Emit.enter(channel, item);
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object holder,
        @Advice.Return(typing = DYNAMIC) @Nullable Object value,
        @Advice.Thrown @Nullable Throwable failure) {
      if (failure != null || isBare(value)) {
        Mark.takeOnThread(holder, Coroutine.ORIGIN);
      }
    }
  }

  static final class TakeNext {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("this$0") Object channel, @Advice.Return @Nullable Object item) {
      Take.exit(channel, item, null);
    }
  }

  static final class Await {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object source, @Advice.Argument(0) Object continuation) {
      Coroutine waiter = Coroutine.of(continuation);
      if (waiter != null) {
        waiter.await(source);
      }
    }
  }

  /** Kotlin calls a suspending method anew each time that it resumes. */
  static final class Collect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object flow, @Advice.Argument(1) Object continuation) {
      Await.enter(flow, continuation);
    }
  }

  /** This is the one call that a state flow makes between reading its value and handing it on. */
  static final class Collected {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) Object job) {
      Coroutine collector = Coroutine.ofJob(job);
      if (collector != null) {
        Custody.gainOrKeep(collector.received(), Coroutine.ORIGIN);
      }
    }
  }

  /** A callback gives its result to a coroutine that has suspended for it. */
  static final class Answer {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object continuation, @Advice.Argument(0) @Nullable Object value) {
      if (isBare(value)) {
        Mark.give(continuation);
        Await.enter(continuation, continuation);
      }
    }
  }
}
