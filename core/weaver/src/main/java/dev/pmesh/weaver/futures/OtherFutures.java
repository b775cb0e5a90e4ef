package dev.pmesh.weaver.futures;

import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.caches.CacheAccess;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.reactive.ReactiveStreams;
import dev.pmesh.weaver.runtime.Call;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/**
 * Follows the futures and promises of any other library, such as Netty's, by the names that their
 * methods have everywhere. One that completes with no value has no label.
 */
@AutoService(Weaving.class)
public final class OtherFutures implements Weaving {
  private static final String GIVES =
      "(set|try)?(Success|Failure|[cC]omplete|[fF]ail)|set|setException|completed|failed|resolve";
  private static final String TAKES = "get|getNow|join|result|cause|getResult";
  private static final String LISTENS =
      "add(Listener|Callback)|on(Complete|Success|Failure)|then|andThen|map|compose|flatMap";

  @Override
  public void declare(Weaver weaver) {
    Kind kind =
        new Kind(
            List.of("Future", "FutureBase", "FutureImpl", "Promise", "PromiseImpl", "PromiseTask"),
            name -> Author.isOursOrPlumbing(name) || name.startsWith("com.google.common."),
            Pattern.compile(String.join("|", GIVES, TAKES, LISTENS, "run")).asMatchPredicate());
    var own = not(isStatic()).and(not(isBridge()));
    weaver.advise(kind, own.and(nameMatches(GIVES)).and(takesArguments(1)), Give.class);
    weaver.advise(kind, isConstructor(), Futures.Make.class);
    weaver.advise(kind, own.and(nameMatches(TAKES)), Take.class);
    weaver.advise(kind, own.and(nameMatches(LISTENS)).and(not(takesNoArguments())), Listen.class);
    weaver.advise(kind, own.and(named("run")), Run.class);
    weaver.advise(
        "io.netty.util.concurrent.DefaultPromise", named("notifyListener0"), Notify.class);
  }

  static final class Give {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object future, @Advice.Argument(0) @Nullable Object outcome) {
      if (Profile.isBare(outcome)) {
        Mark.answer(future);
        ReactiveStreams.Signal.enter(future);
      }
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object future,
        @Advice.Return(typing = Typing.DYNAMIC) @Nullable Object value,
        @Advice.Thrown @Nullable Throwable failure) {
      if (value != null || failure != null) {
        Mark.takeResult(future, value);
      }
      Call.ended(failure);
    }
  }

  static final class Listen {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object future, @Advice.Argument(0) @Nullable Object listener) {
      if (listener != null && Author.of(listener.getClass()) == Author.APPLICATION) {
        ReactiveStreams.Subscribe.enter(future);
        // It may run in the completer's zone, with what it has captured in this one.
        if (!Members.instanceFields(listener.getClass()).isEmpty()) {
          Mark.give(listener);
        }
      }
    }
  }

  /** A task in no zone may enter one to read its result, and needs a scope to remember that. */
  static final class Run extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter() {
      return CacheAccess.scopeForLoader();
    }
  }

  /** The scope keeps what a listener takes from staying on the event loop. */
  static final class Notify extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.Argument(1) Object listener) {
      if (Author.of(listener.getClass()) != Author.APPLICATION) {
        return null;
      }
      Object scope = CacheAccess.scopeForLoader();
      Label captured = Mark.lacking(listener);
      if (captured != null) {
        Custody.gain(captured, Futures.ORIGIN);
      }
      return scope;
    }
  }
}
