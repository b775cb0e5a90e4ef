package dev.pmesh.weaver.queues;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.isPrimitive;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.returns;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.common.collect.ForwardingCollection;
import dev.pmesh.enforcer.internal.carry.Parcels;
import dev.pmesh.enforcer.internal.carry.Shelf;
import dev.pmesh.enforcer.internal.carry.Turn;
import dev.pmesh.weaver.runtime.Call;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.matcher.ElementMatcher;
import org.jspecify.annotations.Nullable;

/** Tells {@link Parcels} of each way in which an item leaves a queue. */
final class Handovers {
  /** Set once a call has counted its item, since a queue's methods call each other. */
  private static final ThreadLocal<@Nullable Shelf> COUNTED = new ThreadLocal<>();

  private Handovers() {}

  static void declare(
      BiConsumer<ElementMatcher<MethodDescription>, Class<?>> advise,
      ElementMatcher.Junction<MethodDescription> own) {
    advise.accept(
        own.and(nameMatches("(take|poll|relaxedPoll|remove)(First|Last)?|pop"))
            .and(not(returns(isPrimitive()))),
        Take.class);
    advise.accept(
        own.and(named("drainTo")).and(takesArgument(0, Collection.class)).and(returns(int.class)),
        Drain.class);
    advise.accept(
        own.and(nameMatches("retainAll|remove(All|If|(First|Last)Occurrence)?"))
            .and(takesArguments(1))
            .and(returns(boolean.class)),
        Remove.class);
    advise.accept(own.and(named("clear")), Clear.class);
  }

  /** Loads what the advice runs, which a class loader's own queues may call. */
  static void rehearse() {
    Object queue = new Object();
    Turn.comesBackTo(Shelf.of(queue));
    Parcels.mayHaveBorrowed(Shelf.of(queue), queue);
    Deposit unused = Deposit.begin(queue, null);
  }

  /** For a call that takes. The application's makes the queue known as one that has takers. */
  private static @Nullable Shelf shelfOf(Object queue) {
    if (Call.isAClientsOwn(queue)) {
      return null;
    }
    Class<?> direct = Call.TAKE.to(queue);
    Class<?> caller = direct == null ? Call.HELP.to(queue) : direct;
    return caller == null || QueueUsers.mayBeForTheApplication(caller, direct == null)
        ? Shelf.of(queue)
        : Shelf.findFilled(queue);
  }

  private static void asks(Object queue) {
    Shelf shelf = shelfOf(queue);
    if (shelf != null) {
      COUNTED.set(null);
      Turn.comesBackTo(shelf);
    }
  }

  static void removed(Object queue, @Nullable Object item) {
    Shelf shelf = Shelf.find(queue);
    if (shelf != null && item != null) {
      Parcels.taken(shelf, item);
    }
  }

  static final class Take {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue) {
      asks(queue);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue, @Advice.Return @Nullable Object item) {
      Shelf shelf = shelfOf(queue);
      if (shelf == null || COUNTED.get() == shelf) {
        return;
      }
      if (item != null && shelf.has(item)) {
        QueueUsers.takesWork(queue);
        Parcels.taken(shelf, item);
      }
      if (item != null) {
        Parcels.mayHaveBorrowed(shelf, item);
      }
      COUNTED.set(shelf);
    }
  }

  static final class Drain {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Collection<Object> enter(
        @Advice.This Object queue, @Advice.Argument(0) @Nullable Collection<Object> target) {
      Shelf shelf = shelfOf(queue);
      if (target == null || target == queue || shelf == null) {
        return target;
      }
      asks(queue);
      return new ForwardingCollection<>() {
        @Override
        protected Collection<Object> delegate() {
          return target;
        }

        @Override
        public boolean add(@Nullable Object item) {
          if (item != null && COUNTED.get() != shelf) {
            Parcels.taken(shelf, item);
            Parcels.mayHaveBorrowed(shelf, item);
          }
          COUNTED.set(shelf);
          boolean added = target.add(item);
          COUNTED.set(null);
          return added;
        }
      };
    }

    /** A method that takes by draining must not count the item again. */
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue, @Advice.Return int drained) {
      if (drained > 0) {
        Take.exit(queue, null);
      }
    }
  }

  static final class Clear {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue) {
      Shelf shelf = Shelf.find(queue);
      if (shelf != null) {
        shelf.items().forEach(item -> Parcels.taken(shelf, item));
      }
    }
  }

  static final class Remove {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      COUNTED.set(null);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object queue,
        @Advice.Argument(value = 0, typing = DYNAMIC) @Nullable Object which,
        @Advice.Return boolean changed) {
      Shelf shelf = changed ? Shelf.find(queue) : null;
      if (shelf == null || shelf.isEmpty() || COUNTED.get() == shelf) {
        return;
      }
      if (which != null && shelf.has(which)) {
        Parcels.taken(shelf, which);
      } else if (queue instanceof Collection<?> items) {
        takeWhatIsGone(shelf, items);
      }
      COUNTED.set(shelf);
    }

    private static void takeWhatIsGone(Shelf shelf, Collection<?> queue) {
      List<Object> awaited = shelf.items();
      IdentityHashMap<Object, Integer> left = new IdentityHashMap<>();
      queue.forEach(item -> left.merge(item, 1, Integer::sum));
      for (Object item : awaited) {
        if (left.merge(item, -1, Integer::sum) < 0) {
          Parcels.taken(shelf, item);
        }
      }
    }
  }
}
