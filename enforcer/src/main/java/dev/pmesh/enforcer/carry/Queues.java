package dev.pmesh.enforcer.carry;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.weave.Weaver;
import dev.pmesh.enforcer.weave.Weaving;
import dev.pmesh.policy.Label;
import java.lang.StackWalker.StackFrame;
import java.util.Collection;
import java.util.List;
import java.util.Map;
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
        weaver.advise(
            queue,
            isPublic().and(nameMatches("(add|offer|put)(All|First|Last)?|push|(tryT|t)ransfer")),
            Put.class);
        weaver.advise(
            queue, isPublic().and(nameMatches("(take|poll|peek)(First|Last)?")), Take.class);
        weaver.advise(
            queue,
            isPublic().and(namedOneOf("drainTo", "iterator", "spliterator", "toArray", "toString")),
            TakeMany.class);
        weaver.adviseIfPresent(queue, named("forEach"), HandOn.class);
      }
    }
    weaver.advise(
        PUBLISHER + "$BufferedSubscription", namedOneOf("offer", "retryOffer"), Put.class);
    weaver.advise(PUBLISHER + "$BufferedSubscription", named("consumeNext"), HandOn.class);
    for (String producers : List.of("Single", "Multi")) {
      weaver.advise(DISRUPTOR + producers + "ProducerSequencer", named("publish"), Publish.class);
    }
    weaver.advise(DISRUPTOR + "ProcessingSequenceBarrier", named("waitFor"), Consume.class);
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
    Label label = anyLabelled ? Mark.lacking(queue) : null;
    if (label != null) {
      Mark.leaveOnThread(label, ORIGIN);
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
                DISRUPTOR,
                "com.google.common.collect.Queues",
                "com.google.common.util.concurrent.Uninterruptibles"));
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue, @Advice.Argument(0) @Nullable Object item) {
      if (!Callback.isPlumbing(item)) {
        give(queue);
      }
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue, @Advice.Return @Nullable Object item) {
      if (anyLabelled && !Callback.isPlumbing(item)) {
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
