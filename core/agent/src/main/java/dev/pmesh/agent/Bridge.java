package dev.pmesh.agent;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Links an instrumented class to its advice, which its own class loader may not see, and tells that
 * who calls. The weaver defines a copy in {@code java.lang}, which every loader sees, so this class
 * names no other of ours.
 */
public final class Bridge {
  /** Made beforehand, since making one calls {@code Cleaner.register}, which has advice too. */
  private static final List<CallSite> ADVICE = new CopyOnWriteArrayList<>();

  /** For each thread, the call that it last announced. */
  private static final ThreadLocal<@Nullable Bridge> CALLS = new ThreadLocal<>();

  /**
   * How many calls that may make a future class initialisers are in. One that throws stays counted.
   */
  private static final AtomicInteger INITIALISING = new AtomicInteger();

  private @Nullable Object receiver;
  private @Nullable Class<?> caller;
  private int kind;

  private Bridge() {}

  public static void initialising(int change) {
    INITIALISING.addAndGet(change);
  }

  public static boolean isAnyInitialising() {
    return INITIALISING.get() > 0;
  }

  /** Announces a call. Gives what {@link #called} takes once that has returned. */
  public static @Nullable Object calling(@Nullable Object receiver, Class<?> caller, int kind) {
    // An object that calls itself still works for whoever called it.
    if (receiver instanceof ArrayDeque
        || receiver instanceof ClientsQueue
        || caller.isInstance(receiver)) {
      return null;
    }
    Bridge call = CALLS.get();
    if (call == null) {
      call = new Bridge();
      CALLS.set(call);
    }
    call.receiver = receiver;
    call.caller = caller;
    call.kind = kind;
    return call;
  }

  public static void called(@Nullable Object call) {
    if (call != null) {
      ((Bridge) call).receiver = null;
      ((Bridge) call).caller = null;
    }
  }

  /** The class that has announced such a call to the receiver, if one has. */
  public static @Nullable Class<?> caller(Object receiver, int kind) {
    Bridge call = CALLS.get();
    return call != null && call.receiver == receiver && call.kind == kind ? call.caller : null;
  }

  /** For a call that throws, and so does not reach {@link #called}. */
  public static void forget() {
    called(CALLS.get());
  }

  /** Gives the number by which {@link #link} finds the advice. */
  public static synchronized int register(MethodHandle advice) {
    ADVICE.add(new ConstantCallSite(advice));
    return ADVICE.size() - 1;
  }

  /** The bootstrap method of each {@code invokedynamic} that calls advice. */
  public static CallSite link(MethodHandles.Lookup caller, String name, MethodType type, int id) {
    CallSite site = ADVICE.get(id);
    return site.type().equals(type) ? site : new ConstantCallSite(site.getTarget().asType(type));
  }
}
