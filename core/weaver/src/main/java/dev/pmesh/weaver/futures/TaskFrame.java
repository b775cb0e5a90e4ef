package dev.pmesh.weaver.futures;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.marks.Mark;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * A task's outcome has the label of the zones that the task has entered and left, and the scope
 * around the task remembers those. This gives one to a task that nobody was seen to hand in.
 */
final class TaskFrame {
  private TaskFrame() {}

  /** Null if the thread is in a zone or a task already, or the task holds no request's data. */
  @Advice.OnMethodEnter(inline = false)
  static @Nullable Object enter(@Advice.This Object task) {
    return !Mark.isOutsideAnyTask() || Profile.authorOfTask(task) == Author.PLUMBING
        ? null
        : Custody.peek().resume(Tenure.CALLBACK);
  }

  @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
  static void exit(@Advice.Enter @Nullable Object entered) {
    if (entered instanceof Scope frame) {
      Label held = Custody.ofResults();
      frame.close();
      // The thread is in no task again, so this only adds to its past.
      Custody.gain(held, Futures.ORIGIN);
    }
  }
}
