package dev.pmesh.weaver.jobs;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Qualifier;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** One piece of work on a library's thread, which keeps nothing of it for the next. */
record Job(Scope apart, @Nullable Scope entry) implements AutoCloseable {

  /** It enters the route, unless the custody has a zone. */
  static Job begin(Custody custody, String route, Label given) {
    Scope apart = custody.resume(Tenure.TASK);
    return new Job(apart, enter(route, given));
  }

  /**
   * Null if the thread has a zone, or cannot enter the route now. An exception could end the
   * library's loop, where work in no zone only has its sends and reads refused.
   */
  static @Nullable Scope enter(String route, Label given) {
    Enforcer enforcer = Running.enforcer();
    if (enforcer == null
        || Custody.peekZone() != null
        || enforcer.gate().lastPolicy().source(Qualifier.ROUTE, route).isEmpty()) {
      return null;
    }
    try {
      // Given on entry, its members would be taken for those of the route's own data.
      Scope entry = enforcer.enter(route);
      entry.zone().join(given, route);
      return entry;
    } catch (FlowException denied) {
      return null;
    }
  }

  @Override
  public void close() {
    try (apart) {
      if (entry != null) {
        entry.close();
      }
    }
  }

  /** Advice that gives a job on entry, which is closed however the method ends. */
  abstract static class Around {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object job) {
      ((Job) job).close();
    }
  }
}
