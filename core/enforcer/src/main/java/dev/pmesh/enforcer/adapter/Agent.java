package dev.pmesh.enforcer.adapter;

import dev.pmesh.enforcer.internal.carry.JavaAgent;

/** What an adapter tells the Java agent, which guards all I/O that no adapter answers for. */
public final class Agent {
  private Agent() {}

  /**
   * Lets the process run with no agent. It must then run no application code: nothing carries a
   * zone to another thread, and nothing but its adapters guards its sockets, files and logs. Call
   * it before the first enforcer starts.
   */
  public static void doWithout() {
    JavaAgent.doWithout();
  }

  /** Whether the process {@linkplain #doWithout does without}. */
  public static boolean isAbsent() {
    return JavaAgent.isAbsent();
  }

  /** Says that the adapter checks all that goes over this socket channel, before it connects. */
  public static void ownSocket(Object channel) {
    JavaAgent.get().ownSocket(channel);
  }

  /**
   * As {@link #ownSocket}, for each socket that this thread connects until it runs the result. For
   * a library that does not show its sockets.
   */
  public static Runnable ownSocketsUntilRun() {
    return JavaAgent.get().ownSocketsUntilRun();
  }
}
