package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Trial;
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

  /** Null unless the process is on trial. */
  public static @Nullable Trial trial() {
    Enforcer enforcer = NEWEST.get();
    return enforcer == null ? null : enforcer.trial().orElse(null);
  }

  /** Whether what the agent would refuse is to go ahead, as the process is on trial. */
  public static boolean excuses(String source, String rule) {
    Trial trial = trial();
    if (trial != null) {
      trial.untraced(source, rule);
    }
    return trial != null;
  }

  public static @Nullable Enforcer enforcer() {
    return NEWEST.get();
  }
}
