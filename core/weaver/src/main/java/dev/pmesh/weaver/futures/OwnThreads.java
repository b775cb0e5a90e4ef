package dev.pmesh.weaver.futures;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/**
 * Labels the outcomes of tasks that have a thread each and no future: those of a {@code
 * StructuredTaskScope}, and of a thread-per-task executor's {@code invokeAny}.
 */
@AutoService(Weaving.class)
public final class OwnThreads implements Weaving {
  private static final String EXECUTOR = "java.util.concurrent.ThreadPerTaskExecutor";
  private static final String SCOPE = "java.util.concurrent.StructuredTaskScope";

  @Override
  public void declare(Weaver weaver) {
    String first = EXECUTOR + "$AnyResultHolder";
    weaver.advise(EXECUTOR + "$TaskRunner", named("run"), TaskFrame.class);
    weaver.advise(first, namedOneOf("complete", "completeExceptionally"), Futures.Give.class);
    weaver.advise(first, namedOneOf("result", "firstException"), Take.class);

    boolean hasJoiners = Runtime.version().feature() >= 25;
    String subtask = SCOPE + (hasJoiners ? "Impl" : "") + "$SubtaskImpl";
    weaver.advise(subtask, named("run"), TaskFrame.class);
    weaver.intercept(subtask, named("run"), "call", RunSubtask.class);
    weaver.advise(subtask, namedOneOf("get", "exception", "toString"), Take.class);
    weaver.advise(subtask, named("state"), AskState.class);
    if (hasJoiners) {
      weaver.advise(SCOPE + "Impl", named("onComplete"), TellTheJoiner.class);
      weaver.advise(SCOPE + "Impl", named("join"), Take.class);
      weaver.advise(SCOPE + "Impl", named("isCancelled"), Futures.Ask.class);
    } else {
      for (String policy : new String[] {"$ShutdownOnSuccess", "$ShutdownOnFailure"}) {
        weaver.advise(SCOPE + policy, named("handleComplete"), Futures.Give.class);
        weaver.advise(
            SCOPE + policy, namedOneOf("result", "exception", "throwIfFailed"), Take.class);
      }
    }
  }

  /** Other threads can see the outcome as soon as the call is over. */
  static final class RunSubtask {
    static @Nullable Object intercept(Object task, Object subtask, MethodHandle call)
        throws Throwable {
      try {
        return call.invoke(task);
      } finally {
        Mark.give(subtask);
      }
    }
  }

  /** What a joiner answers may follow from each outcome, unless it only waits for all. */
  static final class TellTheJoiner {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object scope, @Advice.FieldValue("joiner") Object joiner) {
      if (!joiner.getClass().getName().equals(SCOPE + "$Joiner$1")) {
        Mark.give(scope);
      }
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object holder,
        @Advice.Return(typing = Typing.DYNAMIC) @Nullable Object value) {
      Mark.takeResult(holder, value);
    }
  }

  static final class AskState {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object subtask, @Advice.Return Enum<?> state) {
      if (!state.name().equals("UNAVAILABLE")) {
        Futures.Ask.learn(subtask);
      }
    }
  }
}
