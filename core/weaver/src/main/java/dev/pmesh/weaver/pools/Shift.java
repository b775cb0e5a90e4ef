package dev.pmesh.weaver.pools;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Turn;
import org.jspecify.annotations.Nullable;

/**
 * A worker's time from taking one task to looking for the next. The loops of workers that were
 * started before the agent keep their old code, so only the methods that they call can be advised.
 */
final class Shift {
  private static final ThreadLocal<@Nullable Scope> OPEN = new ThreadLocal<>();

  private Shift() {}

  static void begin(@Nullable Object task) {
    Scope scope = Ticket.redeem(task);
    if (scope != null) {
      OPEN.set(scope);
    }
  }

  static void end() {
    Scope scope = OPEN.get();
    if (scope != null) {
      OPEN.set(null);
      scope.close();
    }
    Turn.end();
  }
}
