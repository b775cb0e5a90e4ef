package dev.pmesh.enforcer.internal.carry;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.policy.Label;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All that the enforcer asks of its Java agent, which {@link ServiceLoader} finds beside it. */
public abstract class JavaAgent {
  private static final Supplier<JavaAgent> FOUND = Suppliers.memoize(JavaAgent::find);

  private static volatile @Nullable JavaAgent none;
  private static volatile boolean needsApproval;

  /**
   * The agent on the class path.
   *
   * @throws IllegalStateException if there is none, saying what to add
   */
  public static JavaAgent get() {
    JavaAgent absent = none;
    return absent != null ? absent : FOUND.get();
  }

  /**
   * For a process that runs only the mesh's own code, which carries its zones itself and has no
   * exit but the adapters. Call it before the first enforcer starts.
   */
  public static void doWithout() {
    none = new NoAgent();
  }

  /**
   * The same for a process that runs others' code, and so has a lease only by the policy's word.
   */
  public static void doWithoutIfApproved() {
    needsApproval = true;
    doWithout();
  }

  public static boolean needsApproval() {
    return needsApproval;
  }

  /** Whether the process {@linkplain #doWithout does without} an agent. */
  public static boolean isAbsent() {
    return none != null;
  }

  private static JavaAgent find() {
    return ServiceLoader.load(JavaAgent.class, JavaAgent.class.getClassLoader())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "an enforcer needs its Java agent: add dev.pmesh:pmesh-weaver to the service's"
                        + " dependencies, and merge META-INF/services if you build a single jar"));
  }

  /**
   * Returns once the agent is active.
   *
   * @param application a class of the application's, or null if that is the code which calls
   * @throws IllegalStateException if it cannot be, saying what to change
   */
  public abstract void start(@Nullable Class<?> application);

  /** Guards the process's sockets, files and logs. Gives what ends that. */
  public abstract Runnable guard(Gate gate);

  /** Whether any enforcer guards the process now. */
  public abstract boolean isGuarding();

  /** Code in no zone has entered this one. */
  public abstract void entered(Zone zone);

  /** An adapter checks all that goes over this socket. */
  public abstract void ownSocket(Object channel);

  /** The same for those that this thread connects until it runs the result. */
  public abstract Runnable ownSocketsUntilRun();

  /** Has each write to a socket wake an outlet's hand-overs. */
  public abstract void watch(Object channel, Outlet outlet);

  /** These three are for the spans that a tracer starts before a label is read. */
  public abstract boolean tracesArrivals();

  public abstract void labelArrival(@Nullable Label label);

  public abstract void serveArrivalIn(@Nullable Zone zone);

  /** See {@link Zone#adopt}. */
  public abstract <T> CompletableFuture<T> adopt(CompletionStage<T> stage, Custody owner);
}
