package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Enforcer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The process's enforcer, for the agent to enter routes with. Of several, it is the newest. */
public final class Running {
  private static final AtomicReference<@Nullable Enforcer> NEWEST = new AtomicReference<>();

  private Running() {}

  public static void started(Enforcer enforcer) {
    NEWEST.set(enforcer);
  }

  public static void closed(Enforcer enforcer) {
    NEWEST.compareAndSet(enforcer, null);
  }

  public static @Nullable Enforcer enforcer() {
    return NEWEST.get();
  }
}
