package dev.pmesh.weaver.queues;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.runtime.Call;
import dev.pmesh.weaver.runtime.CallSites;
import java.lang.StackWalker.StackFrame;
import java.util.Collection;

/** Whose code uses a queue, itself or through helpers. */
public final class QueueUsers {
  private QueueUsers() {}

  /** The class that this thread's call to the queue is for. */
  public static Class<?> of(Object queue, Call call) {
    Class<?> direct = call.to(queue);
    Class<?> caller = direct == null ? Call.HELP.to(queue) : direct;
    if (caller != null && !passesOn(caller, direct == null)) {
      return caller;
    }
    return Callers.walk(frames -> frames.dropWhile(QueueUsers::passesOn).findFirst())
        .<Class<?>>map(StackFrame::getDeclaringClass)
        .orElse(Thread.class);
  }

  static boolean mayBeForTheApplication(Class<?> caller, boolean wasGivenAQueue) {
    return Author.of(caller) == Author.APPLICATION || passesOn(caller, wasGivenAQueue);
  }

  /** Application code that takes from a queue is a worker, and what it takes may be anybody's. */
  public static void takesWork(Object queue) {
    if (Custody.isInherited() && Author.of(of(queue, Call.TAKE)) == Author.APPLICATION) {
      Custody.disinherit();
    }
  }

  private static boolean passesOn(StackFrame frame) {
    return Callers.isReflection(frame)
        || passesOn(frame.getDeclaringClass(), CallSites.isOfAHelper(frame.getDescriptor()));
  }

  /** Whether the code only passes an item to or from a queue. */
  private static boolean passesOn(Class<?> type, boolean wasGivenAQueue) {
    Author author = Author.of(type);
    return author != Author.APPLICATION
        && (Collection.class.isAssignableFrom(type)
            || (author == Author.LIBRARY
                && ((wasGivenAQueue && !Author.isUnlisted(type))
                    || Family.QUEUE_HELPERS.has(type))));
  }
}
