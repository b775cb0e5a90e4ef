package dev.pmesh.enforcer.adapter;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/** What an adapter tells the Java agent, which guards all I/O that no adapter answers for. */
public final class Agent {
  private Agent() {}

  /**
   * Lets the process run with no agent. It must then run no application code: nothing carries a
   * zone to another thread, and nothing but its adapters guards its sockets, files and logs. Call
   * it before the first enforcer starts. That has a lease only while the policy gives its service
   * {@code no_agent}.
   */
  public static void doWithout() {
    JavaAgent.doWithoutIfApproved();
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

  /** Whether this thread is in that very zone. Unlike {@link Zone#find}, it counts as no read. */
  public static boolean isInZone(Zone zone) {
    return Custody.peekZone() == zone;
  }

  /** The label of all that this thread's work holds, in a zone or not. */
  public static Label heldByThisThread() {
    return Custody.current().label();
  }

  /** The same with the zones that its task has entered and left, for a value that it gives away. */
  public static Label ofThisThreadsResults() {
    return Custody.ofResults();
  }

  /** The same with all that its variables may still hold, if it is in no zone. */
  public static Label ofThisThreadsVariables() {
    Custody own = Custody.current();
    return own.hasZone() ? own.label() : own.label().join(Custody.ofPast());
  }

  /**
   * Says that a zone's work goes on elsewhere, as in the callbacks of a call. A consumer commits
   * the zone's input only once the result has been run.
   *
   * @param work is named in the log by its class, if it takes long
   */
  public static Runnable workGoesOn(@Nullable Zone zone, Object work) {
    Errand errand = Errand.begin(zone, work);
    return errand == null ? () -> {} : () -> Errand.end(errand);
  }

  /** Whether a tracer starts spans for requests or records before their labels are read. */
  public static boolean tracesArrivals() {
    return JavaAgent.get().tracesArrivals();
  }

  /** Gives the span of the record that this thread takes in a label, or null if it was denied. */
  public static void labelArrival(@Nullable Label label) {
    JavaAgent.get().labelArrival(label);
  }

  /** The same for a request, whose span gets the last label of the zone that serves it. */
  public static void serveArrivalIn(@Nullable Zone zone) {
    JavaAgent.get().serveArrivalIn(zone);
  }
}
