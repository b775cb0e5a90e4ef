package dev.pmesh.weaver.queues;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isMethod;
import static net.bytebuddy.matcher.ElementMatchers.isPrimitive;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.returns;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.heap.Stamped;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.pools.CarriedTask;
import dev.pmesh.weaver.pools.Ticket;
import dev.pmesh.weaver.runtime.Call;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.matcher.ElementMatcher;
import org.jspecify.annotations.Nullable;

/**
 * Gives a queue the label of all that the application or an unlisted library has put in it, for
 * whoever takes from it. A sealed item adds nothing, as it has its label with it.
 */
@AutoService(Weaving.class)
public final class Queues implements Weaving {
  public static final List<String> BLOCKING =
      List.of(
          "ArrayBlockingQueue",
          "DelayQueue",
          "LinkedBlockingDeque",
          "LinkedBlockingQueue",
          "LinkedTransferQueue",
          "PriorityBlockingQueue",
          "SynchronousQueue");
  public static final List<String> NON_BLOCKING =
      List.of("ConcurrentLinkedQueue", "ConcurrentLinkedDeque");

  private static final String PUTS =
      "(add|offer|relaxedOffer|put)(All|First|Last)?|push|(tryT|t)ransfer";
  private static final String TAKES =
      "(take|poll|relaxedPoll|peek|remove|get)(First|Last)?|element|pop";
  private static final String LOOKS =
      "drain(To)?|forEach|(descendingI|i|spli)terator|(parallelS|s)tream|to(Array|String)"
          + "|size|isEmpty|remainingCapacity|contains(All)?|retainAll|remove(All|If|(First|Last)Occurrence)?";

  /** These tell nothing of the items, not even how many there are. */
  private static final String TELL_NOTHING = "clear|comparator|\\w+WaitingConsumer(Count)?";

  /** These have queues for their own use, in every call. */
  private static final List<String> INNER_QUEUES =
      List.of(
          "com.github.benmanes.", "com.google.common.", "io.netty.", "io.reactivex.", "reactor.");

  private static final String ORIGIN = "a queue";
  static final String PUBLISHER = "java.util.concurrent.SubmissionPublisher";
  static final String DISRUPTOR = "com.lmax.disruptor.";

  /** Until then, taking from a queue costs no look-up. */
  private static volatile boolean anyLabelled;

  @Override
  public void declare(Weaver weaver) {
    Handovers.rehearse();
    for (List<String> kinds : List.of(BLOCKING, NON_BLOCKING)) {
      for (String kind : kinds) {
        String queue = "java.util.concurrent." + kind;
        // A method that a later JDK adds is taken to show items.
        var looks = not(nameMatches(PUTS + "|" + TELL_NOTHING));
        declare((methods, advice) -> weaver.adviseIfPresent(queue, methods, advice), looks);
        weaver.adviseIfPresent(queue, named("writeObject"), Look.class);
        weaver.adviseIfPresent(
            queue,
            isConstructor()
                .and(takesArgument(0, Collection.class).or(takesArgument(2, Collection.class))),
            Copy.class);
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
    for (String kind : List.of("Collection", "Queue", "Deque")) {
      String queue = "com.google.common.collect.Synchronized$Synchronized" + kind;
      declare(
          (methods, advice) -> weaver.adviseIfPresent(queue, methods, advice), nameMatches(LOOKS));
    }
    declareOthers(weaver);
  }

  private static void declare(
      BiConsumer<ElementMatcher<MethodDescription>, Class<?>> advise,
      ElementMatcher<? super MethodDescription> looks) {
    ElementMatcher.Junction<MethodDescription> own =
        isMethod().and(isPublic()).and(not(isStatic()));
    var puts = own.and(nameMatches(PUTS)).and(not(takesNoArguments()));
    var many = named("addAll").and(takesArguments(Collection.class));
    var takes = own.and(nameMatches(TAKES)).and(not(returns(isPrimitive())));
    var shows = own.and(looks).and(not(takes));
    advise.accept(puts.and(not(many)), Put.class);
    advise.accept(puts.and(many), PutAll.class);
    advise.accept(takes, Take.class);
    advise.accept(shows, Look.class);
    advise.accept(
        shows.and(takesArgument(0, Consumer.class).or(takesArgument(0, Predicate.class))),
        Visit.class);
    advise.accept(shows.and(named("drainTo")).and(takesArgument(0, Collection.class)), Drain.class);
    advise.accept(shows.and(returns(Iterator.class).or(returns(Spliterator.class))), Walk.class);
    Handovers.declare(advise, own);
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
    declare((methods, advice) -> weaver.advise(kind, methods, advice), nameMatches(LOOKS));
  }

  /** Who fills a queue is asked anew for each item, until it has a label. Says if it got one. */
  private static boolean give(Object queue) {
    Label label = Mark.labelToGive();
    if (!Label.PUBLIC.covers(label) && (Mark.find(queue) != null || isForData(queue, Call.GIVE))) {
      anyLabelled = true;
      Mark.of(queue).join(label);
      return true;
    }
    return false;
  }

  /** An item may wait until many later requests have passed. */
  private static void keepMembers(@Nullable Object item, boolean isLabelled) {
    if (item != null && (isLabelled || item instanceof Sealed)) {
      Stamped.stored(item);
    }
  }

  private static void take(Object queue) {
    if (anyLabelled) {
      Mark.takeOnThread(queue, ORIGIN);
    }
  }

  private static void take(Object queue, @Nullable Object item) {
    take(queue);
    takeTask(queue, item);
  }

  /** A pool's queue has no label. Each task in it has that of the code that handed it in. */
  private static void takeTask(Object queue, @Nullable Object item) {
    takeTask(queue, item, Queues::isOutsideAPool);
  }

  /** Whether the application is behind a look, through any code but an executor's own. */
  private static boolean isOutsideAPool() {
    return Callers.walk(
        stack ->
            stack
                .takeWhile(frame -> !Executor.class.isAssignableFrom(frame.getDeclaringClass()))
                .anyMatch(Callers::isOfTheApplicationItself));
  }

  private static void takeTask(Object queue, @Nullable Object item, BooleanSupplier isShown) {
    // A future shows only its outcome, and a wrapped task runs in its own zone.
    if (item instanceof Runnable task && !(item instanceof Future || item instanceof CarriedTask)) {
      Label label = Ticket.labelOf(task);
      if (!Label.PUBLIC.covers(label) && (isForData(queue, Call.TAKE) || isShown.getAsBoolean())) {
        Custody.gainOrKeep(label, ORIGIN);
      }
    }
  }

  /** A framework's own queues hold its buffers, connections and tasks, and no request's data. */
  private static boolean isForData(Object queue, Call call) {
    Class<?> user = QueueUsers.of(queue, call);
    return Author.of(user) == Author.APPLICATION || Author.isUnlisted(user);
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object queue, @Advice.Argument(0) @Nullable Object item) {
      if (Call.isAClientsOwn(queue)) {
        return null;
      }
      keepMembers(item, Profile.isBare(item) && give(queue));
      return Deposit.begin(queue, item);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Enter @Nullable Object begun,
        @Advice.Return(typing = DYNAMIC) @Nullable Object taken,
        @Advice.Thrown @Nullable Throwable thrown) {
      if (begun instanceof Deposit deposit) {
        deposit.end(thrown == null && !Boolean.FALSE.equals(taken));
      }
      Call.ended(thrown);
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object queue,
        @Advice.Return @Nullable Object item,
        @Advice.Thrown @Nullable Throwable thrown) {
      Call.ended(thrown);
      if (Call.isAClientsOwn(queue)) {
        return;
      }
      if (anyLabelled && Profile.isBare(item)) {
        take(queue);
      }
      // A library that takes a task is about to run it.
      takeTask(queue, item, () -> false);
    }
  }

  /** Reading the items can raise the thread, so they are read before the queue is labelled. */
  static final class PutAll {
    private static final class Items extends ArrayList<@Nullable Object> {
      transient @Nullable Deposit deposit;
    }

    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Collection<?> enter(
        @Advice.This Object queue, @Advice.Argument(0) @Nullable Collection<?> items) {
      if (items == null || items == queue || Call.isAClientsOwn(queue)) {
        return items;
      }
      Items read = new Items();
      read.addAll(items);
      boolean isLabelled = read.stream().anyMatch(Profile::isBare) && give(queue);
      read.forEach(item -> keepMembers(item, isLabelled));
      read.deposit = Deposit.beginAll(queue, read);
      return read;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Enter @Nullable Collection<?> items, @Advice.Thrown @Nullable Throwable thrown) {
      Put.exit(items instanceof Items read ? read.deposit : null, true, thrown);
    }
  }

  static final class Copy {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue) {
      give(queue);
    }
  }

  static final class Look {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue) {
      take(queue);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object queue, @Advice.Return(typing = DYNAMIC) @Nullable Object result) {
      take(queue);
      if (result instanceof Object[] items) {
        for (Object item : items) {
          takeTask(queue, item);
        }
      }
    }
  }

  static final class Visit {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 0, typing = DYNAMIC))
    static @Nullable Object enter(
        @Advice.This Object queue, @Advice.Argument(0) @Nullable Object visitor) {
      return visitor == null ? null : new Passage(item -> take(queue, item)).visitor(visitor);
    }
  }

  static final class Drain {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Collection<Object> enter(
        @Advice.This Object queue, @Advice.Argument(0) @Nullable Collection<Object> target) {
      return target == null || target == queue
          ? target
          : new Passage(item -> take(queue, item)).into(target);
    }
  }

  static final class Walk {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned(typing = DYNAMIC)
    static @Nullable Object exit(@Advice.This Object queue, @Advice.Return @Nullable Object items) {
      if (Call.isAClientsOwn(queue)) {
        return items;
      }
      Passage passage = new Passage(item -> take(queue, item));
      if (items instanceof Spliterator<?> parts) {
        return passage.of(parts);
      }
      return items == null
          ? null
          : passage.of((Iterator<?>) items, item -> Handovers.removed(queue, item));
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
