package dev.pmesh.agent;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Links an instrumented class to its advice, which its own class loader may not see. The weaver
 * defines a copy in {@code java.lang}, which every loader sees, so this class names no other of
 * ours.
 */
public final class Bridge {
  /** Made beforehand, since making one calls {@code Cleaner.register}, which has advice too. */
  private static final List<CallSite> ADVICE = new CopyOnWriteArrayList<>();

  private Bridge() {}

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
