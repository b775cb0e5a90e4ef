package dev.pmesh.cli;

import dev.pmesh.protocol.admin.Outset;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** When the running command was given. */
public final class Invocation {
  private static volatile boolean ownsProcess;

  private Invocation() {}

  static void ownProcess() {
    ownsProcess = true;
  }

  /** A JVM may take seconds to start, in which a member can change her mind. */
  public static Outset outset() {
    return Outset.ago(
        Duration.ofMillis(ownsProcess ? ManagementFactory.getRuntimeMXBean().getUptime() : 0));
  }
}
