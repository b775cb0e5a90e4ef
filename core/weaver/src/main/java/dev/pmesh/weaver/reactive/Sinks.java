package dev.pmesh.weaver.reactive;

import static dev.pmesh.weaver.reactive.ReactiveStreams.REACTOR;
import static dev.pmesh.weaver.reactive.ReactiveStreams.RX_OPERATORS;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Where code pushes values into a stream of Reactor's, RxJava's or the like. Behind it can be any
 * chain of buffers and timers, which no label could follow. So it takes labelled data only if that
 * is sealed, or is for the zone that subscribed.
 */
@AutoService(Weaving.class)
public final class Sinks implements Weaving {
  /** Subjects that are subscribed to another stream. */
  private static final Set<Object> FED =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** For each emitter, the zone that subscribed. */
  private static final Map<Object, Level> SUBSCRIBERS = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    for (String sink :
        List.of(
            "BestEffort",
            "EmitterProcessor",
            "ReplayProcessor",
            "Serialized",
            "Unicast",
            "UnicastNoBackpressure")) {
      subject(weaver, REACTOR + "SinkMany" + sink, "tryEmitNext");
    }
    for (String sink : List.of("Multicast", "Serialized")) {
      subject(weaver, REACTOR + "SinkOne" + sink, "tryEmitValue");
    }
    Kind subjects =
        new Kind(
            List.of("Subject", "Processor"),
            name -> Author.isOursOrPlumbing(name) || name.startsWith(REACTOR),
            Set.of("onNext", "onSuccess")::contains);
    var takesAnItem = not(isStatic()).and(takesArguments(Object.class));
    weaver.advise(
        subjects, takesAnItem.and(namedOneOf("onNext", "onSuccess", "offer")), Emit.class);
    weaver.advise(
        subjects, isStatic().and(named("createDefault")).and(takesArguments(1)), Seed.class);
    weaver.advise(subjects, not(isStatic()).and(named("onSubscribe")), Feed.class);
    declareEmitters(weaver);
  }

  private static void subject(Weaver weaver, String type, String emit) {
    weaver.advise(type, named(emit), Emit.class);
    weaver.adviseIfPresent(type, named("onSubscribe"), Feed.class);
  }

  private static void declareEmitters(Weaver weaver) {
    String flux = REACTOR + "FluxCreate$";
    String flowable = RX_OPERATORS + "flowable.FlowableCreate$";
    for (String kind : List.of("BufferAsync", "LatestAsync", "NoOverflowBaseAsync")) {
      emitter(weaver, flux + kind + "Sink", "next");
      emitter(weaver, flowable + kind + "Emitter", "onNext");
    }
    emitter(weaver, flux + "IgnoreSink", "next");
    emitter(weaver, flux + "SerializedFluxSink", "next");
    emitter(weaver, flowable + "MissingEmitter", "onNext");
    emitter(weaver, flowable + "SerializedEmitter", "onNext");
    for (String kind : List.of("Create", "Serialized")) {
      emitter(weaver, RX_OPERATORS + "observable.ObservableCreate$" + kind + "Emitter", "onNext");
    }
    emitter(weaver, REACTOR + "MonoCreate$DefaultMonoSink", "success");
    emitter(weaver, RX_OPERATORS + "single.SingleCreate$Emitter", "onSuccess");
    emitter(weaver, RX_OPERATORS + "maybe.MaybeCreate$Emitter", "onSuccess");
  }

  private static void emitter(Weaver weaver, String type, String emit) {
    weaver.advise(type, isConstructor(), Subscribe.class);
    weaver.advise(type, named(emit).and(takesArguments(1)), EmitToSubscriber.class);
  }

  private static boolean hasBareLabel(@Nullable Object item) {
    return !(item instanceof Sealed) && !Label.PUBLIC.covers(Mark.labelToGive());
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

  private static void refuse() {
    if (Running.excuses("a sink, subject or emitter", "a value would lose its label")) {
      return;
    }
    throw new RefusedException(
        RefusedException.Reason.UNTRACEABLE,
        "a sink, subject or emitter would hand this value on without its label. Emit"
            + " Sealed.of(value), and open it in the subscriber's zone");
  }

  static final class Feed {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object subject) {
      FED.add(subject);
    }
  }

  static final class Emit {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object subject, @Advice.Argument(0) @Nullable Object item) {
      if (hasBareLabel(item)
          && Author.of(subject.getClass()) == Author.LIBRARY
          && (FED.contains(subject) || isByApplication())) {
        refuse();
      }
    }
  }

  static final class Seed {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Origin Class<?> subject, @Advice.Argument(0) @Nullable Object item) {
      if (hasBareLabel(item)
          && Author.of(subject) == Author.LIBRARY
          && isByApplication()
          && Callers.walk(frames -> frames.skip(1).limit(1).noneMatch(Callers::isInitialiser))) {
        refuse();
      }
    }
  }

  static final class Subscribe {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object emitter) {
      Level subscriber = Level.current();
      if (subscriber != null) {
        SUBSCRIBERS.put(emitter, subscriber);
      }
    }
  }

  static final class EmitToSubscriber {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object emitter, @Advice.Argument(0) @Nullable Object item) {
      if (hasBareLabel(item) && !isFor(SUBSCRIBERS.get(emitter)) && isByApplication()) {
        refuse();
      }
    }

    /** A callback in no zone may still hold no more than the subscriber does. */
    private static boolean isFor(@Nullable Level subscriber) {
      Level emitter = Level.current();
      return subscriber != null
          && (emitter == null || emitter.isWithin(subscriber))
          && subscriber.accepts(Mark.labelToGive());
    }
  }
}
