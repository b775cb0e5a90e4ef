package dev.pmesh.enforcer.internal.carry;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.returns;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.weave.Kind;
import dev.pmesh.enforcer.internal.weave.Weaver;
import dev.pmesh.enforcer.internal.weave.Weaving;
import dev.pmesh.policy.Label;
import java.lang.StackWalker.StackFrame;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Gives a queue the label of all that application code has put in it, for whoever takes from it. A
 * sealed item adds nothing, as it has its label with it.
 */
@AutoService(Weaving.class)
public final class Queues implements Weaving {
  static final List<String> BLOCKING =
      List.of(
          "ArrayBlockingQueue",
          "DelayQueue",
          "LinkedBlockingDeque",
          "LinkedBlockingQueue",
          "LinkedTransferQueue",
          "PriorityBlockingQueue",
          "SynchronousQueue");
  static final List<String> NON_BLOCKING =
      List.of("ConcurrentLinkedQueue", "ConcurrentLinkedDeque");

  private static final String PUTS =
      "(add|offer|relaxedOffer|put)(All|First|Last)?|push|(tryT|t)ransfer";
  private static final String TAKES = "(take|poll|relaxedPoll|peek)(First|Last)?";
  private static final String LISTS = "drainTo|iterator|spliterator|toArray|toString";

  /** These have queues for their own use, in every call. */
  private static final List<String> INNER_QUEUES =
      List.of(
          "com.github.benmanes.", "com.google.common.", "io.netty.", "io.reactivex.", "reactor.");

  private static final String ORIGIN = "a queue";
  private static final String PUBLISHER = "java.util.concurrent.SubmissionPublisher";
  private static final String DISRUPTOR = "com.lmax.disruptor.";

  /** Whether application code fills a queue, as found at its first labelled item. */
  private static final Map<Object, Boolean> IS_APPLICATIONS = new MapMaker().weakKeys().makeMap();

  /** Until then, taking from a queue costs no look-up. */
  private static volatile boolean anyLabelled;

  @Override
  public void declare(Weaver weaver) {
    for (List<String> kinds : List.of(BLOCKING, NON_BLOCKING)) {
      for (String kind : kinds) {
        String queue = "java.util.concurrent." + kind;
        weaver.advise(queue, isPublic().and(nameMatches(PUTS)), Put.class);
        weaver.advise(queue, isPublic().and(nameMatches(TAKES)), Take.class);
        weaver.advise(queue, isPublic().and(nameMatches(LISTS)), TakeMany.class);
        weaver.adviseIfPresent(queue, namedOneOf("forEach", "removeIf"), HandOn.class);
      }
    }
    weaver.advise(
        PUBLISHER + "$BufferedSubscription", namedOneOf("offer", "retryOffer"), Put.class);
    weaver.advise(PUBLISHER + "$BufferedSubscription", named("consumeNext"), HandOn.class);
    for (String producers : List.of("Single", "Multi")) {
      weaver.advise(DISRUPTOR + producers + "ProducerSequencer", named("publish"), Publish.class);
    }
    weaver.advise(DISRUPTOR + "ProcessingSequenceBarrier", named("waitFor"), Consume.class);
    weaver.advise("java.util.concurrent.Exchanger", named("exchange"), Put.class);
    weaver.advise("java.util.concurrent.Exchanger", named("exchange"), Take.class);
    for (String pipe : List.of("java.io.PipedInputStream", "java.io.PipedReader")) {
      weaver.advise(pipe, named("receive"), Futures.Give.class);
      weaver.advise(pipe, named("read"), ReadPipe.class);
    }
    String synchronised = "com.google.common.collect.Synchronized$Synchronized";
    weaver.advise(synchronised + "Collection", nameMatches(PUTS), Put.class);
    weaver.advise(synchronised + "Collection", nameMatches(LISTS), TakeMany.class);
    weaver.advise(
        synchronised + "Collection", namedOneOf("forEach", "removeIf", "stream"), HandOn.class);
    weaver.advise(synchronised + "Queue", nameMatches(PUTS), Put.class);
    weaver.advise(synchronised + "Queue", nameMatches(TAKES + "|remove|element"), Take.class);
    declareOthers(weaver);
  }

  /** The concurrent queues of any other library, such as JCTools. */
  private static void declareOthers(Weaver weaver) {
    Kind kind =
        new Kind(
            List.of(
                "ArrayQueue", "BlockingQueue", "ConcurrentQueue", "LinkedQueue", "PassingQueue"),
            name ->
                Author.isOursOrPlumbing(name) || INNER_QUEUES.stream().anyMatch(name::startsWith),
            Pattern.compile(PUTS + "|" + TAKES).asMatchPredicate());
    var own = isPublic().and(not(isStatic()));
    weaver.advise(kind, own.and(nameMatches(PUTS)).and(not(takesNoArguments())), Put.class);
    weaver.advise(kind, own.and(nameMatches(TAKES)).and(returns(Object.class)), Take.class);
    weaver.advise(kind, own.and(nameMatches(LISTS)), TakeMany.class);
    weaver.advise(kind, own.and(namedOneOf("drain", "forEach")), HandOn.class);
  }

  private static void give(Object queue) {
    Label label = Custody.ofResults();
    if (Label.PUBLIC.covers(label)) {
      return;
    }
    Boolean isApplications = IS_APPLICATIONS.get(queue);
    if (isApplications == null) {
      isApplications =
          Callers.walk(frames -> frames.dropWhile(Queues::isOfAQueue).findFirst())
              .filter(frame -> Callers.author(frame) == Author.APPLICATION)
              .isPresent();
      IS_APPLICATIONS.put(queue, isApplications);
    }
    if (isApplications) {
      anyLabelled = true;
      Mark.of(queue).join(label);
    }
  }

  private static void take(Object queue) {
    if (anyLabelled) {
      Mark.takeOnThread(queue, ORIGIN);
    }
  }

  /** Whether the frame only passes an item to or from a queue, for its caller. */
  static boolean isOfAQueue(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return (Collection.class.isAssignableFrom(type) && Author.of(type) != Author.APPLICATION)
        || Author.isIn(
            type,
            List.of(
                PUBLISHER,
                "java.util.concurrent.Exchanger",
                DISRUPTOR,
                "com.google.common.collect.Queues",
                "com.google.common.util.concurrent.Uninterruptibles"));
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue, @Advice.Argument(0) @Nullable Object item) {
      if (Profile.isBare(item)) {
        give(queue);
      }
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue, @Advice.Return @Nullable Object item) {
      if (anyLabelled && Profile.isBare(item)) {
        take(queue);
      }
    }
  }

  static final class TakeMany {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue) {
      take(queue);
    }
  }

  static final class HandOn {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue) {
      take(queue);
    }
  }

  static final class ReadPipe {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object pipe) {
      Mark.takeOnThread(pipe, "a pipe");
    }
  }

  static final class Publish {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object sequencer) {
      give(sequencer);
    }
  }

  static final class Consume {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("sequencer") Object sequencer) {
      take(sequencer);
    }
  }
}
