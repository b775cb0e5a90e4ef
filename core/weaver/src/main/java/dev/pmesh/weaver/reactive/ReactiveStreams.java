package dev.pmesh.weaver.reactive;

import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.implementation.bytecode.assign.Assigner;

/**
 * An operator of Reactor's, RxJava's or Mutiny's that shares one subscription, such as {@code
 * cache}, keeps the label of what has come through it.
 */
@AutoService(Weaving.class)
public final class ReactiveStreams implements Weaving {
  static final String ORIGIN = "a shared stream";
  static final String REACTOR = "reactor.core.publisher.";
  static final String RX_OPERATORS = "io.reactivex.rxjava3.internal.operators.";
  private static final String MUTINY = "io.smallrye.mutiny.operators.";
  private static final int PRUNE_EVERY = 64;

  /** For each sharing operator, the requests that may be waiting for its next value. */
  private static final Map<Object, List<Custody>> WAITING = new MapMaker().weakKeys().makeMap();

  /** Until then, no signal needs a look there, which would give each future a hash code. */
  private static volatile boolean anyWaited;

  @Override
  public void declare(Weaver weaver) {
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
    share(weaver, MUTINY + "uni.UniMemoizeOp", Subscribe.class, "", Signal.class);
    share(weaver, MUTINY + "multi.MultiCacheOp", Subscribe.class, "", Signal.class);
    share(
        weaver,
        MUTINY + "multi.replay.ReplayOperator",
        Subscribe.class,
        "$UpstreamSubscriber",
        SignalToOuter.class);
    share(
        weaver,
        MUTINY + "multi.multicast.MultiPublishOp",
        SubscribeToCurrent.class,
        "$PublishSubscriber",
        SignalToCurrent.class);
    share(weaver, REACTOR + "NextProcessor", Subscribe.class, "", Signal.class);
    for (String kind :
        List.of(
            "single.Single",
            "maybe.Maybe",
            "completable.Completable",
            "observable.Observable",
            "flowable.Flowable")) {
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
    weaver.advise(
        operator,
        nameMatches("subscribe(OrReturn|Actual)?")
            .and(takesArgument(0, type -> OwnZoneSubscriber.TYPES.contains(type.getName()))),
        KeepZone.class);
    weaver.advise(
        operator + inner,
        nameMatches("on(Next|Success|Item|Error|Failure|Complete|Completion)"),
        signal);
  }

  public static final class Subscribe {
    @Advice.OnMethodEnter(inline = false)
    public static void enter(@Advice.This Object operator) {
      Custody subscriber = Custody.current();
      if (subscriber.hasZone()) {
        anyWaited = true;
        List<Custody> waiting = WAITING.computeIfAbsent(operator, first -> new ArrayList<>());
        synchronized (waiting) {
          if (waiting.size() % PRUNE_EVERY == PRUNE_EVERY - 1) {
            raise(waiting, Label.PUBLIC);
          }
          waiting.add(subscriber);
        }
      }
      // After it is listed: a value either finds the subscriber, or has left its label already.
      Mark.takeOnThread(operator, ORIGIN);
    }
  }

  static final class KeepZone {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 0, typing = Assigner.Typing.DYNAMIC))
    static Object enter(@Advice.Argument(0) Object subscriber) {
      return OwnZoneSubscriber.around(subscriber);
    }
  }

  public static final class Signal {
    @Advice.OnMethodEnter(inline = false)
    public static void enter(@Advice.This Object operator) {
      Mark.give(operator);
      List<Custody> waiting = anyWaited ? WAITING.get(operator) : null;
      if (waiting != null) {
        synchronized (waiting) {
          raise(waiting, Mark.labelToGive());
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

  static final class SignalToOuter {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("this$0") Object operator) {
      Signal.enter(operator);
    }
  }

  /** An operator of RxJava's or Mutiny's and its connections have only this reference in common. */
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
