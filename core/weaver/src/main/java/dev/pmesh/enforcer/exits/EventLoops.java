package dev.pmesh.enforcer.exits;

import org.jspecify.annotations.Nullable;

/**
 * Threads that serve many requests at once. A log line or other exit that is blocked on one is
 * refused at once, and its record reaches the audit afterwards. For adapters.
 */
public final class EventLoops {
  private static final ThreadLocal<@Nullable Boolean> IS_ONE = new ThreadLocal<>();

  private EventLoops() {}

  public static void addThisThread() {
    IS_ONE.set(true);
  }

  static boolean includeThisThread() {
    return IS_ONE.get() != null;
  }
}
