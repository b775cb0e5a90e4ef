package dev.pmesh.weaver.threads;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.AtExit;
import dev.pmesh.enforcer.internal.carry.Turn;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.queues.QueueUsers;
import dev.pmesh.weaver.queues.Queues;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new thread the zone of the application code that starts it. One that a library starts for
 * a call may go on to serve other requests, so it gets only the label. A pool's gets nothing.
 */
@AutoService(Weaving.class)
public final class Threads implements Weaving {
  /** Classes whose threads wait for work, which brings its own label. */
  private static final Pattern POOLS =
      Pattern.compile("Executor|Pool|EventLoop|Scheduler|Timer|Watchdog");

  /** The thread that an executor has just made for one task of the application's. */
  private static final ThreadLocal<@Nullable Thread> FOR_A_TASK = new ThreadLocal<>();

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("java.lang.Thread", named("start"), Start.class);
    weaver.advise("java.lang.VirtualThread", named("start").and(takesArguments(1)), Start.class);
    weaver.advise(
        "java.util.concurrent.ThreadPerTaskExecutor", named("newThread"), MakeForATask.class);
    weaver.advise("java.lang.Runtime", named("addShutdownHook"), AddHook.class);
    weaver.advise("java.lang.ApplicationShutdownHooks", named("runHooks"), AfterHooks.class);
    // A loader may register an action for each class, so this advice must have its own beforehand.
    Object[] unused = {AddCleaner.enter(Threads::new), Custody.forLater()};
    weaver.advise("java.lang.ref.Cleaner", named("register"), AddCleaner.class);
    for (String queue : Queues.BLOCKING) {
      weaver.advise(
          "java.util.concurrent." + queue,
          isPublic().and(nameMatches("(take|poll)(First|Last)?|drainTo")),
          TakeWork.class);
    }
    for (String queue : Queues.NON_BLOCKING) {
      weaver.advise("java.util.concurrent." + queue, nameStartsWith("poll"), PollWork.class);
    }
  }

  static final class MakeForATask {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Runnable task, @Advice.Return Thread thread) {
      if ((Custody.peekZone() != null || Turn.sender() != null)
          && Profile.authorOfTask(task) == Author.APPLICATION) {
        FOR_A_TASK.set(thread);
      }
    }
  }

  static final class Start {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Thread thread) {
      Custody custody = Custody.current();
      if ((custody == Custody.NONE && Turn.sender() == null)
          || thread.getState() != Thread.State.NEW) {
        return;
      }
      boolean forATask = FOR_A_TASK.get() == thread;
      FOR_A_TASK.remove();
      Tenure tenure = forATask ? Tenure.TASK : Callers.walk(frames -> tenure(thread, frames));
      if (tenure != null) {
        custody.bequeath(thread, tenure);
      } else if (custody.servesARequest() && Callers.walk(Start::isForACall)) {
        custody.withoutZone().bequeath(thread, Tenure.TASK);
      } else if (Callers.walk(Start::isForACall) && Callers.includeTheApplication()) {
        custody.asPast().bequeath(thread, Tenure.TASK);
      }
    }

    /** Whether a library starts the thread for what it was asked, and not as a part of itself. */
    private static boolean isForACall(Stream<StackFrame> stack) {
      return stack
          .filter(frame -> !Family.THREADS.has(frame.getDeclaringClass()) || builds(frame))
          .takeWhile(frame -> Callers.author(frame) != Author.APPLICATION)
          .noneMatch(
              frame ->
                  builds(frame)
                      || Callers.author(frame) == Author.PLUMBING
                      || isOfTheJdk(frame)
                      || POOLS.matcher(frame.getClassName()).find());
    }

    private static boolean builds(StackFrame frame) {
      return frame.getMethodName().endsWith("init>");
    }

    private static boolean isOfTheJdk(StackFrame frame) {
      ClassLoader loader = frame.getDeclaringClass().getClassLoader();
      return loader == null || loader == ClassLoader.getPlatformClassLoader();
    }

    private static @Nullable Tenure tenure(Thread thread, Stream<StackFrame> stack) {
      boolean forOneTask = thread.getClass().getName().equals("java.lang.VirtualThread");
      for (Iterator<StackFrame> frames = stack.iterator(); frames.hasNext(); ) {
        StackFrame frame = frames.next();
        Class<?> caller = frame.getDeclaringClass();
        if (Family.THREADS.has(caller) && frame.getMethodName().equals("<clinit>")) {
          return null; // The JDK starts a thread of its own along with the first virtual one.
        }
        if (Family.THREAD_PER_TASK.has(caller)) {
          forOneTask = true;
        } else if (!Family.THREADS.has(caller) && !Family.STARTERS.has(caller)) {
          if (Author.of(caller) != Author.APPLICATION) {
            return null;
          }
          return forOneTask ? Tenure.TASK : Tenure.REQUEST;
        }
      }
      return null;
    }
  }

  /** The JDK starts the thread long after the request, so it gets no zone. */
  static final class AddHook {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) @Nullable Thread hook) {
      // The JDK's logging adds a hook as it starts, and the first look for a zone needs that.
      if (hook != null && Callers.direct().filter(Callers::isOfTheApplicationItself).isPresent()) {
        Custody custody = Custody.forLater();
        if (custody != Custody.NONE) {
          custody.bequeath(hook, Tenure.TASK);
        }
      }
    }
  }

  static final class AfterHooks {
    @Advice.OnMethodExit(inline = false)
    static void exit() {
      AtExit.run();
    }
  }

  static final class AddCleaner {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(1))
    static @Nullable Runnable enter(@Advice.Argument(1) @Nullable Runnable action) {
      // The JDK registers an action to link each lambda, so this path must have none.
      if (action == null
          || action.getClass().getClassLoader() == null
          || Author.of(action.getClass()) != Author.APPLICATION) {
        return action;
      }
      Custody kept = Custody.forLater();
      return kept == Custody.NONE
          ? action
          : () -> {
            // A request may run it early, and so be handed whatever it has captured.
            Custody now = Custody.current();
            try (Scope own = now.hasZone() ? null : now.or(kept).resume(Tenure.CALLBACK)) {
              Custody.gain(kept.label(), "a cleaning action");
              action.run();
            }
          };
    }
  }

  static final class PollWork {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object queue, @Advice.Return @Nullable Object item) {
      if (item != null) {
        TakeWork.enter(queue);
      }
    }
  }

  static final class TakeWork {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object queue) {
      QueueUsers.takesWork(queue);
    }
  }
}
