package dev.pmesh.weaver.futures;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.authors.Callers;
import java.lang.StackWalker.StackFrame;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * One run of a future's task, whose future takes what it throws. Unlike an {@link Errand}, it need
 * not have been handed on: a direct executor runs it within the code that made it.
 */
public final class FutureRun {
  private static final ThreadLocal<@Nullable FutureRun> INNERMOST = new ThreadLocal<>();

  private final @Nullable FutureRun outer;
  private final @Nullable Object frame;
  private volatile boolean over;

  private FutureRun(@Nullable FutureRun outer, Object task) {
    this.frame = TaskFrame.enter(task);
    this.outer = outer;
  }

  /** The innermost one on this thread. */
  public static @Nullable FutureRun current() {
    return INNERMOST.get();
  }

  public boolean isOver() {
    return over;
  }

  /** A library that takes a failure may only be moving it to another future. */
  static void failureTaken(Throwable failure) {
    if (Custody.owner() instanceof Errand.Sender sender
        && Callers.walk(frames -> frames.dropWhile(FutureRun::onlyGets).findFirst())
            .filter(Callers::isOfTheApplicationItself)
            .isPresent()) {
      sender.took(failure);
    }
  }

  private static boolean onlyGets(StackFrame frame) {
    String method = frame.getMethodName();
    return Callers.isGoBetween(frame) && (method.startsWith("get") || method.equals("join"));
  }

  static final class Run {
    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.This Object task) {
      FutureRun run = new FutureRun(INNERMOST.get(), task);
      INNERMOST.set(run);
      return run;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object entered) {
      FutureRun run = (FutureRun) entered;
      run.over = true;
      INNERMOST.set(run.outer);
      TaskFrame.exit(run.frame);
    }
  }
}
