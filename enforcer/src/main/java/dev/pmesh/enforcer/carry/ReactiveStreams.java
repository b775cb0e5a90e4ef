package dev.pmesh.enforcer.carry;

import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.weave.Weaver;
import dev.pmesh.enforcer.weave.Weaving;
import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * The two ways in which Reactor and RxJava take a value from one request to another.
 *
 * <p>An operator that shares one subscription, such as {@code cache}, keeps the label of what has
 * come through it. A sink or a subject can feed any chain of buffers and timers, which no label
 * could follow, so it takes labelled data only if that is sealed.
 */
@AutoService(Weaving.class)
public final class ReactiveStreams implements Weaving {
  private static final String ORIGIN = "a shared stream";
  private static final String REACTOR = "reactor.core.publisher.";
  private static final String RX = "io.reactivex.rxjava3.";
  private static final String RX_OPERATORS = RX + "internal.operators.";
  private static final int PRUNE_EVERY = 64;

  /** For each sharing operator, the requests that may be waiting for its next value. */
  private static final Map<Object, List<Custody>> WAITING = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    declareSinks(weaver);
    for (String cache :
        List.of("MonoCacheTime", "MonoCacheInvalidateIf", "MonoCacheInvalidateWhen")) {
      share(weaver, REACTOR + cache, Subscribe.class, "$CoordinatorSubscriber", SignalToMain.class);
    }
    share(
        weaver, REACTOR + "FluxReplay", Subscribe.class, "$ReplaySubscriber", SignalToParent.class);
    share(
        weaver,
        REACTOR + "FluxPublish",
        Subscribe.class,
        "$PublishSubscriber",
        SignalToParent.class);
    share(weaver, REACTOR + "NextProcessor", Subscribe.class, "", Signal.class);
    for (String kind :
        List.of("single.Single", "maybe.Maybe", "observable.Observable", "flowable.Flowable")) {
      share(weaver, RX_OPERATORS + kind + "Cache", Subscribe.class, "", Signal.class);
    }
    Map.of(
            "observable.ObservablePublish", "$PublishConnection",
            "flowable.FlowablePublish", "$PublishConnection",
            "observable.ObservableReplay", "$ReplayObserver",
            "flowable.FlowableReplay", "$ReplaySubscriber")
        .forEach(
            (operator, inner) ->
                share(
                    weaver,
                    RX_OPERATORS + operator,
                    SubscribeToCurrent.class,
                    inner,
                    SignalToCurrent.class));
  }

  private static void share(
      Weaver weaver, String operator, Class<?> subscribe, String inner, Class<?> signal) {
    weaver.advise(operator, nameMatches("subscribe.*|block").and(not(isBridge())), subscribe);
    weaver.advise(operator + inner, namedOneOf("onNext", "onSuccess", "onError"), signal);
  }

  private static void declareSinks(Weaver weaver) {
    for (String sink :
        List.of(
            "BestEffort",
            "EmitterProcessor",
            "ReplayProcessor",
            "Serialized",
            "Unicast",
            "UnicastNoBackpressure")) {
      weaver.advise(REACTOR + "SinkMany" + sink, named("tryEmitNext"), Emit.class);
    }
    for (String sink : List.of("Multicast", "Serialized")) {
      weaver.advise(REACTOR + "SinkOne" + sink, named("tryEmitValue"), Emit.class);
    }
    for (String kind : List.of("Async", "Behavior", "Publish", "Replay", "Serialized", "Unicast")) {
      weaver.advise(RX + "subjects." + kind + "Subject", named("onNext"), Emit.class);
      weaver.advise(RX + "processors." + kind + "Processor", named("onNext"), Emit.class);
    }
    for (String kind : List.of("Single", "Maybe")) {
      weaver.advise(RX + "subjects." + kind + "Subject", named("onSuccess"), Emit.class);
    }
  }

  static final class Emit {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) @Nullable Object item) {
      if (!(item instanceof Sealed)
          && !Label.PUBLIC.covers(Custody.current().label())
          && isByApplication()) {
        throw new RefusedException(
            RefusedException.Reason.UNTRACEABLE,
            "a sink or subject would hand this value on without its label. Emit Sealed.of(value),"
                + " and open it in the subscriber's zone");
      }
    }

    /** Operators use sinks of their own, within one subscription. */
    private static boolean isByApplication() {
      return Callers.walk(
              frames ->
                  frames
                      .skip(1)
                      .dropWhile(
                          frame ->
                              Callers.author(frame) != Author.APPLICATION
                                  && frame.getMethodName().startsWith("emit"))
                      .findFirst())
          .filter(frame -> Callers.author(frame) == Author.APPLICATION)
          .isPresent();
    }
  }

  static final class Subscribe {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object operator) {
      Custody subscriber = Custody.current();
      if (subscriber.hasZone()) {
        List<Custody> waiting = WAITING.computeIfAbsent(operator, first -> new ArrayList<>());
        synchronized (waiting) {
          if (waiting.size() % PRUNE_EVERY == PRUNE_EVERY - 1) {
            raise(waiting, Label.PUBLIC);
          }
          waiting.add(subscriber);
        }
      }
      // After it is listed: a value either finds the subscriber, or has left its label already.
      Label label = Mark.lacking(operator);
      if (label != null) {
        Mark.leaveOnThread(label, ORIGIN);
      }
    }
  }

  static final class Signal {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object operator) {
      Mark.give(operator);
      List<Custody> waiting = WAITING.get(operator);
      if (waiting != null) {
        synchronized (waiting) {
          raise(waiting, Custody.ofResults());
        }
      }
    }
  }

  /** Raises the requests that are still running, and forgets the others. */
  private static void raise(List<Custody> waiting, Label label) {
    waiting.removeIf(subscriber -> !subscriber.raiseIfLive(label, ORIGIN));
  }

  static final class SignalToMain {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("main") Object operator) {
      Signal.enter(operator);
    }
  }

  static final class SignalToParent {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("parent") Object operator) {
      Signal.enter(operator);
    }
  }

  /** An operator of RxJava's and its connections have only this reference in common. */
  static final class SubscribeToCurrent {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("current") Object shared) {
      Subscribe.enter(shared);
    }
  }

  static final class SignalToCurrent {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("current") Object shared) {
      Signal.enter(shared);
    }
  }
}
